package org.reachline.check.export.parquet;

import java.io.IOException;
import java.util.function.IntToLongFunction;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.page.PageWriteStore;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.column.values.ValuesWriter;
import org.apache.parquet.column.values.delta.DeltaBinaryPackingValuesWriterForLong;

/** Writes a column of ids as their differences, which are small. */
final class IdColumn {
    private static final int BUFFER_BYTES = 1 << 16;

    private IdColumn() {}

    @SuppressWarnings("deprecation") // Pages of the first version must name an encoding for the levels that they lack.
    static void write(ColumnDescriptor column, int rows, IntToLongFunction ids, PageWriteStore store)
            throws IOException {
        try (ValuesWriter deltas =
                new DeltaBinaryPackingValuesWriterForLong(BUFFER_BYTES, BUFFER_BYTES, ParquetFile.BUFFERS)) {
            long least = Long.MAX_VALUE;
            long greatest = 0;
            for (int row = 0; row < rows; row++) {
                long id = ids.applyAsLong(row);
                deltas.writeLong(id);
                least = Math.min(least, id);
                greatest = Math.max(greatest, id);
            }
            Statistics<?> statistics = Statistics.createStats(column.getPrimitiveType());
            statistics.updateStats(least);
            statistics.updateStats(greatest);
            store.getPageWriter(column)
                    .writePage(
                            deltas.getBytes(),
                            rows,
                            rows,
                            statistics,
                            Encoding.BIT_PACKED,
                            Encoding.BIT_PACKED,
                            deltas.getEncoding());
        }
    }
}
