package org.reachline.compose.diagram;

import com.github.luben.zstd.Zstd;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.reachline.platform.store.NumberWriter;

/** Makes {@link PackedSets} in one walk over their nodes. It makes no nodes, so it may be used in the middle of another operation. */
public final class DiagramPacker {
    /** A node takes this while the walk lasts: a slot in a table that is three eighths full at worst, and its width. */
    private static final int BYTES_PER_NODE = 24;

    /** An edge takes this: about three bytes, in arrays that are half full at worst. */
    private static final int BYTES_PER_EDGE = 6;

    private static final int COMPRESSION_LEVEL = 1;
    private static final int NO_NUMBER = 0;

    private final Forest forest;
    private final LevelWriter[] levels;

    /** For each node that is written, its number on its level. */
    private final Int2IntOpenHashMap numbers = new Int2IntOpenHashMap();

    private long bytesLeft;

    /** Writes what a value of some level stands for, since another forest may number its values differently. */
    public interface Meanings {
        void write(int level, int value, NumberWriter out);
    }

    private DiagramPacker(Forest forest, int height, long mostBytes) {
        this.forest = forest;
        bytesLeft = mostBytes;
        levels = new LevelWriter[height];
        Arrays.setAll(levels, _ -> new LevelWriter());
        numbers.put(Forest.UNIT, 1);
    }

    /** Returns nothing if the walk would take more than {@code mostBytes} of memory. {@code height} is the length of the vectors. */
    public static Optional<PackedSets> pack(Forest forest, int[] sets, int height, Meanings meanings, long mostBytes) {
        DiagramPacker packer = new DiagramPacker(forest, height, mostBytes);
        int[] roots = Arrays.stream(sets)
                .map(set -> set == Forest.EMPTY ? NO_NUMBER : packer.numberOf(set, 0))
                .toArray();
        if (packer.bytesLeft < 0) {
            return Optional.empty();
        }
        List<PackedSets.Level> packed = new ArrayList<>();
        for (int level = 0; level < height; level++) {
            packed.add(packer.levels[level].finish(level, meanings));
            packer.levels[level] = new LevelWriter();
        }
        return Optional.of(new PackedSets(roots, packed));
    }

    private int numberOf(int node, int level) {
        int number = numbers.get(node);
        return number != NO_NUMBER || bytesLeft < 0 ? number : write(node, level);
    }

    /** A level has one open node at a time, so its edges stay together while the levels below are written. */
    private int write(int node, int level) {
        long[] page = forest.nodes.page(node);
        int first = Nodes.first(node);
        int end = Nodes.end(page, node);
        forest.meter.upkeep(end - first);
        bytesLeft -= BYTES_PER_NODE + (long) BYTES_PER_EDGE * (end - first);
        LevelWriter writer = levels[level];
        writer.widths.write(end - first);
        for (int at = first; at < end; at++) {
            writer.addEdge(Edges.value(page[at]), numberOf(Edges.child(page[at]), level + 1));
        }
        numbers.put(node, ++writer.nodes);
        return writer.nodes;
    }

    private static final class LevelWriter {
        final NumberWriter widths = new NumberWriter();
        final NumberWriter values = new NumberWriter();
        final NumberWriter children = new NumberWriter();
        final BitSet occurring = new BitSet();
        int nodes;
        int newestChild;

        /** A child is written as its distance below the next unused number, which is mostly small. */
        void addEdge(int value, int child) {
            occurring.set(value);
            values.write(value);
            children.write(newestChild + 1 - child);
            newestChild = Math.max(newestChild, child);
        }

        PackedSets.Level finish(int level, Meanings meanings) {
            NumberWriter out = new NumberWriter().writeList(occurring.stream().toArray());
            occurring.stream().forEach(value -> meanings.write(level, value, out));
            out.writeBytes(widths.toBytes()).writeBytes(values.toBytes()).writeBytes(children.toBytes());
            return new PackedSets.Level(nodes, out.length(), Zstd.compress(out.toBytes(), COMPRESSION_LEVEL));
        }
    }
}
