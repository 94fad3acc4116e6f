package org.reachline.cli.output;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.concurrent.ThreadLocalRandom;
import org.reachline.platform.store.DurableFiles;

/**
 * The files that take an output's bytes until it is complete. Each lies beside its output under a like name, and is locked while it is
 * written. So the next command with that output can tell what a killed one has left, and deletes it.
 */
final class PartialFiles {
    private static final String SUFFIX = ".reachline" + DurableFiles.PARTIAL_SUFFIX;

    /** Leaves room for the rest in a name of 255 bytes. */
    private static final int MOST_NAME_CHARACTERS = 50;

    /** A writer locks its file right after it has made it, and before it writes. */
    private static final Duration TIME_TO_LOCK = Duration.ofSeconds(1);

    private PartialFiles() {}

    static Path newName(Path output) {
        return output.resolveSibling(prefixOf(output)
                + HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong())
                + SUFFIX);
    }

    static FileChannel create(Path partial) throws IOException {
        FileChannel channel = FileChannel.open(partial, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
        try {
            var _ = channel.tryLock();
        } catch (IOException _) {
            // Where files cannot be locked, none is taken for abandoned either.
        }
        return channel;
    }

    static void deleteAbandoned(Path output) {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(output.getParent(), file -> {
            String name = String.valueOf(file.getFileName());
            return name.startsWith(prefixOf(output)) && name.endsWith(SUFFIX) && Files.isRegularFile(file);
        })) {
            files.forEach(PartialFiles::deleteIfAbandoned);
        } catch (IOException _) {
            // A folder that cannot be listed may still take the output.
        }
    }

    private static void deleteIfAbandoned(Path file) {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE, LinkOption.NOFOLLOW_LINKS)) {
            boolean hadTime = channel.size() > 0
                    || Files.getLastModifiedTime(file)
                            .toInstant()
                            .isBefore(Instant.now().minus(TIME_TO_LOCK));
            if (hadTime && channel.tryLock() != null) {
                Files.delete(file);
            }
        } catch (IOException | OverlappingFileLockException _) {
            // It is another user's, or this process is writing it.
        }
    }

    private static String prefixOf(Path output) {
        int[] name = String.valueOf(output.getFileName())
                .codePoints()
                .limit(MOST_NAME_CHARACTERS)
                .toArray();
        return new String(name, 0, name.length) + ".";
    }
}
