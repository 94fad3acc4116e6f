package org.reachline.cluster.schedule;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Finds out whose work does not fit a Java heap. All jobs on a node share that, and a full one can strike any of them. So a driver or
 * a run that keeps meeting one gets a <em>trial</em>: no other job has anything on its nodes. Only a full heap in a trial is held
 * against it. A trial soon ends, since the others wait, and the next lasts twice as long.
 */
final class HeapTrials {
    private static final long FIRST_TRIAL_MILLIS = 30_000;

    /** A trial costs other jobs their places, so this many tries beside them come first. */
    private static final int CROWDED_TRIES = 3;

    /** A driver waits this long for short jobs to end by themselves, if their tasks have other nodes. */
    private static final long DRAINING_MILLIS = 10_000;

    /** A trial waits this long for the tasks of older jobs. Otherwise each of many suspects would take their work from them. */
    private static final long DEFERENCE_MILLIS = 120_000;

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

        boolean isClear() {
            return hosts.stream().allMatch(host -> host.worksOnlyFor(job));
        }
    }

    private static final class Suspect {
        Place place;
        int fullHeaps;
        long trialMillis;
        long summonedMillis;

        /** Whether it has yet to outlast a trial. */
        boolean due;

        boolean onTrial;

        Suspect(Place place) {
            this.place = place;
        }

        /** Takes a full heap, and tells whether other jobs may have filled it. */
        boolean excuse(Place struck) {
            place = struck;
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
    Map<WorkerHost, ScheduledJob> reserve(int usableNodes, long nowMillis) {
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
        reserved.clear();
        waiting.clear();
        Streams.concat(concluding.stream(), drivers.values().stream(), runs.values().stream())
                .sorted(Comparator.<Suspect, Boolean>comparing(suspect -> !suspect.onTrial)
                        .thenComparingLong(suspect -> suspect.place.job.sequence()))
                .forEachOrdered(suspect -> reserveFor(suspect, nowMillis));
        reserved.values().forEach(waiting::remove);
        return Maps.filterValues(
                reserved,
                job -> reserved.size() >= usableNodes
                        || job.driver != null
                        || !drivers.containsKey(job)
                        || nowMillis - drivers.get(job).place.sinceMillis >= DRAINING_MILLIS);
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
    private void reserveFor(Suspect suspect, long nowMillis) {
        Place place = suspect.place;
        boolean wanted = suspect.due && suspect.hasTime(nowMillis);
        boolean defers =
                !suspect.onTrial && nowMillis - suspect.summonedMillis < DEFERENCE_MILLIS && place.hasOlderTasks();
        suspect.onTrial = wanted
                && !defers
                && nowMillis >= place.sinceMillis
                && place.hosts.stream()
                        .allMatch(host -> reserved.getOrDefault(host, place.job).equals(place.job));
        if (suspect.onTrial) {
            place.hosts.forEach(host -> reserved.put(host, place.job));
        } else if (wanted) {
            waiting.add(place.job);
            suspect.place = new Place(place.job, place.hosts, Math.max(place.sinceMillis, nowMillis));
        }
    }

    /** Returns the nodes on which work for some jobs may start. */
    List<WorkerHost> openTo(Collection<ScheduledJob> jobs, List<WorkerHost> hosts) {
        if (waiting.containsAll(jobs)) {
            return List.of();
        }
        return reserved.isEmpty()
                ? hosts
                : hosts.stream()
                        .filter(host -> !reserved.containsKey(host) || jobs.contains(reserved.get(host)))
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
