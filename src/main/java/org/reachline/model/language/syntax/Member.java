package org.reachline.model.language.syntax;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.language.diagnostic.ModelException;

/** A declaration inside a module or configuration. */
public sealed interface Member {
    /** A member that declares a name. */
    sealed interface Named extends Member {
        Name name();
    }

    /** The two kinds of port. */
    enum Signal {
        EVENT,
        CONDITION
    }

    /** A number that each instance supplies. */
    record Parameter(Name name) implements Named {}

    /** An input port. Only an event can be required. */
    record Input(Name name, Signal signal, boolean required) implements Named {}

    /** An output port. */
    sealed interface Output extends Named {
        default Signal signal() {
            return this instanceof EventOutput ? Signal.EVENT : Signal.CONDITION;
        }

        /** Returns the names that its definition reads. */
        List<Reference> sources();
    }

    /** Occurs when any of its sources does. */
    record EventOutput(Name name, List<Reference> sources) implements Output {}

    /** Has the value of its condition. */
    record ConditionOutput(Name name, Condition value) implements Output {
        @Override
        public List<Reference> sources() {
            return value.tests().map(Test::subject).toList();
        }
    }

    /** A place with its initial tokens. */
    record Place(Name name, Operand tokens) implements Named {}

    /** A transition; {@code triggers} are the names after {@code on}. */
    record Transition(
            Name name,
            List<Arc> takes,
            List<Arc> puts,
            Condition guard,
            List<Name> triggers,
            boolean needsAllTriggers,
            boolean anytime)
            implements Named {}

    /** An instance of a module. */
    record Instance(Name name, Name module, List<Operand> arguments) implements Named {
        public static ModelException wrongArguments(Name module, int wanted, int given) {
            return module.error("module %s takes %s %s, not %s"
                    .formatted(module, wanted, wanted == 1 ? "argument" : "arguments", given));
        }
    }

    /** A formula that must always hold. */
    record Invariant(Name name, Expression formula) implements Named {}

    /** A property that is judged in each configuration that has it. */
    record LocalProperty(Declaration.Property declared) implements Named {
        @Override
        public Name name() {
            return declared.name();
        }
    }

    /** {@code fair} or {@code rare} in a module. */
    record LocalFairness(Declaration.Fairness declared) implements Member {}

    /** Gives a constant a value. In a configuration it is a {@code set} line, its own or one that it inherits. */
    record Assignment(Name constant, Operand value) implements Member {}

    /**
     * A constant whose indices or position follow from what a configuration sets. Nobody has written this line.
     *
     * @param value throws the mistake if the constant has none there, which matters only if something reads it
     */
    record DerivedConstant(Name constant, Supplier<Numeral> value) implements Member {}

    /** Waives the warning {@code never_fires} for one of the module's transitions. */
    record MayNeverFire(Name transition) implements Member {}

    /** Drops an inherited property. */
    record PropertyRemoval(Name property) implements Member {}

    /** One source joined to one target. */
    record Connection(Reference source, Reference target) implements Member {
        /** Returns a text that is equal for equal connections, wherever they are written. */
        public String text() {
            return source.text() + " -> " + target.text();
        }
    }

    /** Drops an inherited instance. */
    record Removal(Name instance) implements Member {}

    /** Drops an inherited invariant. */
    record InvariantRemoval(Name invariant) implements Member {}

    /** Drops an inherited connection. */
    record Disconnection(Connection connection) implements Member {}

    /** An arc; {@code latest} is null for {@code inf}. */
    record Arc(
            Name place,
            Operand weight,
            Operand earliest,
            @Nullable Operand latest) {}

    /** A guard, or the value of a condition output. */
    sealed interface Condition {
        default Stream<Test> tests() {
            return switch (this) {
                case Test test -> Stream.of(test);
                case Junction junction -> junction.parts().stream().flatMap(Condition::tests);
            };
        }
    }

    /** Parts joined by {@code and} or by {@code or}. None of them is joined by the same word. */
    record Junction(boolean needsAll, List<Condition> parts) implements Condition {
        static Condition of(boolean needsAll, List<Condition> parts) {
            return parts.size() == 1
                    ? parts.getFirst()
                    : new Junction(
                            needsAll,
                            parts.stream()
                                    .flatMap(part -> part instanceof Junction inner && inner.needsAll == needsAll
                                            ? inner.parts.stream()
                                            : Stream.of(part))
                                    .toList());
        }
    }

    /** {@code subject >= threshold}, or its opposite. The threshold is null where none is written. */
    record Test(Reference subject, @Nullable Operand threshold, boolean positive) implements Condition {}
}
