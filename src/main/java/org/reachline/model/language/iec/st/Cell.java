package org.reachline.model.language.iec.st;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Location;

/**
 * One scalar of a controller's state, or one that its environment chooses. Cells are compared by identity. They are set up while
 * the network is built, and not changed afterwards. Not thread-safe.
 */
public final class Cell {
    /** What a cell stands for. */
    public enum Kind {
        VARIABLE,
        /** The value that an output has last put on its connections. */
        CONNECTION,
        /** The number of an ECC's state. */
        STATE,
        /** The milliseconds for which a timer was started, or 0 while it is not running. */
        TIMER,
        /** Data from the environment. It is no part of the state, and has any value each time. */
        INPUT,
        /** Which of some timers expires next. It is no part of the state. */
        ORDER,
        /** A VAR_TEMP, or whether an event is being handled. It is 0 when a reaction begins. */
        TEMPORARY
    }

    /** The least and the greatest value that the user has declared. */
    public record Range(long least, long greatest) {}

    /** Its path from the controller's top, as the user has written it. */
    public final String name;

    public final Kind kind;
    public final Location location;
    public DataType type;
    public StValue initial = StValue.ZERO;
    public @Nullable Range range;

    /** Most controllers never write it. It is no part of their state, and of the others' it always is. */
    public boolean isDormant;

    final ValueFlow flow = new ValueFlow();

    private final List<Cell> repetitions = new ArrayList<>();

    public Cell(String name, Kind kind, DataType type, Location location) {
        this.name = name;
        this.kind = kind;
        this.type = type;
        this.location = location;
    }

    /** Whether it gets a new value for each reaction. */
    public boolean isChosen() {
        return kind == Kind.INPUT || kind == Kind.ORDER;
    }

    /** Returns the cell for the same choice, when that is made once more in one reaction. The count starts at 0. */
    public Cell repetition(int count) {
        while (repetitions.size() < count) {
            Cell again = new Cell(name, kind, type, location);
            again.range = range;
            repetitions.add(again);
        }
        return count == 0 ? this : repetitions.get(count - 1);
    }
}
