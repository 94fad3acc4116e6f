package org.reachline.cluster.engine;

import org.reachline.model.Configuration;
import org.reachline.model.language.ParsedModel;

/**
 * Turns a model away from a node whose heap is too small for it. To try would fill the heap slowly, and for half a minute
 * the node would do little but collect garbage, so that it seemed lost to the leader and to the catalog.
 */
final class HeapNeed {
    /** A place, a transition or an instance takes about 220 bytes, in each of the copies that a check makes. */
    private static final long BYTES_PER_ELEMENT = 1_500;

    private HeapNeed() {}

    /** Returns the model, or throws what a full heap would. */
    static ParsedModel requireRoom(ParsedModel parsed, long heapBytes) {
        for (Configuration configuration : parsed.model().configurations()) {
            long elements = (long) configuration.places().size()
                    + configuration.transitions().size()
                    + configuration.instances().size();
            if (elements * BYTES_PER_ELEMENT > heapBytes) {
                throw new OutOfMemoryError("Java heap space");
            }
        }
        return parsed;
    }
}
