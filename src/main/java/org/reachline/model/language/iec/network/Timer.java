package org.reachline.model.language.iec.network;

import java.util.List;
import org.reachline.model.Location;
import org.reachline.model.language.iec.st.Cell;
import org.reachline.model.language.iec.st.DataType;

/**
 * The state of an E_DELAY, E_RDELAY or E_CYCLE. FORTE cannot cancel a start in the reaction that made it, so a timer may run twice at once.
 *
 * @param clocks one for each start that has yet to expire
 * @param inactive whether the block counts as stopped, although a clock runs. It then ignores STOP, and heeds START.
 */
public record Timer(List<Cell> clocks, Cell inactive) {
    static Timer of(String path, Location location) {
        Cell second = new Cell(path, Cell.Kind.TIMER, DataType.TIME, location);
        Cell inactive = new Cell(path, Cell.Kind.CONNECTION, DataType.BOOL, location);
        second.isDormant = true;
        inactive.isDormant = true;
        return new Timer(List.of(new Cell(path, Cell.Kind.TIMER, DataType.TIME, location), second), inactive);
    }
}
