package org.reachline.check;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/** Names what a check has found: {@code deadlock in CONFIGURATION}, {@code CONFIGURATION.INVARIANT} or a property's name. */
public final class Findings {
    private Findings() {}

    public static String name(Counterexample found) {
        return switch (found.kind()) {
            case DEADLOCK -> "deadlock in " + found.configuration();
            case INVARIANT -> found.configuration() + "." + found.invariant();
            case PROPERTY -> requireNonNull(found.property());
        };
    }

    /** Returns the findings in the result's order. Only a complete result is sure to have all of its model's. */
    public static SequencedSet<String> of(Result result) {
        SequencedSet<String> names = new LinkedHashSet<>();
        counterexamples(result).forEach(found -> names.add(name(found)));
        if (result instanceof Result.Complete complete) {
            complete.failedProperties().forEach(property -> names.add(property.name()));
        }
        return names;
    }

    /** Returns all counterexamples of a result, whatever its status. */
    public static List<Counterexample> counterexamples(Result result) {
        return switch (result) {
            case Result.Complete complete -> complete.counterexamples();
            case Result.Stopped stopped -> List.of(stopped.counterexample());
            case Result.Unanswered unanswered -> unanswered.counterexamples();
            case Result.Pending _ -> List.of();
        };
    }
}
