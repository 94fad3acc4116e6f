package org.reachline.model.language.iec.st;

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

    static StTerm constant(DataType type, StValue value, Location location) {
        return new StTerm(type, new Constant(value), location);
    }

    /** Whether it is a literal that a type cannot hold. */
    boolean exceeds(DataType other) {
        return code instanceof Constant(StValue.Known literal)
                && other.isTracked()
                && !other.fit(literal).equals(literal);
    }

    /** Returns a known or an untracked value. */
    public StValue look(CellStore store) {
        return store.look(code.apply(store));
    }

    public boolean holds(CellStore store) {
        return store.number(code.apply(store), "a branch", location) != 0;
    }
}
