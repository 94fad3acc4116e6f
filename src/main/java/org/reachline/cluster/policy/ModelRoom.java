package org.reachline.cluster.policy;

import java.util.HashMap;
import java.util.Map;

/** Tells whether a node's heap has room for one more model, beside those that it is given. */
public final class ModelRoom {
    private final long roomBytes;
    private final Map<String, Long> bytesByOwner = new HashMap<>();

    public ModelRoom(long roomBytes) {
        this.roomBytes = roomBytes;
    }

    public void add(String owner, long modelBytes) {
        bytesByOwner.merge(owner, modelBytes, Long::sum);
    }

    /** As much room again is kept for the owners that have no model here. No one owner's models can take that, however heavy they have proved. */
    public boolean admits(String owner) {
        long takenBytes = bytesByOwner.values().stream()
                .mapToLong(bytes -> Math.min(bytes, roomBytes))
                .sum();
        return takenBytes < (bytesByOwner.containsKey(owner) ? 1 : 2) * roomBytes;
    }
}
