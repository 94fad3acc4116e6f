package org.reachline.cluster.schedule;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Lets short tasks pass long ones. Most tasks take milliseconds, but nothing tells which beforehand. So while the queue
 * waits for cores, a few of its untried runs get a trial beside other work, and go back if they prove long.
 */
final class Trials {
    private static final long TRIAL_MILLIS = 1_000;

    /** Composition cannot be suspended, so a trial that still composes after this long is given its core. */
    private static final long COMPOSING_MILLIS = 3_000;

    /** Trials slow their neighbours, so only one in this many busy nodes has one. */
    private static final int NODES_PER_TRIAL = 16;

    private static final long REST_MILLIS = 4_000;

    /** After a trial has proved long, that job and its owner's older ones get none for a while. */
    private record Rest(long newestJob, long untilMillis) {}

    private final Map<Owner, Rest> rests = new HashMap<>();
    private final Waiting waiting;
    private final Attempts attempts;

    Trials(Waiting waiting, Attempts attempts) {
        this.waiting = waiting;
        this.attempts = attempts;
    }

    void start(List<Host> usable, long nowMillis) {
        rests.values().removeIf(rest -> rest.untilMillis() <= nowMillis);
        FairQueue promising = waiting.promising();
        if (promising.isEmpty()) {
            return;
        }
        long allowed = Math.ceilDiv(usable.size(), NODES_PER_TRIAL)
                - usable.stream()
                        .filter(host -> host.trials > 0 && !welcomes(host))
                        .count();
        List<Host> open = usable.stream()
                .filter(host -> host.trials < host.cores() && host.heldCores <= host.cores())
                .sorted(Comparator.comparingInt(Trials::largestGroup))
                .toList();
        for (Host host : open) {
            if (welcomes(host) || (host.trials == 0 && allowed-- > 0)) {
                Optional<FairQueue.Claim> next = promising.newestOf(job -> !rests(job));
                if (next.isEmpty()) {
                    return;
                }
                attempts.start(next.get(), List.of(new Seat(host, 1)), true, usable);
            }
        }
    }

    /** Ends the trials whose time is up: each gets a core, or goes back to the queue with a checkpoint. */
    void review(long nowMillis) {
        for (Attempt attempt : attempts.all()) {
            long ageMillis = nowMillis - attempt.startedMillis;
            if (!attempt.trial() || attempt.suspended() || ageMillis < TRIAL_MILLIS) {
                continue;
            }
            Host host = attempt.coordinator();
            host.brisk = false;
            if (host.freeCores() > 0 || (!attempt.exploring() && ageMillis >= COMPOSING_MILLIS)) {
                attempt.promote();
            } else if (attempt.exploring()) {
                attempt.suspend(nowMillis);
                rests.put(attempt.payer.owner, new Rest(attempt.payer.sequence(), nowMillis + REST_MILLIS));
            }
        }
    }

    private boolean rests(Job job) {
        Rest rest = rests.get(job.owner);
        return rest != null && job.sequence() <= rest.newestJob();
    }

    /** Tells whether a trial would only fill time in which the node idles or waits for its next order. */
    private static boolean welcomes(Host host) {
        return host.freeCores() > 0 || (host.brisk && largestGroup(host) == 1);
    }

    private static int largestGroup(Host host) {
        int largest = 0;
        for (Attempt attempt : host.attempts) {
            largest = Math.max(largest, attempt.cores);
        }
        return largest;
    }
}
