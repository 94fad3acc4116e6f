package org.reachline.states.part;

import java.util.Arrays;

/**
 * A part as one of a task that need not be the one which wrote it.
 *
 * @param places for each place of the part, that task's index of it
 */
@SuppressWarnings("ArrayRecordComponent") // It is never changed or compared.
public record PlacedPart(GraphPart part, int configuration, int[] places) {
    /** Returns the task's indexes of the timed places, in the order that their clocks have in the part. */
    public int[] timedPlaces() {
        return Arrays.stream(part.timedPlaces()).map(place -> places[place]).toArray();
    }
}
