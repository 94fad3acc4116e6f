package org.reachline.check.export.parquet;

import com.github.luben.zstd.Zstd;
import com.google.common.io.CountingOutputStream;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.io.FastByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Map;
import org.apache.parquet.bytes.ByteBufferAllocator;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.bytes.HeapByteBufferAllocator;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.column.page.PageWriteStore;
import org.apache.parquet.compression.CompressionCodecFactory;
import org.apache.parquet.hadoop.ColumnChunkPageWriteStore;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.DelegatingPositionOutputStream;
import org.apache.parquet.io.OutputFile;
import org.apache.parquet.io.PositionOutputStream;
import org.apache.parquet.schema.MessageType;

/**
 * One Parquet file on its way into a stream. Its pages are compressed with Zstandard and carry checksums, and its footer names the graph. One
 * thread uses it.
 *
 * <p>It uses only those classes of Apache Parquet that work without Hadoop.
 */
final class ParquetFile {
    static final ByteBufferAllocator BUFFERS = HeapByteBufferAllocator.getInstance();

    private static final int COMPRESSION_LEVEL = 1;

    private final MessageType schema;
    private final String graph;
    private final ParquetFileWriter writer;
    private final Zstandard compressor = new Zstandard();

    /** The stream stays open. */
    ParquetFile(MessageType schema, String graph, OutputStream output) throws IOException {
        this.schema = schema;
        this.graph = graph;
        writer = new ParquetFileWriter(
                new StreamFile(output),
                schema,
                ParquetFileWriter.Mode.CREATE,
                Long.MAX_VALUE,
                0,
                ParquetProperties.DEFAULT_COLUMN_INDEX_TRUNCATE_LENGTH,
                ParquetProperties.DEFAULT_STATISTICS_TRUNCATE_LENGTH,
                /* pageWriteChecksumEnabled= */ true);
        writer.start();
    }

    /** Writes some rows, whose pages a caller gives to each column's writer. */
    void writeRowGroup(long rows, Pages pages) {
        try (ColumnChunkPageWriteStore store = ColumnChunkPageWriteStore.builder()
                .withSchema(schema)
                .withCompressorProvider(_ -> compressor)
                .withAllocator(BUFFERS)
                .withColumnIndexTruncateLength(ParquetProperties.DEFAULT_COLUMN_INDEX_TRUNCATE_LENGTH)
                .withPageWriteChecksumEnabled(true)
                .build()) {
            pages.writeTo(store);
            writer.startBlock(rows);
            store.flushToFileWriter(writer);
            writer.endBlock();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void finish() throws IOException {
        writer.end(Map.of(ExportFooter.GRAPH_KEY, graph));
    }

    /** The content of a row group. */
    @FunctionalInterface
    interface Pages {
        void writeTo(PageWriteStore store) throws IOException;
    }

    private static final class Zstandard implements CompressionCodecFactory.BytesInputCompressor {
        private final FastByteArrayOutputStream plain = new FastByteArrayOutputStream();
        private byte[] packed = {};

        @Override
        public BytesInput compress(BytesInput page) throws IOException {
            plain.reset();
            page.writeAllTo(plain);
            packed = ByteArrays.grow(packed, Math.toIntExact(Zstd.compressBound(plain.length)), 0);
            long length =
                    Zstd.compressByteArray(packed, 0, packed.length, plain.array, 0, plain.length, COMPRESSION_LEVEL);
            return BytesInput.from(Arrays.copyOf(packed, Math.toIntExact(length)));
        }

        @Override
        public CompressionCodecName getCodecName() {
            return CompressionCodecName.ZSTD;
        }

        @Override
        public void release() {}
    }

    private record StreamFile(OutputStream output) implements OutputFile {
        @Override
        public PositionOutputStream create(long blockSizeHint) {
            CountingOutputStream counted = new CountingOutputStream(output);
            return new DelegatingPositionOutputStream(counted) {
                @Override
                public long getPos() {
                    return counted.getCount();
                }

                @Override
                public void close() throws IOException {
                    flush();
                }
            };
        }

        @Override
        public PositionOutputStream createOrOverwrite(long blockSizeHint) {
            return create(blockSizeHint);
        }

        @Override
        public boolean supportsBlockSize() {
            return false;
        }

        @Override
        public long defaultBlockSize() {
            return 0;
        }
    }
}
