package org.reachline.model.language.syntax;

import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.ClockUnit;

/** A declaration at the top level of a file. */
public sealed interface Declaration {
    /** The model's unit of time. */
    record Unit(ClockUnit unit) implements Declaration {}

    /** {@code initial}, {@code firing} or {@code timing}, with its value. */
    record Setting(Name keyword, Name value) implements Declaration {}

    /** A name for a number. */
    record Constant(Name name, Operand value) implements Declaration {}

    /**
     * Waives a property or a kind of warning, in one configuration or else in all. The name may be a whole path.
     *
     * @param where what is written after {@code in}, which may stand for several configurations
     */
    record Allow(
            Name name,
            @Nullable Name configuration,
            @Nullable Name where) implements Declaration {
        public Allow(Name name, @Nullable Name configuration) {
            this(name, configuration, configuration);
        }

        /** Returns its line as it is written. */
        public String text() {
            return "allow " + name.text() + (where == null ? "" : " in " + where.text());
        }
    }

    /** Makes a kind of warning a finding. */
    record Deny(Name name) implements Declaration {}

    /** A property. With a response it is a {@code leads to}, whose trigger is the formula. */
    record Property(
            Name name,
            PropertyExpression formula,
            @Nullable PropertyExpression response,
            @Nullable Operand least,
            @Nullable Operand limit)
            implements Declaration {
        /** Drops the parentheses around a side that is a path, unless a test takes that path for a step. */
        public Property withoutIdleBrackets(Predicate<Reference> isStep) {
            UnaryOperator<PropertyExpression> plain =
                    side -> side instanceof PropertyExpression.Bracketed(PropertyExpression.Atom path)
                                    && !isStep.test(path.lonePath().orElseThrow())
                            ? path
                            : side;
            return response != null
                            && (formula instanceof PropertyExpression.Bracketed
                                    || response instanceof PropertyExpression.Bracketed)
                    ? new Property(name, plain.apply(formula), plain.apply(response), least, limit)
                    : this;
        }

        /** Returns the paths that its formulas name, and the parameters and constants among their terms. */
        public Stream<Operand> operands() {
            return Stream.concat(formula.operands(), Stream.ofNullable(response).flatMap(PropertyExpression::operands));
        }
    }

    /** {@code fair} or {@code rare}, with its transition. */
    record Fairness(boolean rare, Reference transition) implements Declaration {
        /** Writes it with something before the path. */
        public String text(String prefix) {
            return (rare ? "rare " : "fair ") + prefix + transition.text();
        }
    }

    /** A module; its parameters are its first members. */
    record ModuleType(Name name, List<Member> members) implements Declaration {}

    /** A configuration, with the one that it extends. */
    record Configuration(Name name, @Nullable Name base, List<Member> members) implements Declaration {}

    /** A switch; without {@code when}, its guard is an empty conjunction. */
    record Switch(Name name, Name source, Name target, Expression guard, Keep keep, boolean urgent)
            implements Declaration {}

    /**
     * What follows {@code keep}: {@code all}, or the names of instances.
     *
     * @param onlyChangedClocks whether it ends in {@code restarting changed clocks}
     */
    record Keep(boolean all, List<Name> instances, boolean onlyChangedClocks) {}
}
