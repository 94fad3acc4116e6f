package org.reachline.proof.line;

import java.util.BitSet;
import org.reachline.model.Switch;

/**
 * A switch between two modes of a line. It keeps all places of a station, or none.
 *
 * @param kept the line's places that it keeps
 * @param keptClocks those of them whose clocks go on
 */
public record LineSwitch(Switch declared, LineCondition guard, BitSet kept, BitSet keptClocks) {
    public int source() {
        return declared.source();
    }

    public int target() {
        return declared.target();
    }

    public boolean keepsAnything() {
        return !kept.isEmpty();
    }

    public boolean keeps(Station station) {
        return station.placeCount() == 0 || kept.get(station.firstPlace());
    }

    boolean keepsClocksOf(Station station) {
        return keptClocks.nextClearBit(station.firstPlace()) >= station.endPlace();
    }
}
