package org.reachline.shard.timed;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.reachline.clocks.SetWriter;
import org.reachline.store.NumberWriter;
import org.reachline.symbolic.Layout;
import org.reachline.symbolic.Layouts;
import org.reachline.symbolic.MarkingStore;
import org.reachline.symbolic.SetGraph;

/**
 * Writes one batch, for a {@link BatchReader}. For each marking it has the key, the layout, the visited set and the
 * pending set. A layout is spelled out once, and so is each node of the sets.
 */
final class BatchWriter {
    private final int fullBytes;
    private final MarkingStore markings;
    private final NumberWriter out = new NumberWriter();
    private final SetWriter sets;
    private final KeyCodec keys = new KeyCodec();
    private final Int2IntOpenHashMap layoutNumbers = new Int2IntOpenHashMap();
    private final IntArrayList key = new IntArrayList();

    BatchWriter(SetGraph graph, MarkingStore markings, int fullBytes) {
        this.fullBytes = fullBytes;
        this.markings = markings;
        sets = graph.sets().writer(out);
    }

    void add(int marking) {
        markings.readKey(marking, key);
        keys.write(key, out);
        Layout layout = markings.layout(marking);
        int number = layoutNumbers.get(layout.id);
        out.write(number);
        if (number == 0) {
            layoutNumbers.put(layout.id, layoutNumbers.size() + 1);
            Layouts.write(layout, out);
        }
        sets.write(markings.visited(marking));
        sets.write(markings.pending(marking));
    }

    boolean full() {
        return out.length() >= fullBytes;
    }

    byte[] finish() {
        sets.close();
        return out.toBytes();
    }
}
