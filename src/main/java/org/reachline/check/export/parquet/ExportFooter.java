package org.reachline.check.export.parquet;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Optional;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Util;

/** What the end of a Parquet file says, if an export has written that file. */
record ExportFooter(long rows) {
    /** The key under which each file's footer has the digest of its graph. */
    static final String GRAPH_KEY = "reachline.graph";

    /** How Apache Parquet for Java signs a file, in any version. */
    private static final String WRITER = "parquet-mr ";

    /** The footer's length, and {@code PAR1}. */
    private static final int TAIL_BYTES = 8;

    /** Returns nothing for a file of any other origin, or one whose footer is damaged. */
    static Optional<ExportFooter> of(Path file) throws IOException {
        return read(file).filter(ExportFooter::isOfAnExport).map(footer -> new ExportFooter(footer.getNum_rows()));
    }

    /** A program that rewrites a table may carry the key over. It then signs as the writer, or adds keys if it uses the same library. */
    private static boolean isOfAnExport(FileMetaData footer) {
        return footer.isSetCreated_by()
                && footer.getCreated_by().startsWith(WRITER)
                && footer.getKey_value_metadataSize() == 1
                && GRAPH_KEY.equals(footer.getKey_value_metadata().getFirst().getKey());
    }

    /** Whether a file has a sound footer, whoever wrote it. */
    static boolean isAnyIn(Path file) throws IOException {
        return read(file).isPresent();
    }

    private static Optional<FileMetaData> read(Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(file)) {
            long end = channel.size() - TAIL_BYTES;
            if (end <= 0) {
                return Optional.empty();
            }
            InputStream content = Channels.newInputStream(channel.position(end));
            int length = Integer.reverseBytes(new DataInputStream(content).readInt());
            if (length <= 0 || length > end) {
                return Optional.empty();
            }
            channel.position(end - length);
            return parse(new BufferedInputStream(content));
        }
    }

    private static Optional<FileMetaData> parse(InputStream content) {
        try {
            return Optional.of(Util.readFileMetaData(content, /* skipRowGroups= */ true));
        } catch (IOException | RuntimeException _) {
            // Thrift throws either at bytes that are no footer.
            return Optional.empty();
        }
    }
}
