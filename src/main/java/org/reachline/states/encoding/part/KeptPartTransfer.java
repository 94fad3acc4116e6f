package org.reachline.states.encoding.part;

import java.util.ArrayList;
import java.util.List;

/**
 * Carries the states of one kept part across a switch. One thread uses it at a time.
 *
 * <p>The target's space is built for the target's wiring, so it may lack states that the source reaches under its own.
 */
final class KeptPartTransfer {
    private final GrowingPart source;
    private final GrowingPart target;
    private final int[] sourcePlaces;
    private final List<Integer> numbers = new ArrayList<>();

    /** Takes, for each local place of the target, the local place of the source that it keeps. */
    KeptPartTransfer(GrowingPart source, GrowingPart target, int[] sourcePlaces) {
        this.source = source;
        this.target = target;
        this.sourcePlaces = sourcePlaces;
    }

    GrowingPart source() {
        return source;
    }

    GrowingPart target() {
        return target;
    }

    /** Adds to the target the states that the source, which is closed, has gained. */
    void catchUp() {
        for (int number = numbers.size(), size = source.size(); number < size; number++) {
            numbers.add(
                    source.isOverCap(number)
                            ? 0
                            : target.number(source.state(number).select(sourcePlaces)));
        }
    }

    /** Returns the target's number of each state of the source. Both are closed. */
    char[] table() {
        char[] table = new char[numbers.size()];
        for (int number = 0; number < table.length; number++) {
            int carried = numbers.get(number);
            table[number] = target.isOverCap(carried) ? Part.OUTGROWN : (char) carried;
        }
        return table;
    }
}
