package org.reachline.platform.store;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;

/**
 * Puts a finished draft in the place of a file that the user has named. That is one atomic rename, unless the name cannot be given to
 * another file: it is mounted on its own, as containers do, or its folder is read-only. The file is then overwritten.
 */
public final class Replacements {
    /** What Linux says to a rename onto a mount point. */
    private static final String BUSY = "busy";

    /** A kill cannot split a write of this size. */
    private static final int PAGE_BYTES = 4096;

    private Replacements() {}

    /** Returns the folder in which to write the draft for a file with an absolute path. */
    public static Path draftFolderFor(Path file) {
        Path folder = requireNonNull(file.getParent());
        return !Files.isWritable(folder) && Files.isRegularFile(file) && Files.isWritable(file)
                ? Path.of(System.getProperty("java.io.tmpdir"))
                : folder;
    }

    /** The caller deletes the draft if that is still there. */
    public static void replace(Path file, Path draft) throws IOException {
        if (!requireNonNull(file.getParent()).equals(draft.getParent())) {
            overwrite(file, draft);
            return;
        }
        try {
            Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        } catch (FileSystemException refused) {
            if (!String.valueOf(refused.getReason()).contains(BUSY)) {
                throw refused;
            }
            overwrite(file, draft);
        }
    }

    /** A small file, such as the only copy of a secret, is never empty meanwhile. A large one never mixes old and new bytes. */
    private static void overwrite(Path file, Path draft) throws IOException {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            if (Files.size(draft) > PAGE_BYTES) {
                channel.truncate(0);
            }
            channel.truncate(Files.copy(draft, Channels.newOutputStream(channel)));
            channel.force(true);
        }
    }
}
