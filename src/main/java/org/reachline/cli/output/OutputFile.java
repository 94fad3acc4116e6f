package org.reachline.cli.output;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.reachline.store.DurableFiles;

/** A file that appears only when it is complete. A device or a pipe is written to directly. */
public final class OutputFile implements AutoCloseable {
    private final Path target;
    private final @Nullable Path partial;
    private final FileChannel channel;

    /** Fails at once if the file could not be written. */
    public OutputFile(Path file) throws IOException {
        checkArgument(!Files.isDirectory(file), "%s is a folder", file);
        if (Files.exists(file) && !Files.isRegularFile(file)) {
            target = file;
            partial = null;
            channel = FileChannel.open(file, StandardOpenOption.WRITE);
            return;
        }
        target = Files.exists(file) ? file.toRealPath() : file.toAbsolutePath();
        Path folder = Files.createDirectories(requireNonNull(target.getParent()));
        partial = folder.resolve(".reachline-" + UUID.randomUUID() + DurableFiles.PARTIAL_SUFFIX);
        partial.toFile().deleteOnExit();
        channel = FileChannel.open(partial, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
    }

    public OutputStream stream() {
        return Channels.newOutputStream(channel);
    }

    public void commit() throws IOException {
        if (partial != null) {
            channel.force(false);
            Files.move(partial, target, StandardCopyOption.ATOMIC_MOVE);
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
        if (partial != null) {
            Files.deleteIfExists(partial);
        }
    }
}
