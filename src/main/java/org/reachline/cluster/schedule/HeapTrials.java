package org.reachline.cluster.schedule;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.reachline.model.task.Progress;

/**
 * Finds out whose work does not fit a Java heap. All jobs on a node share that, and a full one can strike any of them. So a driver or
 * a run that keeps meeting one gets a <em>trial</em>: no other job has anything on its nodes. Only a full heap in a trial is held
 * against it. A trial soon ends, since the others wait, and the next lasts twice as long.
 *
 * <p>The suspect pays for that with its own time: while other owners want its nodes, they keep them between any two trials.
 */
final class HeapTrials {
    private static final long FIRST_TRIAL_MILLIS = 30_000;

    /** A trial costs other jobs their places, so this many tries beside them come first. */
    private static final int CROWDED_TRIES = 3;

    /** A driver waits this long for short jobs to end by themselves, if their tasks have other nodes. */
    private static final long DRAINING_MILLIS = 10_000;

    /** A trial waits this long for the tasks of older jobs. Otherwise each of many suspects would take their work from them. */
    private static final long DEFERENCE_MILLIS = 120_000;

    /** Other owners keep a node for this long before each trial, or for twice the trial's time. */
    private static final long OTHERS_TURN_MILLIS = 120_000;

    /** The same if a trial would cost them work or a verdict. It has an end, so that the suspect has one on a node that is never idle. */
    private static final long OTHERS_LONG_TURN_MILLIS = 3_600_000;

    private final Map<ScheduledJob, Suspect> drivers = new LinkedHashMap<>();
    private final Map<Run, Suspect> runs = new LinkedHashMap<>();
    private final List<Suspect> concluding = new ArrayList<>();
    private final Map<WorkerHost, ScheduledJob> reserved = new LinkedHashMap<>();

    /** The jobs that start nothing until their trials. */
    private final Set<ScheduledJob> waiting = new HashSet<>();

    /** Where some work is, or where it last was, and when its trial there begins. */
    private record Place(ScheduledJob job, List<WorkerHost> hosts, long sinceMillis) {
        boolean hasOlderTasks() {
            return hosts.stream()
                    .flatMap(host -> host.attemptsBesides(job).stream())
                    .anyMatch(attempt -> attempt.payer.sequence() < job.sequence());
        }

        /** Returns for how long a job keeps these nodes before a trial of some length. */
        long turnOf(ScheduledJob other, long trialMillis) {
            if (other.owner.equals(job.owner)) {
                return 0;
            }
            boolean affected = other.driver == null || hosts.contains(other.driver);
            boolean harmed = other.entry.job().options().timeLimitMillis() > 0;
            for (AwaitedTask task : other.awaited) {
                List<Attempt> attempts = task.runs().stream()
                        .map(run -> run.attempt)
                        .filter(Objects::nonNull)
                        .toList();
                affected |= attempts.isEmpty();
                for (Attempt attempt : attempts) {
                    if (!Collections.disjoint(attempt.hosts(), hosts)) {
                        affected = true;
                        harmed |= attempt.progress.phase() != Progress.Phase.SEARCHING;
                    }
                }
            }
            return affected ? Math.max(harmed ? OTHERS_LONG_TURN_MILLIS : OTHERS_TURN_MILLIS, 2 * trialMillis) : 0;
        }

        boolean isClear() {
            return hosts.stream().allMatch(host -> host.worksOnlyFor(job));
        }
    }

    private static final class Suspect {
        Place place;
        int fullHeaps;
        long trialMillis;
        long summonedMillis;
        long struckMillis;

        /** Whether it has yet to outlast a trial. */
        boolean due;

        boolean onTrial;

        Suspect(Place place) {
            this.place = place;
        }

        /** Takes a full heap, and tells whether other jobs may have filled it. */
        boolean excuse(Place struck) {
            place = struck;
            struckMillis = struck.sinceMillis;
            if (++fullHeaps >= CROWDED_TRIES) {
                summon();
            }
            return !(onTrial && struck.isClear());
        }

        void summon() {
            if (!due) {
                due = true;
                trialMillis = Math.max(FIRST_TRIAL_MILLIS, 2 * trialMillis);
                summonedMillis = place.sinceMillis;
            }
        }

        void runsAt(Place present, long nowMillis) {
            place = present;
            due &= hasTime(nowMillis);
        }

        /** It may be sound, so while others put off all its owner's trials, it is tried beside them, ever more rarely. */
        boolean mayTryCrowded(long nowMillis) {
            long pauseMillis = (long) Math.scalb(2.0 * OTHERS_TURN_MILLIS, fullHeaps - CROWDED_TRIES);
            return fullHeaps < CROWDED_TRIES
                    || (place.job.owner.lastTrialMillis < summonedMillis && nowMillis - struckMillis >= pauseMillis);
        }

        boolean wantsTrial(long nowMillis) {
            return due && hasTime(nowMillis);
        }

        boolean hasTime(long nowMillis) {
            return nowMillis - place.sinceMillis < trialMillis;
        }
    }

    /** Takes a full heap on the node that still drives a job, and tells whether other jobs may have filled it. */
    boolean excuse(ScheduledJob job, WorkerHost host, WorkerHost forTrial, long nowMillis) {
        Place place = new Place(job, List.of(host), nowMillis);
        Suspect suspect = drivers.computeIfAbsent(job, _ -> new Suspect(place));
        boolean excused = suspect.excuse(place);
        suspect.place = new Place(job, List.of(forTrial), nowMillis);
        return excused;
    }

    /** The same for an attempt. Other jobs' drivers that have met a full heap are the likelier cause, so its first trials wait for theirs. */
    boolean excuse(Attempt attempt, long nowMillis) {
        ScheduledJob job = attempt.run.task.payer();
        Place place = new Place(job, attempt.hosts(), nowMillis);
        Suspect suspect = runs.computeIfAbsent(attempt.run, _ -> new Suspect(place));
        // Its own driver has come as far as to wait for it.
        Optional.ofNullable(drivers.get(job)).ifPresent(driver -> driver.due &= job.driver == null);
        boolean excused = suspect.excuse(place);
        if (place.isClear()) {
            suspect.summon();
        }
        if (suspect.fullHeaps >= CROWDED_TRIES || Set.of(job).containsAll(drivers.keySet())) {
            return excused;
        }
        suspect.summon();
        suspect.place = new Place(job, place.hosts, nowMillis + FIRST_TRIAL_MILLIS);
        attempt.run.retries.pauseUntil(suspect.place.sinceMillis);
        return true;
    }

    /** Returns the nodes that are to be cleared for trials, each with the only job that may stay. Call it before and after placing work. */
    Map<WorkerHost, ScheduledJob> reserve(Collection<ScheduledJob> jobs, int usableNodes, long nowMillis) {
        for (Run run : List.copyOf(runs.keySet())) {
            if (run.ending != null || run.task.waiters.stream().noneMatch(job -> job.awaited.contains(run.task))) {
                letConclude(requireNonNull(runs.remove(run)), nowMillis);
            }
        }
        drivers.keySet().removeIf(job -> job.entry.ended().isDone());
        concluding.removeIf(
                suspect -> !suspect.onTrial || suspect.place.job.entry.ended().isDone());
        drivers.forEach((job, suspect) -> Optional.ofNullable(job.driver)
                .ifPresent(host -> suspect.runsAt(new Place(job, List.of(host), job.drivenAtMillis), nowMillis)));
        runs.forEach((run, suspect) -> Optional.ofNullable(run.attempt)
                .ifPresent(attempt -> suspect.runsAt(
                        new Place(run.task.payer(), attempt.hosts(), attempt.startedMillis), nowMillis)));
        Map<WorkerHost, ScheduledJob> held = Map.copyOf(reserved);
        held.forEach((host, job) -> {
            host.lastTrialMillis = nowMillis;
            job.owner.lastTrialMillis = nowMillis;
        });
        Supplier<Set<ScheduledJob>> bystanders = Suppliers.memoize(() -> {
            Set<ScheduledJob> others = new HashSet<>(jobs);
            suspects()
                    .filter(suspect -> suspect.wantsTrial(nowMillis))
                    .forEach(suspect -> others.remove(suspect.place.job));
            return others;
        });
        reserved.clear();
        waiting.clear();
        suspects()
                .sorted(Comparator.<Suspect, Boolean>comparing(suspect -> !suspect.onTrial)
                        .thenComparingLong(suspect -> suspect.place.job.owner.lastTrialMillis)
                        .thenComparingLong(suspect -> suspect.place.job.sequence()))
                .forEachOrdered(
                        suspect -> reserveFor(suspect, isOthersTurn(suspect, held, bystanders, nowMillis), nowMillis));
        reserved.values().forEach(waiting::remove);
        return Maps.filterValues(
                reserved,
                job -> reserved.size() >= usableNodes
                        || job.driver != null
                        || !drivers.containsKey(job)
                        || nowMillis - drivers.get(job).place.sinceMillis >= DRAINING_MILLIS);
    }

    private Stream<Suspect> suspects() {
        return Streams.concat(concluding.stream(), drivers.values().stream(), runs.values().stream());
    }

    /** Whether a suspect needs a node that its job has not {@code held} so far, and that other owners may still keep. */
    private static boolean isOthersTurn(
            Suspect suspect,
            Map<WorkerHost, ScheduledJob> held,
            Supplier<Set<ScheduledJob>> bystanders,
            long nowMillis) {
        Place place = suspect.place;
        List<WorkerHost> needed = place.hosts.stream()
                .filter(host -> !place.job.equals(held.get(host)))
                .toList();
        if (!suspect.wantsTrial(nowMillis) || needed.isEmpty()) {
            return false;
        }
        long sinceMillis =
                needed.stream().mapToLong(host -> host.lastTrialMillis).reduce(suspect.summonedMillis, Math::max);
        Place claim = new Place(place.job, needed, sinceMillis);
        return bystanders.get().stream()
                .anyMatch(job -> nowMillis - sinceMillis < claim.turnOf(job, suspect.trialMillis));
    }

    /** A job whose run has ended on trial keeps its nodes, or the next trial would stop it just before its end. */
    private void letConclude(Suspect ofRun, long nowMillis) {
        if (ofRun.onTrial) {
            ofRun.place = new Place(ofRun.place.job, ofRun.place.hosts, nowMillis);
            ofRun.trialMillis = FIRST_TRIAL_MILLIS;
            concluding.add(ofRun);
        }
    }

    /** The wait for a trial does not count as its time. */
    private void reserveFor(Suspect suspect, boolean othersTurn, long nowMillis) {
        Place place = suspect.place;
        boolean wanted = suspect.wantsTrial(nowMillis);
        boolean defers =
                !suspect.onTrial && nowMillis - suspect.summonedMillis < DEFERENCE_MILLIS && place.hasOlderTasks();
        suspect.onTrial = wanted
                && !defers
                && !othersTurn
                && nowMillis >= place.sinceMillis
                && place.hosts.stream()
                        .allMatch(host -> reserved.getOrDefault(host, place.job).equals(place.job));
        if (suspect.onTrial) {
            place.hosts.forEach(host -> reserved.put(host, place.job));
        } else if (wanted) {
            if (!othersTurn || !suspect.mayTryCrowded(nowMillis)) {
                waiting.add(place.job);
            }
            suspect.place = new Place(place.job, place.hosts, Math.max(place.sinceMillis, nowMillis));
        }
    }

    /** Returns the nodes on which work for some jobs may start. One on trial keeps to its own. */
    List<WorkerHost> openTo(Collection<ScheduledJob> jobs, List<WorkerHost> hosts) {
        if (waiting.containsAll(jobs)) {
            return List.of();
        }
        if (reserved.isEmpty()) {
            return hosts;
        }
        boolean onTrial = reserved.values().containsAll(jobs);
        return hosts.stream()
                .filter(host -> reserved.containsKey(host) ? jobs.contains(reserved.get(host)) : !onTrial)
                .toList();
    }

    /** A driver on trial gets its own node, once the others have left that. */
    List<WorkerHost> openToDriver(ScheduledJob job, List<WorkerHost> hosts) {
        Suspect suspect = drivers.get(job);
        return suspect == null || !suspect.onTrial
                ? openTo(Set.of(job), hosts)
                : suspect.place.hosts.stream()
                        .filter(host -> hosts.contains(host) && host.worksOnlyFor(job))
                        .toList();
    }
}
