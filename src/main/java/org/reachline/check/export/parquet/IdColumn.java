package org.reachline.check.export.parquet;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.page.PageWriteStore;
import org.apache.parquet.column.statistics.Statistics;
import org.reachline.platform.store.NumberWriter;

/**
 * A row group's values of a column of ids. They are written as their differences, which are small. It spells Parquet's {@code DELTA_BINARY_PACKED}
 * itself, since the library's writer took a fifth of an export. One thread uses it.
 */
final class IdColumn {
    private static final int BLOCK_VALUES = 128;
    private static final int MINIBLOCKS = 4;
    private static final int MINIBLOCK_VALUES = BLOCK_VALUES / MINIBLOCKS;

    /** With the least difference, the widths, and a word that may be written past the end. */
    private static final int MOST_BLOCK_BYTES = Long.BYTES * (BLOCK_VALUES + 3);

    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final ColumnDescriptor column;

    /** The last id before the open block, and then those of that block. */
    private final long[] ids = new long[1 + BLOCK_VALUES];

    private final long[] differences = new long[BLOCK_VALUES];
    private byte[] bytes = new byte[MOST_BLOCK_BYTES];
    private int length;
    private int count;
    private long first;
    private long least = Long.MAX_VALUE;
    private long greatest;

    IdColumn(ColumnDescriptor column) {
        this.column = column;
    }

    void add(long id) {
        ids[count++] = id;
        if (count == ids.length) {
            endBlock();
        }
    }

    /** Writes the group, which has so many rows, and begins the next. */
    @SuppressWarnings("deprecation") // Pages of the first version must name an encoding for the levels that they lack.
    void write(int rows, PageWriteStore store) throws IOException {
        endBlock();
        Statistics<?> statistics = Statistics.createStats(column.getPrimitiveType());
        statistics.updateStats(least);
        statistics.updateStats(greatest);
        byte[] header = new NumberWriter()
                .write(BLOCK_VALUES)
                .write(MINIBLOCKS)
                .write(rows)
                .write(first << 1)
                .toBytes();
        store.getPageWriter(column)
                .writePage(
                        BytesInput.concat(BytesInput.from(header), BytesInput.from(bytes, 0, length)),
                        rows,
                        rows,
                        statistics,
                        Encoding.BIT_PACKED,
                        Encoding.BIT_PACKED,
                        Encoding.DELTA_BINARY_PACKED);
        length = 0;
        count = 0;
        least = Long.MAX_VALUE;
        greatest = 0;
    }

    private void endBlock() {
        first = length == 0 ? ids[0] : first;
        for (int index = 0; index < count; index++) {
            least = Math.min(least, ids[index]);
            greatest = Math.max(greatest, ids[index]);
        }
        if (count > 1) {
            writeBlock(count - 1);
        }
        ids[0] = ids[count - 1];
        count = 1;
    }

    /** The least difference comes first, with its sign in the lowest bit. Then come the widths, and what each difference adds to it. */
    private void writeBlock(int values) {
        bytes = ByteArrays.grow(bytes, length + MOST_BLOCK_BYTES);
        long base = Long.MAX_VALUE;
        for (int index = 0; index < values; index++) {
            differences[index] = ids[index + 1] - ids[index];
            base = Math.min(base, differences[index]);
        }
        Arrays.fill(differences, values, BLOCK_VALUES, base);
        long rest = (base << 1) ^ (base >> (Long.SIZE - 1));
        for (; rest >>> 7 != 0; rest >>>= 7) {
            bytes[length++] = (byte) (rest | 0x80);
        }
        bytes[length++] = (byte) rest;
        int widthsAt = length;
        length += MINIBLOCKS;
        for (int miniblock = 0; miniblock < MINIBLOCKS; miniblock++) {
            bytes[widthsAt + miniblock] = (byte) pack(miniblock * MINIBLOCK_VALUES, base);
        }
    }

    /** Writes a miniblock, and returns the bits that each of its values takes. */
    private int pack(int from, long base) {
        long usedBits = 0;
        for (int index = from; index < from + MINIBLOCK_VALUES; index++) {
            usedBits |= differences[index] - base;
        }
        int width = Long.SIZE - Long.numberOfLeadingZeros(usedBits);
        int at = length;
        long word = 0;
        for (int index = from, filled = 0; width > 0 && index < from + MINIBLOCK_VALUES; index++) {
            long value = differences[index] - base;
            word |= value << filled;
            filled += width;
            if (filled >= Long.SIZE) {
                WORDS.set(bytes, at, word);
                at += Long.BYTES;
                filled -= Long.SIZE;
                word = value >>> 1 >>> (width - filled - 1);
            }
        }
        WORDS.set(bytes, at, word);
        length += width * MINIBLOCK_VALUES / Byte.SIZE;
        return width;
    }
}
