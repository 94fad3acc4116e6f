package org.reachline.explore.tables;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import org.reachline.states.symbolic.KeyTable;

/** Some neighbouring slots of a group's table, which one thread can go through. The table keeps its keys meanwhile. */
public final class TableStretch {
    private static final int STRETCHES_PER_THREAD = 8;

    public final int group;
    public final KeyTable table;
    public final boolean isFirst;

    /** The slot that it has advanced to. */
    public int slot;

    private final int end;
    private int next;

    /** Makes one of some equal parts. */
    public TableStretch(int group, KeyTable table, int part, int parts) {
        this.group = group;
        this.table = table;
        isFirst = part == 0;
        next = table.startOfPart(part, parts);
        end = table.startOfPart(part + 1, parts);
    }

    /** Divides the tables of some groups between threads, the largest first. Groups share sets, so most tables stay whole. */
    public static List<TableStretch> of(MarkingStore store, IntPredicate wanted, int threads) {
        List<TableStretch> stretches = new ArrayList<>();
        for (int group = 0; group < ShardFunction.GROUPS; group++) {
            KeyTable table = store.table(group);
            if (table != null && table.size() > 0 && wanted.test(group)) {
                int parts = 1 + (int) ((threads - 1L) * STRETCHES_PER_THREAD * table.size() / store.size());
                for (int part = 0; part < parts; part++) {
                    stretches.add(new TableStretch(group, table, part, parts));
                }
            }
        }
        if (threads > 1) {
            stretches.sort(Comparator.comparingInt(stretch -> -stretch.table.size()));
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
