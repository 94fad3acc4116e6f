package org.reachline.explore.tables;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.function.IntUnaryOperator;
import org.reachline.platform.store.NumberReader;
import org.reachline.states.clocks.ClockSets;
import org.reachline.states.symbolic.LabelledSets;

/** The reader of each sender's batches. One thread uses it at a time. */
public final class BatchReaders implements ClockSets.Roots {
    private final LabelledSets sets;
    private final int words;
    private final Int2ObjectOpenHashMap<BatchReader> bySender = new Int2ObjectOpenHashMap<>();

    public BatchReaders(LabelledSets sets, int words) {
        this.sets = sets;
        this.words = words;
    }

    /** Returns the reader for a batch, turned to it. */
    public BatchReader open(byte[] batch) {
        NumberReader in = new NumberReader(batch);
        int sender = in.readInt() - 1;
        int kind = in.readInt();
        BatchReader reader =
                kind != BatchWriter.LATER ? new BatchReader(sets, words) : requireNonNull(bySender.get(sender));
        if (sender != BatchWriter.ALONE) {
            bySender.put(sender, reader);
        }
        reader.open(in, kind);
        return reader;
    }

    public void clear() {
        bySender.clear();
    }

    @Override
    public void update(IntUnaryOperator keep) {
        bySender.values().forEach(reader -> reader.update(keep));
    }
}
