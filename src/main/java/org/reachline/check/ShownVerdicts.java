package org.reachline.check;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import org.reachline.model.task.VerdictsSoFar;

/**
 * What a job has shown before its end.
 *
 * @param found the paths to its findings, which may come more than once
 */
public record ShownVerdicts(VerdictsSoFar known, List<Counterexample> found) {
    /** Adds them to a result that has no verdict on each requirement. Any other has them already. */
    public Result keptIn(Result result) {
        return switch (result) {
            case Result.Unanswered it ->
                it.showing(
                        shortestOfEach(Iterables.concat(it.counterexamples(), found)),
                        requireNonNullElse(it.verdicts(), known));
            case Result.Stopped it -> it.showing(it.counterexample(), requireNonNullElse(it.verdicts(), known));
            case Result.Judged _, Result.Pending _ -> result;
        };
    }

    private static List<Counterexample> shortestOfEach(Iterable<Counterexample> paths) {
        Map<Finding, Counterexample> shortest = new LinkedHashMap<>();
        paths.forEach(
                path -> shortest.merge(Finding.of(path), path, BinaryOperator.minBy(Counterexample.shortestFirst())));
        return List.copyOf(shortest.values());
    }
}
