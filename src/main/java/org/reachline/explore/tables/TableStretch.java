package org.reachline.explore.tables;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import org.reachline.states.clocks.ClockSets;
import org.reachline.states.symbolic.KeyTable;

/** The same part of each of a group's tables, which one thread can go through. The tables keep their keys meanwhile. */
public final class TableStretch {
    private static final int STRETCHES_PER_THREAD = 8;
    private static final int SLOTS_AT_ONCE = 64;

    public final int group;
    public final List<KeyTable> tables;
    public final boolean isFirst;

    /** How many markings the whole group has. */
    public final long groupSize;

    // The table and the slot that it has advanced to.
    public KeyTable table;
    public int slot;

    private final int part;
    private final int parts;
    private int nextTable;
    private int end;
    private int next;

    // The slots just before the next one that hold such markings, and how many of them it has passed.
    private final int[] slots = new int[SLOTS_AT_ONCE];
    private final int[] sets = new int[SLOTS_AT_ONCE];
    private int listed;
    private int position;

    /** Makes one of some equal parts of a group that has a table. */
    public TableStretch(MarkingStore store, int group, int part, int parts) {
        this.group = group;
        this.part = part;
        this.parts = parts;
        tables = store.tablesOf(group);
        groupSize = store.sizeOf(group);
        isFirst = part == 0;
        table = tables.getFirst();
    }

    /** Divides the tables of some groups between threads, the largest first. Groups share sets, so most stay whole. */
    public static List<TableStretch> of(MarkingStore store, IntPredicate wanted, int threads) {
        List<TableStretch> stretches = new ArrayList<>();
        for (int group = 0; group < ShardFunction.GROUPS; group++) {
            long size = store.sizeOf(group);
            if (size > 0 && wanted.test(group)) {
                int parts = 1 + (int) ((threads - 1L) * STRETCHES_PER_THREAD * size / store.size());
                for (int part = 0; part < parts; part++) {
                    stretches.add(new TableStretch(store, group, part, parts));
                }
            }
        }
        if (threads > 1) {
            stretches.sort(Comparator.comparingLong(stretch -> -stretch.groupSize));
        }
        return stretches;
    }

    /** Moves on to a marking that has no pending states, and returns false if there is none. */
    public boolean advance(ClockSets clockSets) {
        while (position == listed) {
            if (isDone()) {
                return false;
            }
            listMore(clockSets);
        }
        slot = slots[position++];
        return true;
    }

    /** It also fetches their sets, which the caller is about to read. */
    private void listMore(ClockSets clockSets) {
        if (next >= end) {
            table = tables.get(nextTable++);
            next = table.startOfPart(part, parts);
            end = table.startOfPart(part + 1, parts);
        }
        int limit = (int) Math.min(end, next + (long) SLOTS_AT_ONCE * table.cellsPerSlot());
        listed = table.listPositive(next, limit, slots, sets);
        position = 0;
        next = limit;
        clockSets.prefetch(sets, listed);
    }

    public boolean isDone() {
        return position == listed && next >= end && nextTable == tables.size();
    }

    public int visited() {
        return table.value(slot);
    }
}
