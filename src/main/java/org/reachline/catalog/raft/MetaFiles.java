package org.reachline.catalog.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.reachline.store.DurableFiles;

/**
 * Renews Ratis's two small files before it starts. They have no checksum, and on a full disk Ratis replaces them with
 * empty ones. Neither holds anything that a member must remember: the guard makes up for a forgotten term or vote, and
 * the group file has the members.
 */
final class MetaFiles {
    private static final Pattern STORED_TERM = Pattern.compile("^term=([0-9]{1,18})$", Pattern.MULTILINE);

    private MetaFiles() {}

    static void renew(Path folder, long leastTerm) throws IOException {
        Files.deleteIfExists(folder.resolve("raft-meta.conf"));
        Path file = folder.resolve("raft-meta");
        Matcher stored = STORED_TERM.matcher(Files.exists(file) ? new String(Files.readAllBytes(file), UTF_8) : "");
        long term = Math.max(leastTerm, stored.find() ? Long.parseLong(stored.group(1)) : 0);
        DurableFiles.write(file, ("term=" + term + "\nvotedFor=\n").getBytes(UTF_8));
    }
}
