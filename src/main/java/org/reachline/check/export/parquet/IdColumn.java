package org.reachline.check.export.parquet;

import java.io.IOException;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.page.PageWriteStore;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.column.values.delta.DeltaBinaryPackingValuesWriterForLong;

/** A row group's values of a column of ids. They are written as their differences, which are small. Use once. */
final class IdColumn {
    private static final int BUFFER_BYTES = 1 << 16;

    private final ColumnDescriptor column;
    private final DeltaBinaryPackingValuesWriterForLong deltas =
            new DeltaBinaryPackingValuesWriterForLong(BUFFER_BYTES, BUFFER_BYTES, ParquetFile.BUFFERS);
    private long least = Long.MAX_VALUE;
    private long greatest;

    IdColumn(ColumnDescriptor column) {
        this.column = column;
    }

    void add(long id) {
        deltas.writeLong(id);
        least = Math.min(least, id);
        greatest = Math.max(greatest, id);
    }

    @SuppressWarnings("deprecation") // Pages of the first version must name an encoding for the levels that they lack.
    void write(int rows, PageWriteStore store) throws IOException {
        try (deltas) {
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
