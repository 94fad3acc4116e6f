package org.reachline.check.export.parquet;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;

/**
 * The content of {@code manifest.json}, which a folder has only while it holds a whole graph.
 *
 * @param graph the digest that each file carries too
 */
record ExportManifest(String format, int version, String graph, long states, long edges, List<FileEntry> files) {
    static final String FORMAT = "reachline graph";
    static final int VERSION = 2;

    ExportManifest {
        checkArgument(
                FORMAT.equals(format)
                        && graph != null
                        && files != null
                        && files.stream().allMatch(file -> file != null && file.path() != null),
                "it is no manifest of a graph");
    }

    /** Returns the rows of the files whose paths begin so. */
    long rowsOf(String table) {
        return files.stream()
                .filter(file -> file.path().startsWith(table))
                .mapToLong(FileEntry::rows)
                .sum();
    }
}
