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

    private final ClockSets clockSets;
    private final ClockLayouts layouts;
    private final SetReader sets;
    private final int words;
    private final IntArrayList knownLayouts = new IntArrayList();
    private final IntSupplier readLayout = this::readLayout;
    private int lastLabel;
    private int kind;

    /** The length of a run whose count has been read, and which has had no room yet. */
    private int nextRun;

    private NumberReader in = new NumberReader(new byte[0]);

    BatchReader(LabelledSets store, int words) {
        this.words = words;
        layouts = store.layouts();
        clockSets = store.store();
        sets = clockSets.newReader();
    }

    /** Turns to a batch whose beginning has been read. */
    void open(NumberReader batch, int itsKind) {
        in = batch;
        kind = itsKind;
    }

    public boolean hasMore() {
        return !in.atEnd();
    }

    /** Replaces some markings by the next few of the batch, with their pending sets and their visited sets. Those are interned, unless the batch is of runs. */
    public void readSome(StateSets into, int[] visited) {
        readSome(into, visited, null);
    }

    /** Does the same, and also gives their labels. */
    public void readSome(StateSets into, int[] visited, int @Nullable [] labels) {
        long mostWork = clockSets.work() + WORK_AT_ONCE;
        into.size = 0;
        while (!in.atEnd() && clockSets.work() < mostWork) {
            nextRun = nextRun > 0 ? nextRun : kind == BatchWriter.OF_RUNS ? in.readInt() : 1;
            if (into.size + nextRun > into.capacity()) {
                break;
            }
            for (; nextRun > 0; nextRun--) {
                readOne(into, visited, labels);
            }
        }
        if (kind == BatchWriter.OF_RUNS) {
            sets.forget();
        } else {
            clockSets.internAll(visited, into.size);
            clockSets.internAll(into.sets, into.size);
            sets.internKnown();
        }
    }

    private void readOne(StateSets into, int[] visited, int @Nullable [] labels) {
        boolean ofTable = kind == BatchWriter.OF_TABLE;
        for (int word = 0; word < words; word++) {
            into.markings[into.size * words + word] = in.readWord();
        }
        int change = ofTable ? 0 : in.readInt();
        lastLabel += change >>> 1 ^ -(change & 1);
        if (labels != null) {
            labels[into.size] = lastLabel;
        }
        visited[into.size] = sets.readLabelled(in, readLayout);
        into.sets[into.size++] = ofTable ? Sets.EMPTY : sets.readLabelled(in, readLayout);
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
