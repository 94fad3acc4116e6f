package org.reachline.model.language.iec.st;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Function;
import org.reachline.model.Location;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.platform.concurrent.Interruption;

/**
 * The variables during one reaction. It asks for a cell's earlier value only when that matters, so the reaction stands for all
 * states that agree on what it has {@link #reads read}. Not thread-safe.
 */
public final class CellStore {
    /** So many deliveries, ECC transitions and turns of loops count as a reaction that never ends. */
    private static final int MOST_WORK = 20_000;

    /** So many statements, operands and copied elements take about a second. */
    private static final long MOST_STEPS = 50_000_000;

    private static final StValue OTHER_SHAPE = new StValue.Untracked("an array that has passed a pin of type ANY");

    /** The earlier values that were looked at, in that order. */
    public final Map<Cell, StValue> reads = new LinkedHashMap<>();

    /** The present values of the cells that were assigned. */
    public final Map<Cell, StValue> writes = new LinkedHashMap<>();

    private final Function<Cell, StValue> earlier;
    private Watcher watcher = (_, _) -> {};
    private int work;
    private long steps;

    /** Is told of each use of a cell. */
    public interface Watcher {
        void used(Cell cell, boolean isWrite);
    }

    public CellStore(Function<Cell, StValue> earlier) {
        this.earlier = earlier;
    }

    public void watch(Watcher next) {
        watcher = next;
    }

    /** Assigns a value as it is. */
    public void set(Cell cell, StValue value) {
        watcher.used(cell, true);
        writes.put(cell, value);
    }

    /** Returns a cell's present value without looking at it. */
    public StValue get(Cell cell) {
        watcher.used(cell, false);
        StValue written = writes.get(cell);
        return written != null ? written : cell.kind == Cell.Kind.TEMPORARY ? StValue.ZERO : new StValue.Earlier(cell);
    }

    /** Returns a known or an untracked value. */
    public StValue look(StValue value) {
        count(1);
        return value instanceof StValue.Earlier(Cell cell) ? reads.computeIfAbsent(cell, earlier) : value;
    }

    /** Returns the number that a value is. Throws {@link ModelException}, with what it decides, if that is not tracked. */
    public long number(StValue value, String decided, Location location) {
        return switch (look(value)) {
            case StValue.Known(long number) -> number;
            case StValue.Untracked(String what) ->
                throw new ModelException(location, "not supported: " + decided + " depends on " + what);
            case StValue.Earlier _ -> throw new IllegalStateException();
        };
    }

    public void put(Cell cell, StValue value, Location location) {
        Cell.Range range = cell.range;
        if (range == null && value instanceof StValue.Earlier(Cell source) && source.type.equals(cell.type)) {
            set(cell, value);
            return;
        }
        StValue held = cell.type.isTracked() ? cell.type.fit(look(value)) : cell.type.untracked();
        if (range != null) {
            long number = number(held, "the range of " + cell.name, location);
            if (number < range.least() || number > range.greatest()) {
                throw new RuntimeFault(
                        RuntimeFault.Kind.OUT_OF_RANGE,
                        "%s becomes %s, outside %s..%s".formatted(cell.name, number, range.least(), range.greatest()),
                        location);
            }
        }
        set(cell, held);
    }

    /** Assigns a whole variable. An array takes the elements whose indices it has too, and keeps its others. */
    public void copy(Variable source, Variable target) {
        copy(source, this::get, target, target.location());
    }

    void copy(Variable source, Function<Cell, StValue> values, Variable target, Location location) {
        count(target.cells().size());
        Long first = target.firstIndex();
        boolean sameShape = source.bounds().size() == target.bounds().size();
        for (int offset = 0; offset < target.cells().size(); offset++) {
            long position = 0;
            if (first != null && sameShape) {
                Cell.Range indices = source.bounds().getFirst();
                if (first + offset < indices.least() || first + offset > indices.greatest()) {
                    continue;
                }
                position = first + offset - indices.least();
            }
            put(
                    target.cells().get(offset),
                    source.cells().isEmpty()
                            ? source.type().untracked()
                            : sameShape ? values.apply(source.cells().get((int) position)) : OTHER_SHAPE,
                    location);
        }
    }

    /** Counts one piece of work, and throws {@link RuntimeFault} once there has been too much, or {@link ModelException} if the pieces are too long. */
    public void spend(Location location) {
        Interruption.poll();
        if (++work > MOST_WORK) {
            throw new RuntimeFault(RuntimeFault.Kind.ENDLESS_REACTION, "the reaction does not end", location);
        }
        if (steps > MOST_STEPS) {
            throw new ModelException(
                    location,
                    "past the limit of " + MOST_STEPS + " statements, operands and copied elements in one reaction");
        }
    }

    /** Counts some statements, operands or copied elements. */
    void count(int further) {
        steps += further;
    }

    public long steps() {
        return steps;
    }

    public int work() {
        return work;
    }
}
