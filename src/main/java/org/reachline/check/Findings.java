package org.reachline.check;

import java.util.List;
import java.util.stream.Stream;

/** Lists what a check has found. */
public final class Findings {
    private Findings() {}

    /** Returns the findings in the result's order. Only one that leaves nothing undecided is sure to have all of its model's. */
    public static List<Finding> of(Result result) {
        if (!(result instanceof Result.Judged judged)) {
            return counterexamples(result).stream().map(Finding::of).toList();
        }
        return Stream.concat(
                        judged.configurations().stream()
                                .flatMap(configuration -> configuration.findings().stream())
                                .map(Finding::of),
                        judged.propertyFailures().map(Finding::of))
                .toList();
    }

    /** Returns all counterexamples of a result, whatever its status. The path to a planned end is among them. */
    public static List<Counterexample> counterexamples(Result result) {
        return switch (result) {
            case Result.Judged judged -> judged.counterexamples();
            case Result.Stopped stopped -> List.of(stopped.counterexample());
            case Result.Unanswered unanswered -> unanswered.counterexamples();
            case Result.Pending _ -> List.of();
        };
    }
}
