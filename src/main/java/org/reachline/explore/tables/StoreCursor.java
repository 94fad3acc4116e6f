package org.reachline.explore.tables;

import static org.reachline.states.clocks.Sets.EMPTY;

import com.google.common.collect.Lists;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.IntPredicate;
import org.reachline.states.clocks.Prefetch;
import org.reachline.states.symbolic.KeyTable;

/**
 * Goes through all the markings of a store, which gains and loses none meanwhile. It reads no set ahead, since a collection
 * between two markings moves the sets. One thread uses it at a time.
 */
public final class StoreCursor {
    private final MarkingStore store;
    private final List<RecordQueue> queuesLeft;
    private final IntPredicate wanted;
    private final Queue<KeyTable> tablesLeft = new ArrayDeque<>();
    private int group = -1;
    private int slot;
    private int index;

    // The present marking. Its words begin at `at`.
    public int[] markings = {};
    public int at;
    public int visited;
    public int pending;

    public StoreCursor(MarkingStore store) {
        this(store, _ -> true);
    }

    /** Leaves a group as soon as it is not wanted, but for its markings that have pending states. */
    public StoreCursor(MarkingStore store, IntPredicate wanted) {
        this(store, wanted, store.frontier.queues());
    }

    private StoreCursor(MarkingStore store, IntPredicate wanted, List<RecordQueue> queues) {
        this.wanted = wanted;
        this.store = store;
        queuesLeft = new ArrayList<>(queues);
    }

    /** Returns at most so many cursors, which have the markings with pending states between them. Each is at its first. */
    public static List<StoreCursor> overPending(MarkingStore store, int most) {
        List<RecordQueue> queues = store.frontier.queues();
        return Lists.partition(queues, Math.ceilDiv(queues.size(), most)).stream()
                .map(some -> new StoreCursor(store, _ -> false, some))
                .filter(StoreCursor::advance)
                .toList();
    }

    private boolean hasTable() {
        while (tablesLeft.isEmpty() && group + 1 < ShardFunction.GROUPS) {
            tablesLeft.addAll(store.tablesOf(++group));
        }
        return !tablesLeft.isEmpty();
    }

    /** Moves on, and returns false if there is no further marking. */
    public boolean advance() {
        for (; hasTable(); tablesLeft.remove(), slot = 0) {
            KeyTable table = tablesLeft.element();
            while (wanted.test(group) && (slot = table.nextFrom(slot)) < table.cells.length) {
                markings = table.cells;
                at = slot;
                slot = table.after(slot);
                if ((table.value(at) & MarkingStore.QUEUED) == 0) {
                    visited = table.value(at);
                    pending = EMPTY;
                    return true;
                }
            }
        }
        for (; !queuesLeft.isEmpty(); queuesLeft.removeFirst(), index = 0) {
            RecordQueue queue = queuesLeft.getFirst();
            if (index < queue.size()) {
                markings = queue.cells;
                if (index % Prefetch.AT_ONCE == 0) {
                    store.prefetchPending(queue, index);
                }
                at = queue.get(index++);
                visited = queue.first(at);
                pending = store.pending(queue, at);
                return true;
            }
        }
        return false;
    }
}
