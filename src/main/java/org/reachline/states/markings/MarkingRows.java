package org.reachline.states.markings;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.reachline.platform.memory.MemoryAccount;

/**
 * Packed markings of one configuration, in any order, on their way into a diagram. They are sorted, so that each node's
 * edges come together, and are never unpacked. One thread uses it at a time.
 */
final class MarkingRows {
    /** Neighbouring fields share a level up to this width. Finer levels cost more time for each marking. */
    private static final int LEVEL_BITS = 10;

    private static final int DIGIT_BITS = 11;
    private static final int DIGITS = 1 << DIGIT_BITS;
    /** A radix sort moves every column for every digit, so its time grows with the square of their number. */
    private static final int MOST_RADIX_COLUMNS = 8;

    private static final int FIRST_CAPACITY = 16;
    private static final int EDGES_PER_CHARGE = 1 << 12;

    private final PackedField[] levels;
    private final long[] usedBits;
    private final MemoryAccount memory;

    /** One for each word of the markings, and then one for the weights unless all are 1. */
    private final long[][] columns;

    /** For each level, the node that was closed last. */
    private final int[] latestNodes;

    private int size;

    // Of the row that was written last: where the next parts from it, and the first level whose node no other row
    // passes.
    private int lastParting;
    private int lastAlone = Integer.MAX_VALUE;

    MarkingRows(List<PackedField> fields, int words, boolean weighted, MemoryAccount memory) {
        this.memory = memory;
        levels = levelsOf(fields);
        latestNodes = new int[levels.length];
        usedBits = new long[words];
        fields.stream()
                .filter(field -> field.width() > 0)
                .forEach(field -> usedBits[field.bit() / Long.SIZE] |= (long) maskOf(field) << field.bit());
        columns = new long[weighted ? words + 1 : words][0];
    }

    void add(long[] marking, long weight) {
        if (size == columns[0].length) {
            reserve(Math.max(FIRST_CAPACITY, 2L * size));
        }
        for (int word = 0; word < usedBits.length; word++) {
            columns[word][size] = marking[word] & usedBits[word];
        }
        if (columns.length > usedBits.length) {
            columns[usedBits.length][size] = weight;
        }
        size++;
    }

    void reserve(long rows) {
        for (int column = 0; column < columns.length; column++) {
            columns[column] = memory.resize(columns[column], rows);
        }
    }

    /** Makes the diagram, and gives back the rows' memory. */
    MarkingDiagram finish(int configuration, MarkingDiagram.Kind kind) {
        if (columns.length <= MOST_RADIX_COLUMNS) {
            sort();
        } else {
            it.unimi.dsi.fastutil.Arrays.quickSort(0, size, this::compare, this::swap);
        }
        DiagramWriter writer =
                new DiagramWriter(Arrays.stream(levels).map(PackedField::group).toList());
        try (MemoryAccount nodes = memory.newAccount()) {
            for (int row = 0; row < size; row++) {
                write(row, writer);
                if (writer.edges() * DiagramWriter.BYTES_PER_EDGE > nodes.heldBytes()) {
                    nodes.take((long) EDGES_PER_CHARGE * DiagramWriter.BYTES_PER_EDGE);
                }
            }
            if (size > 0) {
                writer.closeNode(0);
            }
            reserve(0);
            return writer.finish(configuration, kind);
        }
    }

    /** A radix sort from the lowest digit up. Those of the libraries take three times as long, and read unused bits. */
    private void sort() {
        long[] spare = memory.newLongs(columns[0].length);
        for (int word = usedBits.length - 1; word >= 0; word--) {
            for (long left = usedBits[word]; left != 0; ) {
                int shift = Long.numberOfTrailingZeros(left);
                left &= ~((long) (DIGITS - 1) << shift);
                long[] keys = columns[word];
                int[] starts = startsOfDigits(keys, shift);
                for (int turn = 1; turn <= columns.length; turn++) {
                    // The keys move last.
                    int column = (word + turn) % columns.length;
                    long[] unsorted = columns[column];
                    distribute(keys, shift, starts.clone(), unsorted, spare);
                    columns[column] = spare;
                    spare = unsorted;
                }
            }
        }
        memory.free(spare);
    }

    private int compare(int row, int other) {
        int word = 0;
        while (word < usedBits.length - 1 && columns[word][row] == columns[word][other]) {
            word++;
        }
        return Long.compareUnsigned(columns[word][row], columns[word][other]);
    }

    private void swap(int row, int other) {
        for (long[] column : columns) {
            LongArrays.swap(column, row, other);
        }
    }

    private int[] startsOfDigits(long[] keys, int shift) {
        int[] starts = new int[DIGITS + 1];
        for (int row = 0; row < size; row++) {
            starts[((int) (keys[row] >>> shift) & DIGITS - 1) + 1]++;
        }
        for (int digit = 0; digit < DIGITS; digit++) {
            starts[digit + 1] += starts[digit];
        }
        return starts;
    }

    private void distribute(long[] keys, int shift, int[] next, long[] from, long[] to) {
        for (int row = 0; row < size; row++) {
            to[next[(int) (keys[row] >>> shift) & DIGITS - 1]++] = from[row];
        }
    }

    /** Adds a row's edges from the bottom up, and closes the nodes below the top that the next row does not pass. */
    private void write(int row, DiagramWriter writer) {
        int parting = row + 1 == size ? 0 : partingLevel(row);
        int alone = Math.max(lastParting, parting) + 1;
        int level = levels.length - 1;
        int child = DiagramWriter.END;
        // Wide markings mostly end like the one before. Where both are alone, that end has the same nodes.
        while (level >= Math.max(alone, lastAlone) && valueAt(level, row) == valueAt(level, row - 1)) {
            child = latestNodes[level--];
        }
        long weight = columns.length > usedBits.length ? columns[usedBits.length][row] : 1;
        writer.addEdge(level, valueAt(level, row), child, weight);
        for (; level > parting; level--) {
            long common = writer.takeCommonWeight(level);
            latestNodes[level] = writer.closeNode(level);
            writer.addEdge(level - 1, valueAt(level - 1, row), latestNodes[level], common);
        }
        lastParting = parting;
        lastAlone = alone;
    }

    private int partingLevel(int row) {
        int level = 0;
        while (level < levels.length - 1 && valueAt(level, row) == valueAt(level, row + 1)) {
            level++;
        }
        return level;
    }

    private int valueAt(int level, int row) {
        PackedField field = levels[level];
        return (int) (columns[field.bit() / Long.SIZE][row] >>> field.bit()) & maskOf(field);
    }

    /** Orders the levels as the rows are sorted. They are joined from the low bits up, so that the last is a wide one. */
    private static PackedField[] levelsOf(List<PackedField> fields) {
        List<PackedField> levels = new ArrayList<>();
        List<PackedField> joined = new ArrayList<>();
        int low = 0;
        int end = 0;
        for (PackedField field : fields.stream()
                .filter(field -> field.width() > 0)
                .sorted(Comparator.comparingInt(PackedField::bit))
                .toList()) {
            if (field.bit() >= end) {
                if (end == low) {
                    low = field.bit();
                } else if (field.bit() / Long.SIZE != low / Long.SIZE
                        || field.bit() + field.width() - low > LEVEL_BITS) {
                    levels.add(join(joined, low, end));
                    joined = new ArrayList<>();
                    low = field.bit();
                }
                end = field.bit() + field.width();
            }
            joined.add(field);
        }
        levels.add(join(joined, low, end));
        levels.sort(Comparator.<PackedField>comparingInt(field -> field.bit() / Long.SIZE)
                .thenComparingInt(field -> -field.bit()));
        List<PackedField> constant =
                fields.stream().filter(field -> field.width() == 0).toList();
        if (!constant.isEmpty()) {
            // A level's tokens are written for each of its values, so idle places must not share that of a counter.
            levels.addFirst(join(constant, 0, 0));
        }
        return levels.toArray(PackedField[]::new);
    }

    private static PackedField join(List<PackedField> fields, int low, int end) {
        int[] places = fields.stream()
                .flatMapToInt(field -> Arrays.stream(field.group().places()))
                .sorted()
                .distinct()
                .toArray();
        return new PackedField(low, end - low, new PlaceGroup(places, value -> {
            long[] sums = new long[places.length];
            for (PackedField field : fields) {
                long[] tokens = field.group().tokens().apply((value >>> (field.bit() - low)) & maskOf(field));
                for (int local = 0; local < tokens.length; local++) {
                    if (tokens[local] != 0) {
                        sums[Arrays.binarySearch(places, field.group().places()[local])] += tokens[local];
                    }
                }
            }
            return sums;
        }));
    }

    private static int maskOf(PackedField field) {
        return (int) ((1L << field.width()) - 1);
    }
}
