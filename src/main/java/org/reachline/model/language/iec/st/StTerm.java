package org.reachline.model.language.iec.st;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.reachline.model.Location;

/** A compiled expression. Its code may return a value that has not been looked at. */
public record StTerm(DataType type, Function<CellStore, StValue> code, Location location) {
    private record Constant(StValue value) implements Function<CellStore, StValue> {
        @Override
        public StValue apply(CellStore store) {
            return value;
        }
    }

    /** NOT of a literal without a type, as in {@code NOT 1}. Its value depends on the type in which it is used. */
    private record Inverted(long literal) implements Function<CellStore, StValue> {
        @Override
        public StValue apply(CellStore store) {
            return new StValue.Known(~literal);
        }
    }

    static StTerm inverted(long literal, Location location) {
        return new StTerm(DataType.ANY_INT, new Inverted(literal), location);
    }

    static StTerm constant(DataType type, StValue value, Location location) {
        return new StTerm(type, new Constant(value), location);
    }

    /** Returns its number if it is a literal. */
    Optional<Long> literal() {
        return code instanceof Constant(StValue.Known(long number)) ? Optional.of(number) : Optional.empty();
    }

    /** Returns it as it is meant where a value of some type is expected. */
    StTerm usedAs(DataType expected) {
        return code instanceof Inverted(long literal)
                ? constant(expected, expected.isBool() ? StValue.of(literal == 0) : expected.fit(~literal), location)
                : this;
    }

    /** Whether it is a literal that a type cannot hold. */
    boolean exceeds(DataType other) {
        return code instanceof Constant(StValue.Known literal)
                && other.isTracked()
                && !other.fit(literal).equals(literal);
    }

    /** Hands out a step that works this out, and returns a term that has the value from the last such step. */
    StTerm keptBy(Consumer<Consumer<CellStore>> steps) {
        Cell kept = new Cell("", Cell.Kind.TEMPORARY, type, location);
        steps.accept(store -> store.writes.put(kept, code.apply(store)));
        return new StTerm(type, store -> store.get(kept), location);
    }

    /** Returns a term that first takes some steps. */
    StTerm after(List<Consumer<CellStore>> steps) {
        return steps.isEmpty()
                ? this
                : new StTerm(
                        type,
                        store -> {
                            steps.forEach(step -> step.accept(store));
                            return code.apply(store);
                        },
                        location);
    }

    /** Returns a known or an untracked value. */
    public StValue look(CellStore store) {
        return store.look(code.apply(store));
    }

    public boolean holds(CellStore store) {
        return store.number(usedAs(DataType.BOOL).code.apply(store), "a branch", location) != 0;
    }
}
