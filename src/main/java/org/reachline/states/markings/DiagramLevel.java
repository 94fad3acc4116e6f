package org.reachline.states.markings;

import com.github.luben.zstd.Zstd;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.reachline.platform.store.NumberReader;

/**
 * One level of a {@link MarkingDiagram}, unpacked. Its arrays must not be changed.
 *
 * @param starts for each node its first edge, and last the number of edges
 * @param values for each edge, like the children and the weights
 * @param table for each value in turn, what it gives to each place
 */
public record DiagramLevel(
        int[] starts, int[] values, int[] children, long[] weights, int[] places, int valueCount, long[] table) {
    /** The nodes of a level are numbered from this on. On the top level it is the root, unless the diagram is empty. */
    public static final int FIRST_NODE = 1;

    private static final int BYTES_PER_EDGE = 2 * Integer.BYTES + Long.BYTES;

    /**
     * Returns the levels from the top down. {@code renumbered} gives each of the diagram's places its index in them.
     * {@code memory} hears of the bytes that it is about to take, and may throw; or, as a negative number, of those that it has let go.
     */
    public static DiagramLevel[] read(MarkingDiagram diagram, int[] renumbered, LongConsumer memory) {
        memory.accept(diagram.plainLength());
        NumberReader in = new NumberReader(Zstd.decompress(diagram.compressed(), diagram.plainLength()));
        DiagramLevel[] levels = new DiagramLevel[in.readInt()];
        Arrays.setAll(levels, _ -> read(in, renumbered, memory));
        memory.accept(-diagram.plainLength());
        return levels;
    }

    private static DiagramLevel read(NumberReader in, int[] renumbered, LongConsumer memory) {
        int nodes = in.readInt();
        int edges = in.readInt();
        memory.accept((long) Integer.BYTES * nodes + (long) BYTES_PER_EDGE * edges);
        int[] starts = new int[nodes + 1];
        int[] values = new int[edges];
        int[] children = new int[values.length];
        long[] weights = new long[values.length];
        for (int node = 1; node < starts.length; node++) {
            starts[node] = starts[node - 1] + in.readInt();
        }
        Arrays.setAll(values, _ -> in.readInt());
        for (int edge = 0, newest = 0; edge < children.length; edge++) {
            int distance = in.readInt();
            children[edge] = newest + 1 - (distance >>> 1 ^ -(distance & 1));
            newest = Math.max(newest, children[edge]);
        }
        Arrays.setAll(weights, _ -> in.readLong());
        int[] places = new int[in.readInt()];
        Arrays.setAll(places, _ -> renumbered[in.readInt()]);
        int valueCount = in.readInt();
        memory.accept((long) Long.BYTES * valueCount * places.length);
        long[] table = new long[valueCount * places.length];
        Arrays.setAll(table, _ -> in.readLong());
        return new DiagramLevel(starts, values, children, weights, places, valueCount, table);
    }

    /** Returns the number after that of its last node. */
    public int nodes() {
        return starts.length - 1;
    }

    /** Returns what a value gives to the place with an index in {@link #places}. */
    public long tokens(int value, int local) {
        return table[value * places.length + local];
    }

    int edgeTo(int child) {
        int edge = 0;
        while (children[edge] != child) {
            edge++;
        }
        return edge;
    }

    int nodeOf(int edge) {
        int node = FIRST_NODE;
        while (starts[node + 1] <= edge) {
            node++;
        }
        return node;
    }
}
