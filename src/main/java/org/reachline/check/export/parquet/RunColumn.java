package org.reachline.check.export.parquet;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.LongFunction;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.bytes.BytesUtils;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.page.DictionaryPage;
import org.apache.parquet.column.page.PageWriteStore;
import org.apache.parquet.column.page.PageWriter;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.column.values.plain.PlainValuesWriter;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.PrimitiveType;
import org.jspecify.annotations.Nullable;

/**
 * A row group's values of a column that has few different ones, in runs. They are written as a dictionary and runs of its indexes. So a
 * column costs nothing while its value stays, where the library's writers take each row by itself. One thread uses it.
 */
final class RunColumn {
    private static final int RECENT_VALUES = 64;

    private final ColumnDescriptor column;
    private final @Nullable LongFunction<String> texts;
    private final Long2IntOpenHashMap indexes = new Long2IntOpenHashMap();
    private final LongArrayList dictionary = new LongArrayList();

    /** The length and the index of each run that has ended. */
    private int[] runs = new int[2];

    /** The index of the last value that had the same low bits. It spares most look-ups. */
    private final int[] recentIndexes = new int[RECENT_VALUES];

    private int runsEnd;
    private long value;
    private int firstRow;

    /** Makes a column of numbers, or of the {@code texts} that they stand for. Its value is 0 until it is set. */
    RunColumn(ColumnDescriptor column, @Nullable LongFunction<String> texts) {
        this.column = column;
        this.texts = texts;
        indexes.defaultReturnValue(-1);
    }

    /** Gives it a value from a row on, and returns 1 if that begins a run, or else 0. Rows count from the group's first. */
    int set(int row, long next) {
        if (next == value) {
            return 0;
        }
        endRun(row);
        value = next;
        return 1;
    }

    /** Gives some rows the first values of an array, and returns how many runs that begins. */
    int setAll(int row, long[] values, int count) {
        int begun = 0;
        for (int index = 0; index < count; index++) {
            begun += set(row + index, values[index]);
        }
        return begun;
    }

    /** Writes the group, which has so many rows. The next begins with the present value. */
    @SuppressWarnings("deprecation") // Pages of the first version must name an encoding for the levels that they lack.
    void write(int rows, PageWriteStore store) throws IOException {
        endRun(rows);
        firstRow = 0;
        Statistics<?> statistics = Statistics.createStats(column.getPrimitiveType());
        PageWriter pages = store.getPageWriter(column);
        try (PlainValuesWriter plain =
                new PlainValuesWriter(Long.BYTES * dictionary.size(), 1 << 20, ParquetFile.BUFFERS)) {
            dictionary.forEach(entry -> writeEntry(entry, plain, statistics));
            pages.writeDictionaryPage(new DictionaryPage(plain.getBytes(), dictionary.size(), Encoding.PLAIN));
        }
        pages.writePage(
                encodeRuns(rows),
                rows,
                rows,
                statistics,
                Encoding.BIT_PACKED,
                Encoding.BIT_PACKED,
                Encoding.RLE_DICTIONARY);
        runsEnd = 0;
        dictionary.clear();
        indexes.clear();
    }

    private void endRun(int row) {
        if (row > firstRow) {
            int index = recentIndexes[(int) value & (RECENT_VALUES - 1)];
            if (index >= dictionary.size() || dictionary.elements()[index] != value) {
                index = lookUpValue();
            }
            if (runsEnd == runs.length) {
                runs = Arrays.copyOf(runs, 2 * runsEnd);
            }
            runs[runsEnd++] = row - firstRow;
            runs[runsEnd++] = index;
            firstRow = row;
        }
    }

    private int lookUpValue() {
        int index = indexes.putIfAbsent(value, dictionary.size());
        if (index < 0) {
            index = dictionary.size();
            dictionary.add(value);
        }
        recentIndexes[(int) value & (RECENT_VALUES - 1)] = index;
        return index;
    }

    private void writeEntry(long entry, PlainValuesWriter plain, Statistics<?> statistics) {
        if (texts != null) {
            Binary text = Binary.fromString(texts.apply(entry));
            plain.writeBytes(text);
            statistics.updateStats(text);
        } else if (column.getPrimitiveType().getPrimitiveTypeName() == PrimitiveType.PrimitiveTypeName.INT32) {
            plain.writeInteger((int) entry);
            statistics.updateStats((int) entry);
        } else {
            plain.writeLong(entry);
            statistics.updateStats(entry);
        }
    }

    /** The width of the indexes comes first. Each run is twice its length in seven bits a byte, and its index in whole bytes. */
    private BytesInput encodeRuns(int rows) {
        int bits = Math.max(1, BytesUtils.getWidthFromMaxInt(dictionary.size() - 1));
        // A length takes a further byte at most for each 64 rows.
        byte[] bytes = new byte[1 + runsEnd / 2 * (1 + Math.ceilDiv(bits, Byte.SIZE)) + rows / 64];
        int length = 0;
        bytes[length++] = (byte) bits;
        for (int run = 0; run < runsEnd; run += 2) {
            int header = runs[run] << 1;
            for (; header > Byte.MAX_VALUE; header >>>= 7) {
                bytes[length++] = (byte) (header | 0x80);
            }
            bytes[length++] = (byte) header;
            for (int shift = 0; shift < bits; shift += Byte.SIZE) {
                bytes[length++] = (byte) (runs[run + 1] >>> shift);
            }
        }
        return BytesInput.from(bytes, 0, length);
    }
}
