package org.reachline.check.export.parquet;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A finished file, as the manifest lists it.
 *
 * @param path its name within the export's folder
 */
record FileEntry(String path, long rows, long bytes, String sha256) {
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
