package org.reachline.proof.line;

import java.util.BitSet;
import java.util.List;

/**
 * An instance, or a group of a flat model's instances, that a cover has or lacks as a whole. It is the same in all modes that have an instance of its name and net, whatever the
 * arguments. Its places are a range of the line's.
 *
 * @param composite whether it has several basic instances, so that an interface may be much smaller than it is
 */
public record Station(int index, List<String> instances, int firstPlace, int endPlace, boolean composite) {
    public BitSet places() {
        BitSet places = new BitSet();
        places.set(firstPlace, endPlace);
        return places;
    }

    public int placeCount() {
        return endPlace - firstPlace;
    }
}
