package org.reachline.catalog.raft;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import org.reachline.platform.store.DurableFiles;

/**
 * Renews Ratis's two small files before it starts. They have no checksum, and on a full disk Ratis replaces them with
 * empty ones. Neither holds anything that a member must remember: the guard makes up for a forgotten term or vote, and
 * the leader or the founder has named the members.
 */
final class MetaFiles {
    private static final String TERM_FILE = "raft-meta";

    private MetaFiles() {}

    /** Stores a vote for the member itself. With any other, even an empty one, {@link Elections} cannot make it follow. */
    static void renew(Path folder, String self, long term) throws IOException {
        Files.deleteIfExists(folder.resolve("raft-meta.conf"));
        // A run that Ratis never finished closing keeps its lock. The node's own lock keeps other processes out.
        Files.deleteIfExists(folder.resolveSibling("in_use.lock"));
        Properties meta = new Properties();
        meta.setProperty("term", Long.toString(term));
        meta.setProperty("votedFor", self);
        DurableFiles.write(folder.resolve(TERM_FILE), output -> meta.store(output, null));
    }
}
