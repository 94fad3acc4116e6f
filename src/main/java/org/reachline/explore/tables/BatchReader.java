package org.reachline.explore.tables;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.IntSupplier;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.reachline.platform.store.NumberReader;
import org.reachline.states.clocks.ClockSets;
import org.reachline.states.clocks.SetReader;
import org.reachline.states.clocks.Sets;
import org.reachline.states.symbolic.ClockLayouts;
import org.reachline.states.symbolic.LabelledSets;
import org.reachline.states.symbolic.StateSets;

/** Reads the markings and sets that one {@link BatchWriter} wrote, in their order. */
public final class BatchReader implements ClockSets.Roots {
    /** So many new nodes stay in the processor's cache until they are interned. */
    private static final int WORK_AT_ONCE = 5_000;

    private final ClockSets diagrams;
    private final ClockLayouts layouts;
    private final SetReader sets;
    private final int words;
    private final IntArrayList knownLayouts = new IntArrayList();
    private final IntSupplier readLayout = this::readLayout;
    private int lastLabel;
    private boolean ofTable;
    private NumberReader in = new NumberReader(new byte[0]);

    BatchReader(LabelledSets store, int words) {
        this.words = words;
        layouts = store.layouts();
        diagrams = store.diagrams();
        sets = diagrams.newReader();
    }

    /** Turns to a batch whose beginning has been read. */
    void open(NumberReader batch, boolean isOfTable) {
        in = batch;
        ofTable = isOfTable;
    }

    public boolean hasMore() {
        return !in.atEnd();
    }

    /** Replaces some markings by the next few of the batch, with their pending sets and their visited sets, all interned. */
    public void readSome(StateSets into, int[] visited) {
        readSome(into, visited, null);
    }

    /** Does the same, and also gives their labels. */
    public void readSome(StateSets into, int[] visited, int @Nullable [] labels) {
        long before = diagrams.work();
        for (into.size = 0;
                into.size < into.capacity() && !in.atEnd() && diagrams.work() - before < WORK_AT_ONCE;
                into.size++) {
            for (int word = 0; word < words; word++) {
                into.markings[into.size * words + word] = in.readWord();
            }
            int change = ofTable ? 0 : in.readInt();
            lastLabel += change >>> 1 ^ -(change & 1);
            if (labels != null) {
                labels[into.size] = lastLabel;
            }
            visited[into.size] = sets.readLabelled(in, readLayout);
            into.sets[into.size] = ofTable ? Sets.EMPTY : sets.readLabelled(in, readLayout);
        }
        diagrams.internAll(visited, into.size);
        diagrams.internAll(into.sets, into.size);
        sets.internKnown();
    }

    @Override
    public void update(IntUnaryOperator keep) {
        sets.update(keep);
    }

    private int readLayout() {
        int number = in.readInt();
        if (number == 0) {
            knownLayouts.add(layouts.read(in).id);
        }
        return knownLayouts.getInt(number == 0 ? knownLayouts.size() - 1 : number - 1);
    }
}
