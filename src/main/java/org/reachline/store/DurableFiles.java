package org.reachline.store;

import static java.util.Objects.requireNonNull;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;

/** Writes files that appear whole or not at all, and survive a power cut once written. */
public final class DurableFiles {
    /** Ends the name of a file that a killed writer may have left behind. */
    public static final String PARTIAL_SUFFIX = ".partial";

    private DurableFiles() {}

    /** Produces a file's bytes, and leaves the stream open. */
    public interface Content {
        void writeTo(OutputStream output) throws IOException;
    }

    /** Replaces a file, making its folders as needed. Only its owner can read it. */
    public static void write(Path file, byte[] bytes) throws IOException {
        write(file, new ByteArrayInputStream(bytes)::transferTo);
    }

    /** Replaces a file with content that need not fit in memory. */
    public static void write(Path file, Content content) throws IOException {
        Path folder = requireNonNull(file.toAbsolutePath().getParent());
        createFolders(folder);
        Path partial = Files.createTempFile(folder, null, PARTIAL_SUFFIX);
        try {
            try (FileChannel channel = FileChannel.open(partial, StandardOpenOption.WRITE)) {
                content.writeTo(Channels.newOutputStream(channel));
                channel.force(true);
            }
            Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(partial);
        }
        sync(folder);
    }

    private static void createFolders(Path folder) throws IOException {
        if (!Files.isDirectory(folder)) {
            Path parent = requireNonNull(folder.getParent());
            createFolders(parent);
            Files.createDirectories(folder);
            sync(parent);
        }
    }

    /** Syncs a file, or the names in a folder. It relies on POSIX's fsync, which covers what other channels wrote. */
    public static void sync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }
}
