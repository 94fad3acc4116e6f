package org.reachline.model.language.iec.st;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Location;

/**
 * A declared variable or constant.
 *
 * @param cells one for a scalar, one for each element of an array, and none if its type is not tracked
 * @param bounds the indices of each dimension of an array, tracked or not; none for a scalar, or if they are not known
 */
public record Variable(String name, DataType declared, List<Cell> cells, List<Cell.Range> bounds, Location location) {
    private static final int LONGEST_ARRAY = 256;

    /** An array of several dimensions, or longer than {@value #LONGEST_ARRAY}, is not tracked. */
    public static Variable of(String name, Cell.Kind kind, DataType type, List<Cell.Range> bounds, Location location) {
        if (!type.isTracked()) {
            return new Variable(name, type, List.of(), bounds, location);
        }
        if (bounds.isEmpty()) {
            return new Variable(name, type, List.of(new Cell(name, kind, type, location)), bounds, location);
        }
        long first = bounds.getFirst().least();
        long last = bounds.getFirst().greatest() - first;
        if (bounds.size() > 1 || last < 0 || last >= LONGEST_ARRAY) {
            return of(name, kind, DataType.named("ARRAY"), bounds, location);
        }
        List<Cell> cells = IntStream.rangeClosed(0, (int) last)
                .mapToObj(offset -> new Cell(name + "[" + (first + offset) + "]", kind, type, location))
                .toList();
        return new Variable(name, type, cells, bounds, location);
    }

    /** Returns null unless it is a tracked array. */
    public @Nullable Long firstIndex() {
        return bounds.isEmpty() || cells.isEmpty() ? null : bounds.getFirst().least();
    }

    /** Throws {@link RuntimeFault} if an index is outside its bounds. */
    void requireElement(int dimension, long index, Location use) {
        if (index < bounds.get(dimension).least()
                || index > bounds.get(dimension).greatest()) {
            throw new RuntimeFault(RuntimeFault.Kind.BAD_INDEX, name + " has no element " + index, use);
        }
    }

    /** A generic variable has the type that its wiring has given it. */
    public DataType type() {
        return cells.isEmpty() ? declared : cells.getFirst().type;
    }

    /** That of its first cell stands for all. */
    ValueFlow flow() {
        return cells.isEmpty() ? new ValueFlow() : cells.getFirst().flow;
    }

    /** Notes that it is copied to another, as over a connection. Call it for each such pair before a block runs. */
    public void flowsInto(Variable target) {
        flow().into(target.flow(), type(), target.type());
    }

    /** Returns one of the same name and shape, with new cells of another kind. */
    public Variable like(Cell.Kind kind) {
        List<Cell> others = cells.stream()
                .map(cell -> {
                    Cell other = new Cell(cell.name, kind, cell.type, cell.location);
                    other.initial = cell.initial;
                    other.range = cell.range;
                    return other;
                })
                .toList();
        return new Variable(name, declared, others, bounds, location);
    }
}
