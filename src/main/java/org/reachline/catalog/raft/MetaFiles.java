package org.reachline.catalog.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.reachline.catalog.disk.ReadFailure;
import org.reachline.platform.store.DurableFiles;

/**
 * Renews Ratis's two small files before it starts. They have no checksum, and on a full disk Ratis replaces them with
 * empty ones. Neither holds anything that a member must remember: the guard makes up for a forgotten term or vote, and
 * the group file has the members.
 */
final class MetaFiles {
    private static final String TERM_FILE = "raft-meta";
    private static final Pattern STORED_TERM = Pattern.compile("^term=([0-9]{1,18})$", Pattern.MULTILINE);

    /** Terms follow the clock's seconds. One this far beyond both that and the log is a damaged digit. */
    private static final long MOST_TERMS_AHEAD = 10_000;

    private MetaFiles() {}

    /** Stores a vote for the member itself. With any other, even an empty one, {@link Elections} cannot make it follow. */
    static void renew(Path folder, String self, long leastTerm) throws IOException {
        Files.deleteIfExists(folder.resolve("raft-meta.conf"));
        // A run that Ratis never finished closing keeps its lock. The node's own lock keeps other processes out.
        Files.deleteIfExists(folder.resolveSibling("in_use.lock"));
        Properties meta = new Properties();
        meta.setProperty("term", Long.toString(term(folder, leastTerm)));
        meta.setProperty("votedFor", self);
        DurableFiles.write(folder.resolve(TERM_FILE), output -> meta.store(output, null));
    }

    /** Returns the stored term, or that of the log if it is lost or damaged. */
    static long term(Path folder, long logTerm) throws IOException {
        long stored = storedTerm(folder);
        boolean credible = stored - Math.max(logTerm, Instant.now().getEpochSecond()) <= MOST_TERMS_AHEAD;
        return credible ? Math.max(logTerm, stored) : logTerm;
    }

    private static long storedTerm(Path folder) throws IOException {
        try {
            byte[] bytes = ReadFailure.reading(folder.resolve(TERM_FILE), InputStream::readAllBytes);
            Matcher stored = STORED_TERM.matcher(new String(bytes, UTF_8));
            return stored.find() ? Long.parseLong(stored.group(1)) : 0;
        } catch (NoSuchFileException | ReadFailure _) {
            return 0;
        }
    }
}
