package org.reachline.model.language.iec.st;

import java.util.function.Function;
import org.reachline.model.Location;

/** A compiled expression. Its code may return a value that has not been looked at. */
public record StTerm(DataType type, Function<Store, Value> code, Location location) {
    private record Constant(Value value) implements Function<Store, Value> {
        @Override
        public Value apply(Store store) {
            return value;
        }
    }

    static StTerm constant(DataType type, Value value, Location location) {
        return new StTerm(type, new Constant(value), location);
    }

    /** Whether it is a literal that a type cannot hold. */
    boolean exceeds(DataType other) {
        return code instanceof Constant(Value.Known literal)
                && other.isTracked()
                && !other.fit(literal).equals(literal);
    }

    /** Returns a known or an untracked value. */
    public Value look(Store store) {
        return store.look(code.apply(store));
    }

    public boolean holds(Store store) {
        return store.number(code.apply(store), "a branch", location) != 0;
    }
}
