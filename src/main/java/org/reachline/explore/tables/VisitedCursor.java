package org.reachline.explore.tables;

import static org.reachline.states.clocks.Sets.EMPTY;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.IntPredicate;
import org.reachline.states.symbolic.KeyTable;
import org.reachline.states.symbolic.StateSets;
import org.reachline.states.symbolic.marking.MarkingCodec;

/**
 * Goes through the visited sets of a store, while other markings are added to it. It shows each marking that was there at the start at
 * least once, provided that none of those gains or loses pending states meanwhile. One thread uses it at a time.
 */
public final class VisitedCursor {
    private final MarkingStore store;
    private final MarkingCodec codec;
    private final IntPredicate wantedGroups;
    private final boolean onlyChanged;
    private final Deque<RecordQueue> queues;

    // The tables of the present group, and the cells that each had when the cursor began on it.
    private List<KeyTable> tables = List.of();
    private List<int[]> cells = List.of();

    private int group = -1;
    private int table;
    private int slot;
    private int record;

    /** It may leave out the groups that are not wanted, and if {@code onlyChanged} the markings without {@link RecentChanges} since the last checkpoint. */
    public VisitedCursor(MarkingStore store, MarkingCodec codec, IntPredicate wantedGroups, boolean onlyChanged) {
        this.onlyChanged = onlyChanged;
        this.codec = codec;
        this.store = store;
        this.wantedGroups = wantedGroups;
        queues = new ArrayDeque<>(store.frontier.queues());
    }

    /** Replaces the sources by at most so many further markings with their visited sets. There are none once all were shown. */
    public void next(StateSets sources, int most) {
        sources.size = 0;
        if (!tables.isEmpty() && hasGrown()) {
            open();
        }
        while (sources.size < most && hasTable()) {
            KeyTable present = tables.get(table);
            slot = present.nextFrom(slot);
            if (slot == present.cells.length) {
                table++;
                slot = 0;
            } else {
                if ((present.value(slot) & MarkingStore.QUEUED) == 0 && mayHaveChanged(group, present.cells, slot)) {
                    sources.add(present.cells, slot, present.value(slot));
                }
                slot += present.cellsPerSlot();
            }
        }
        while (sources.size < most && !queues.isEmpty()) {
            RecordQueue queue = queues.element();
            if (record == queue.size()) {
                queues.remove();
                record = 0;
                continue;
            }
            int at = queue.get(record++);
            int own = ShardFunction.groupOf(queue.second(at));
            if (queue.first(at) != EMPTY && wantedGroups.test(own) && mayHaveChanged(own, queue.cells, at)) {
                sources.add(queue.cells, at, queue.first(at));
            }
        }
    }

    private boolean mayHaveChanged(int ofGroup, int[] markings, int at) {
        return !onlyChanged || store.changes.mayHaveChanged(ofGroup, codec.hash(markings, at));
    }

    private boolean hasTable() {
        while (table == tables.size() && group < ShardFunction.GROUPS) {
            group++;
            open();
        }
        return table < tables.size();
    }

    private void open() {
        tables = group < ShardFunction.GROUPS && wantedGroups.test(group) ? store.tablesOf(group) : List.of();
        cells = tables.stream().map(one -> one.cells).toList();
        table = 0;
        slot = 0;
    }

    /** Keys move only when a table gets new cells or is split. Arrays are equal only if they are the same. */
    private boolean hasGrown() {
        return !cells.equals(
                store.tablesOf(group).stream().map(one -> one.cells).toList());
    }
}
