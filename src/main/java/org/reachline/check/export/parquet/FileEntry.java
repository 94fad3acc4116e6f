package org.reachline.check.export.parquet;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * A finished file, as the manifest lists it.
 *
 * @param path its name within the export's folder
 * @param head its first bytes in hexadecimal, by which a table is known if its footer is lost. Manifests of version 1 have none.
 */
record FileEntry(
        String path,
        long rows,
        long bytes,
        String sha256,
        @Nullable String head) {
    /** In a table they include the sizes and the checksum of the first page. */
    private static final int HEAD_BYTES = 32;

    static String headOf(Path file) throws IOException {
        try (InputStream content = Files.newInputStream(file)) {
            return HexFormat.of().formatHex(content.readNBytes(HEAD_BYTES));
        }
    }

    /** Whether a file begins with this head, or is only a beginning of it. */
    boolean beginsLike(Path file) throws IOException {
        return head != null && head.startsWith(headOf(file));
    }

    /** Whether a file has this content. */
    boolean describes(Path file) throws IOException {
        return Files.isRegularFile(file)
                && Files.size(file) == bytes
                && MoreFiles.asByteSource(file)
                        .hash(Hashing.sha256())
                        .toString()
                        .equals(sha256);
    }
}
