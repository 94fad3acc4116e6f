package org.reachline.cluster.schedule;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.reachline.cluster.protocol.AttemptSpec;
import org.reachline.cluster.protocol.Report;
import org.reachline.cluster.protocol.TaskEnding;

/**
 * The first seconds of a lead, in which the workers return and say what they are running. Their reports on attempts
 * are held until it is known which members of each group are back.
 */
final class Takeover {
    private static final long LEAST_MILLIS = 2_500;
    private static final long LULL_MILLIS = 1_000;
    private static final long MOST_MILLIS = 15_000;

    /** A node says what it runs right after its greeting. */
    private static final long LAST_REPORTS_MILLIS = 400;

    /** A report that waits, and who made it. */
    record Held(WorkerHost host, Report.OfAttempt report) {}

    /** Whether reports are held. It stays so until they have been released, and is never so if no job is unfinished. */
    boolean underWay;

    private final long startedMillis;
    private final List<Held> held = new ArrayList<>();
    private final Set<String> startedRuns = new HashSet<>();
    private long endMillis;

    /** Only one job at a time runs during a takeover, so that ends sooner if waiting could save little. */
    private long earlyEndMillis = Long.MAX_VALUE;

    /** Whether an attempt on several nodes was reported. The former leader may be one of them, and may yet return. */
    private boolean holdsGroup;

    Takeover(long nowMillis) {
        startedMillis = nowMillis;
        endMillis = nowMillis + LEAST_MILLIS;
    }

    /** Notes that a node is back. It {@code isLast} if no other is expected but perhaps the lost leader. */
    void joined(long nowMillis, boolean isLast) {
        if (!over(nowMillis)) {
            endMillis = Math.clamp(nowMillis + LULL_MILLIS, endMillis, startedMillis + MOST_MILLIS);
            earlyEndMillis = isLast ? nowMillis + LAST_REPORTS_MILLIS : Long.MAX_VALUE;
        }
    }

    boolean over(long nowMillis) {
        return nowMillis >= endMillis || (nowMillis >= earlyEndMillis && !holdsGroup);
    }

    void hold(WorkerHost host, Report.OfAttempt report) {
        held.add(new Held(host, report));
        holdsGroup |= report instanceof Report.Running(AttemptSpec attempt)
                && attempt.members().size() > 1;
    }

    /** Tells whether a worker has said that it has an attempt at a run. */
    boolean holds(String run) {
        return held.stream()
                .anyMatch(one -> one.report() instanceof Report.Running(AttemptSpec attempt)
                        && attempt.task().run().equals(run));
    }

    /** Gives up the reports of the wanted attempts that have their answer. That holds whichever nodes are still to come. */
    List<Held> releaseAnswered(Predicate<AttemptSpec> wanted) {
        Map<Long, Held> running = new HashMap<>();
        List<Held> released = new ArrayList<>();
        for (Held one : held) {
            if (one.report() instanceof Report.Running(AttemptSpec attempt) && wanted.test(attempt)) {
                running.put(attempt.number(), one);
            } else if (one.report() instanceof Report.AttemptEnded ended
                    && ended.ending() instanceof TaskEnding.Answered
                    && running.containsKey(ended.attempt())) {
                released.addAll(List.of(running.get(ended.attempt()), one));
            }
        }
        held.removeAll(released);
        return released;
    }

    void noteStarted(String run) {
        startedRuns.add(run);
    }

    /** Tells whether this lead has begun an attempt at a run. An earlier one is then stale, even if that has ended. */
    boolean hasStarted(String run) {
        return startedRuns.contains(run);
    }

    void lose(WorkerHost host) {
        held.removeIf(report -> report.host().equals(host));
    }

    /** Gives up the held reports: first those of running attempts, newest first, then the others as they came. */
    List<Held> release() {
        List<Held> ordered = held.stream()
                .sorted(Comparator.comparingLong(
                        one -> one.report() instanceof Report.Running(AttemptSpec attempt) ? -attempt.number() : 0))
                .toList();
        held.clear();
        return ordered;
    }
}
