package org.reachline.explore.backward;

import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import org.reachline.explore.shard.BatchStore;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.states.clocks.ClockSets;

/**
 * All the columns of one {@link SetOwner}. Nothing else that it holds grows with its markings, and nothing else names a
 * set of clock values between two steps. So it can be moved to disk between any two. One thread uses it at a time.
 */
final class Columns implements ClockSets.Roots {
    final MemoryAccount memory;
    final ClockSets clockSets;
    final BatchStore files;

    // Each column enters itself here, and leaves when it is freed.
    final Set<IntColumn> ofInts = new LinkedHashSet<>();
    final Set<SetColumn> ofSets = new LinkedHashSet<>();

    Columns(ClockSets clockSets, MemoryAccount memory, BatchStore files) {
        this.clockSets = clockSets;
        this.memory = memory;
        this.files = files;
    }

    /** See {@link SetColumn#freeze}. */
    long freeze() {
        return ofSets.stream().mapToLong(SetColumn::freeze).sum();
    }

    /** Does the same, and also moves all columns but the smallest, which may keep so many bytes.  */
    boolean swapOut(long keptBytes) {
        boolean anySets = freeze() > 0;
        long bytesLeft = keptBytes;
        for (IntColumn column : ofInts.stream()
                .filter(any -> any.heldBytes() > 0)
                .sorted(Comparator.comparingLong(IntColumn::heldBytes))
                .toList()) {
            if (column.heldBytes() > bytesLeft) {
                column.swapOut();
            }
            bytesLeft -= column.heldBytes();
        }
        return anySets;
    }

    @Override
    public void update(IntUnaryOperator keep) {
        ofSets.forEach(column -> column.update(keep));
    }
}
