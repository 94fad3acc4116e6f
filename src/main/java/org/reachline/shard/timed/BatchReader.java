package org.reachline.shard.timed;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import org.reachline.clocks.SetReader;
import org.reachline.store.NumberReader;
import org.reachline.symbolic.Layout;
import org.reachline.symbolic.SetGraph;

/** Reads what a {@link BatchWriter} wrote. */
final class BatchReader {
    private BatchReader() {}

    /** Receives one marking of a batch. Either set may be empty. */
    @FunctionalInterface
    interface Visitor {
        void accept(IntArrayList key, Layout layout, int visited, int pending);
    }

    static void read(byte[] batch, SetGraph graph, Visitor visitor) {
        NumberReader in = new NumberReader(batch);
        SetReader sets = graph.sets().reader(in);
        KeyCodec keys = new KeyCodec();
        List<Layout> layouts = new ArrayList<>();
        while (!in.atEnd()) {
            IntArrayList key = keys.read(in);
            int number = in.readInt();
            if (number == 0) {
                layouts.add(graph.layouts().read(in));
                number = layouts.size();
            }
            int visited = sets.read();
            visitor.accept(key, layouts.get(number - 1), visited, sets.read());
        }
    }
}
