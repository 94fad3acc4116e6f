package org.reachline.check;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import org.reachline.model.language.text.Allowance;

/**
 * One thing that a check holds against a model. Revisions are compared by these.
 *
 * @param rule the invariant, property or kind of warning that is broken, or {@code deadlock}
 * @param subject the input or transition of a denied warning
 * @param configuration null for a property of the whole graph, and for a denied warning that concerns them all
 */
public record Finding(
        Counterexample.Kind kind,
        String rule,
        @Nullable String subject,
        @Nullable String configuration) {
    public static Finding of(Counterexample found) {
        String rule = switch (found.kind()) {
            case DEADLOCK -> Allowance.DEADLOCK.word();
            case INVARIANT -> requireNonNull(found.invariant());
            case PROPERTY -> requireNonNull(found.property());
        };
        return new Finding(found.kind(), rule, null, found.site());
    }

    public static Finding of(PropertyResult failure) {
        return new Finding(Counterexample.Kind.PROPERTY, failure.name(), failure.subject(), failure.configuration());
    }

    /** Whether it is the failure of a property that the model states itself. */
    public boolean isOwnProperty() {
        return kind == Counterexample.Kind.PROPERTY && Allowance.named(rule).isEmpty();
    }

    /** Returns, for example, {@code deadlock in Slow}, {@code Slow.safe} or {@code no_standstill in Slow}. */
    public String name() {
        return kind == Counterexample.Kind.INVARIANT
                ? configuration + "." + rule
                : rule + (subject == null ? "" : " " + subject) + (configuration == null ? "" : " in " + configuration);
    }

    /** A property's name alone stands for all its failures, as it does in results that an earlier release stored. */
    public boolean isCalled(String text) {
        return text.equals(name()) || (kind == Counterexample.Kind.PROPERTY && text.equals(rule));
    }
}
