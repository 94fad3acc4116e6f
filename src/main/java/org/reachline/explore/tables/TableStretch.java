package org.reachline.explore.tables;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import org.reachline.states.symbolic.KeyTable;

/** Some neighbouring slots of one of a group's tables, which one thread can go through. The table keeps its keys meanwhile. */
public final class TableStretch {
    private static final int STRETCHES_PER_THREAD = 8;

    public final int group;
    public final KeyTable table;
    /** Whether it is the first of its group. */
    public final boolean isFirst;

    /** The slot that it has advanced to. */
    public int slot;

    private final int end;
    private int next;

    /** Makes one of some equal parts. */
    private TableStretch(int group, KeyTable table, boolean isFirst, int part, int parts) {
        this.group = group;
        this.table = table;
        this.isFirst = isFirst;
        next = table.startOfPart(part, parts);
        end = table.startOfPart(part + 1, parts);
    }

    /** Divides the tables of some groups between threads, the largest first. Groups share sets, so most tables stay whole. */
    public static List<TableStretch> of(MarkingStore store, IntPredicate wanted, int threads) {
        List<TableStretch> stretches = new ArrayList<>();
        for (int group = 0; group < ShardFunction.GROUPS; group++) {
            if (wanted.test(group)) {
                stretches.addAll(ofGroup(store, group, threads));
            }
        }
        stretches.removeIf(stretch -> store.sizeOf(stretch.group) == 0);
        if (threads > 1) {
            stretches.sort(Comparator.comparingInt(stretch -> -stretch.table.size()));
        }
        return stretches;
    }

    /** Divides one group's tables. For one thread, each stays whole. */
    public static List<TableStretch> ofGroup(MarkingStore store, int group, int threads) {
        List<TableStretch> stretches = new ArrayList<>();
        for (KeyTable table : store.tablesOf(group)) {
            int parts = 1 + (int) ((threads - 1L) * STRETCHES_PER_THREAD * table.size() / Math.max(1, store.size()));
            for (int part = 0; part < parts; part++) {
                stretches.add(new TableStretch(group, table, stretches.isEmpty(), part, parts));
            }
        }
        return stretches;
    }

    /** Moves on to a marking that has no pending states, and returns false if there is none. */
    public boolean advance() {
        while (!isDone()) {
            slot = next;
            next = table.after(slot);
            if (visited() > 0) {
                return true;
            }
        }
        return false;
    }

    public boolean isDone() {
        return next >= end;
    }

    public int visited() {
        return table.value(slot);
    }
}
