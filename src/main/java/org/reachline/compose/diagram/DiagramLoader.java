package org.reachline.compose.diagram;

import com.github.luben.zstd.Zstd;
import java.util.Arrays;
import org.reachline.platform.store.NumberReader;

/** Copies {@link PackedSets} into a forest, with one level unpacked at a time. */
public final class DiagramLoader {
    /** Reads what {@link DiagramPacker.Meanings} wrote, and returns the forest's value for it. */
    public interface Meanings {
        int read(int level, NumberReader in);
    }

    private DiagramLoader() {}

    /** Returns the sets, in the order in which they were packed. It does not tidy the forest. */
    public static int[] load(Forest forest, PackedSets packed, Meanings meanings) {
        int[] nodes = {Forest.EMPTY, Forest.UNIT};
        for (int level = packed.levels().size() - 1; level >= 0; level--) {
            PackedSets.Level own = packed.levels().get(level);
            long bytes = 2L * own.plainLength() + (long) Integer.BYTES * (nodes.length + own.nodes());
            forest.meter.allocate(bytes);
            NumberReader in = new NumberReader(Zstd.decompress(own.compressed(), own.plainLength()));
            int[] values = readValues(level, in, meanings);
            nodes = readNodes(forest, own.nodes(), in, values, nodes);
            forest.meter.free(bytes);
        }
        int[] top = nodes;
        return Arrays.stream(packed.roots()).map(root -> top[root]).toArray();
    }

    /** Returns the forest's value for each stored one. */
    private static int[] readValues(int level, NumberReader in, Meanings meanings) {
        int[] occurring = in.readInts();
        int[] values = new int[Arrays.stream(occurring).max().orElse(0) + 1];
        for (int stored : occurring) {
            values[stored] = meanings.read(level, in);
        }
        return values;
    }

    /** Returns the forest's node for each number, given those of the level below. */
    private static int[] readNodes(Forest forest, int count, NumberReader in, int[] values, int[] below) {
        NumberReader widths = new NumberReader(in.readBytes());
        NumberReader storedValues = new NumberReader(in.readBytes());
        NumberReader children = new NumberReader(in.readBytes());
        int[] nodes = new int[count + 1];
        int newestChild = 0;
        for (int node = 1; node <= count; node++) {
            NodeBuilder builder = forest.open();
            for (int left = widths.readInt(); left > 0; left--) {
                int child = newestChild + 1 - children.readInt();
                newestChild = Math.max(newestChild, child);
                builder.add(values[storedValues.readInt()], below[child]);
            }
            nodes[node] = forest.finish(builder);
        }
        return nodes;
    }
}
