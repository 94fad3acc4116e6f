package org.reachline.model.language.iec.st;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.reachline.model.Location;
import org.reachline.model.language.diagnostic.ModelException;

/** A compiled expression. Its code may return a value that has not been looked at. */
public record StTerm(DataType type, Function<CellStore, StValue> code, Location location, ValueFlow flow) {
    StTerm(DataType type, Function<CellStore, StValue> code, Location location) {
        this(type, code, location, new ValueFlow());
    }

    private record Constant(StValue value) implements Function<CellStore, StValue> {
        @Override
        public StValue apply(CellStore store) {
            return value;
        }
    }

    static StTerm constant(DataType type, StValue value, Location location) {
        return new StTerm(type, new Constant(value), location);
    }

    /** Returns its number if it is a literal. */
    Optional<Long> literal() {
        return code instanceof Constant(StValue.Known(long number)) ? Optional.of(number) : Optional.empty();
    }

    /** Returns this, or throws {@link ModelException} if 4diac would not assign it to a tracked type. */
    StTerm require(DataType wanted) {
        if (wanted.isTracked() && !type.mayBeIn(wanted)) {
            throw new ModelException(
                    location,
                    "expected a value of type %s but found %s of type %s"
                            .formatted(
                                    wanted.name(),
                                    literal()
                                            .map(StValue.Known::new)
                                            .map(type::spell)
                                            .orElse("one"),
                                    type.name()));
        }
        return this;
    }

    /** Notes that its value may be that of one of some operands, unchanged. Returns this. */
    StTerm passingOn(List<StTerm> operands) {
        operands.forEach(operand -> operand.flow.into(flow, operand.type, type));
        return this;
    }

    /** Notes that its value is taken as one of a type that may be wider. Returns this. */
    StTerm takenAs(DataType wider) {
        flow.into(new ValueFlow(), type, wider);
        return this;
    }

    /** Returns this as an index or the distance of a shift, which must be an integer. */
    StTerm asPosition() {
        flow.showAllBits();
        return require(DataType.ANY_INT);
    }

    /** Hands out a step that works this out, and returns a term that has the value from the last such step. */
    StTerm keptBy(Consumer<Consumer<CellStore>> steps) {
        Cell kept = new Cell("", Cell.Kind.TEMPORARY, type, location);
        steps.accept(store -> store.writes.put(kept, code.apply(store)));
        return new StTerm(type, store -> store.get(kept), location, flow);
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
                        location,
                        flow);
    }

    /** Returns a known or an untracked value. */
    public StValue look(CellStore store) {
        return store.look(code.apply(store));
    }

    public boolean holds(CellStore store) {
        return store.number(code.apply(store), "a branch", location) != 0;
    }
}
