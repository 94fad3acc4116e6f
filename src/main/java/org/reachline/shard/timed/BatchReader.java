package org.reachline.shard.timed;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.IntSupplier;
import java.util.function.IntUnaryOperator;
import org.reachline.clocks.ClockSets;
import org.reachline.clocks.SetReader;
import org.reachline.store.NumberReader;
import org.reachline.symbolic.LabelledSets;
import org.reachline.symbolic.Layouts;

/** Reads the markings and sets that one {@link BatchWriter} wrote, in their order. */
final class BatchReader implements ClockSets.Roots {
    private final Layouts layouts;
    private final SetReader sets;
    private final int words;
    private final IntArrayList knownLayouts = new IntArrayList();
    private final IntSupplier readLayout = this::readLayout;
    private NumberReader in = new NumberReader(new byte[0]);

    BatchReader(LabelledSets store, int words) {
        this.words = words;
        layouts = store.layouts();
        sets = store.diagrams().newReader();
    }

    /** Turns to a batch whose beginning has been read. */
    void open(NumberReader batch) {
        in = batch;
    }

    void readMarking(int[] markings, int at) {
        for (int word = 0; word < words; word++) {
            markings[at + word] = in.readWord();
        }
    }

    int readSet() {
        return sets.readLabelled(in, readLayout);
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
