package org.reachline.check.plan;

import java.util.HashMap;
import java.util.Map;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.states.markings.MarkingDiagram;
import org.reachline.states.markings.MarkingSet;

/**
 * The diagrams of a kept graph that one query has unpacked, within the memory of a pool. Unpacking one, or asking it a question,
 * throws {@link NoVerdictException} if the pool has too little. Not thread-safe.
 */
final class UnpackedDiagrams implements AutoCloseable {
    /** Beyond this, the diagrams so far make room for the next. */
    private static final long MOST_KEPT_BYTES = 100 << 20;

    /** This much comes from the heap's spare part, as the task's model does, so that a full pool costs no small graph. */
    static final long SPARE_BYTES = 1 << 20;

    private final MemoryAccount memory;
    private final Map<MarkingDiagram, MarkingSet> sets = new HashMap<>();
    private long bytes;

    UnpackedDiagrams(MemoryPool pool) {
        memory = new MemoryAccount(pool);
    }

    /** The set may be used until the next call. {@code places} is that of {@link MarkingSet}. */
    MarkingSet of(MarkingDiagram diagram, int[] places) {
        if (!sets.containsKey(diagram) && bytes > Math.min(MOST_KEPT_BYTES, SPARE_BYTES + memory.roomBytes())) {
            close();
        }
        return sets.computeIfAbsent(diagram, _ -> new MarkingSet(diagram, places, this::change));
    }

    /** Drops them all. They are unpacked again if they are needed. */
    @Override
    public void close() {
        sets.clear();
        change(-bytes);
    }

    private void change(long moreBytes) {
        long missingBytes = Math.max(0, bytes + moreBytes - SPARE_BYTES) - memory.heldBytes();
        if (missingBytes > 0) {
            memory.take(missingBytes);
        } else {
            memory.giveBack(-missingBytes);
        }
        bytes += moreBytes;
    }
}
