package org.reachline.cluster.schedule;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.reachline.check.plan.Forecast;
import org.reachline.check.plan.LineShape;
import org.reachline.check.plan.RaceTerms;

/**
 * Lets the tasks that were asked for without a forecast learn from the others of their production line. In a night on an empty store
 * all are asked for before any has ended, so the history of tasks comes too late for them.
 *
 * <p>Without this each would seem short, and share a core with another. And each would try both methods.
 */
final class LineForecasts {
    /** A quicker task has nothing to teach: the others are taken to be as quick anyway. */
    private static final long LEAST_TELLING_MILLIS = 1_000;

    private static final class Line {
        /** That of its first task. */
        final LineShape shape;

        final Set<AwaitedTask> tasks = new LinkedHashSet<>();

        /** About the most processor time that one of them has had. */
        long longestMillis;

        Line(LineShape shape) {
            this.shape = shape;
        }
    }

    private final Set<Line> lines = new LinkedHashSet<>();
    private final Map<AwaitedTask, Line> byTask = new HashMap<>();

    void add(AwaitedTask task) {
        RaceTerms terms = task.spec.race();
        LineShape shape = terms == null || terms.forecast() != null ? null : terms.line();
        if (shape != null) {
            Line line = lines.stream()
                    .filter(known -> known.shape.resembles(shape))
                    .findFirst()
                    .orElseGet(() -> new Line(shape));
            lines.add(line);
            line.tasks.add(task);
            byTask.put(task, line);
            warn(task, line.longestMillis);
        }
    }

    void remove(AwaitedTask task) {
        Line line = byTask.remove(task);
        if (line != null && line.tasks.remove(task) && line.tasks.isEmpty()) {
            lines.remove(line);
        }
    }

    /** Takes the processor time that a task has had so far. Those that have not begun are expected to need as much. */
    void noteProgress(AwaitedTask task, long cpuMillis) {
        Line line = byTask.get(task);
        if (line != null && cpuMillis > Math.max(LEAST_TELLING_MILLIS, 2 * line.longestMillis)) {
            line.longestMillis = cpuMillis;
            line.tasks.forEach(other -> warn(other, cpuMillis));
        }
    }

    /** Takes what a task took, as the forecast of the others. */
    void noteAnswer(AwaitedTask task, Forecast took) {
        Line line = byTask.get(task);
        if (line != null && took.cpuMillis() >= LEAST_TELLING_MILLIS) {
            for (AwaitedTask other : List.copyOf(line.tasks)) {
                other.expect(took);
                remove(other);
            }
        }
    }

    /** A task under a time limit may go on seeming short, since half a core serves it better than a wait. */
    private static void warn(AwaitedTask task, long millis) {
        if (!task.begun && task.spec.options().timeLimitMillis() == 0) {
            task.expectAtLeast(millis);
        }
    }
}
