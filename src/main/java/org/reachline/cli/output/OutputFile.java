package org.reachline.cli.output;

import static java.util.Objects.requireNonNull;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.reachline.platform.store.DurableFiles;
import org.reachline.platform.store.Replacements;

/**
 * A file that appears only when it is complete, with the access rights of the one that it replaces. A device, a pipe
 * and whatever the caller has opened for this process, such as {@code /dev/stdout}, is added to instead.
 */
final class OutputFile implements AutoCloseable {
    private final OutputKind kind;
    private final Path target;
    private final @Nullable Path partial;
    private final @Nullable FileChannel channel;
    private final @Nullable FileDescriptor standardStream;
    private final OutputStream stream;

    /** Fails at once if the file could not be written. */
    OutputFile(Path file, OutputKind kind) throws IOException {
        this.kind = kind;
        standardStream = standardStream(file);
        if (standardStream != null || (Files.exists(file) && (!Files.isRegularFile(file) || isDescriptor(file)))) {
            target = file;
            partial = null;
            channel = null;
            // Opened a second time, a standard stream would have a position of its own, and be overwritten.
            FileDescriptor inherited = standardStream;
            stream = new PipeStream(() ->
                    inherited != null ? leftOpen(inherited) : Files.newOutputStream(file, StandardOpenOption.APPEND));
            return;
        }
        Path named = Files.exists(file) ? file.toRealPath() : file.toAbsolutePath();
        Path folder = Files.createDirectories(requireNonNull(named.getParent())).toRealPath();
        target = folder.resolve(named.getFileName());
        Path draft = Replacements.draftFolderFor(target).resolve(target.getFileName());
        PartialFiles.deleteAbandoned(draft);
        partial = PartialFiles.newName(draft);
        partial.toFile().deleteOnExit();
        channel = PartialFiles.create(partial);
        if (!draft.equals(target)) {
            // Others can look into the temporary folder.
            Files.setPosixFilePermissions(partial, PosixFilePermissions.fromString("rw-------"));
        }
        stream = Channels.newOutputStream(channel);
    }

    Optional<Path> partial() {
        return Optional.ofNullable(partial);
    }

    OutputStream stream() {
        return stream;
    }

    static boolean isStandardStream(Path file) throws IOException {
        return standardStream(file) != null;
    }

    boolean isStandardOutput() {
        return FileDescriptor.out.equals(standardStream);
    }

    /** Whether a name is that of a file which a new one would replace, and not add to. */
    static boolean isReplaced(Path file) throws IOException {
        return Files.isRegularFile(file) && standardStream(file) == null && !isDescriptor(file);
    }

    void commit() throws IOException {
        if (partial != null) {
            requireNonNull(channel).force(true);
            // Another file may have got this name since the command began.
            kind.requireReplaceable(target);
            DurableFiles.copyAccess(target, partial);
            Replacements.replace(target, partial);
        }
    }

    @Override
    public void close() throws IOException {
        stream.close();
        if (partial != null) {
            Files.deleteIfExists(partial);
        }
    }

    private static OutputStream leftOpen(FileDescriptor standardStream) {
        return new FileOutputStream(standardStream) {
            @Override
            public void close() {}
        };
    }

    private static @Nullable FileDescriptor standardStream(Path file) throws IOException {
        if (isSame(file, Path.of("/dev/fd/1"))) {
            return FileDescriptor.out;
        }
        return isSame(file, Path.of("/dev/fd/2")) ? FileDescriptor.err : null;
    }

    /** Whether the name, or a link that it leads through, is one like {@code /dev/fd/3}. */
    private static boolean isDescriptor(Path file) throws IOException {
        Path folder = requireNonNull(file.toAbsolutePath().getParent());
        return isSame(folder, Path.of("/dev/fd"))
                || (Files.isSymbolicLink(file) && isDescriptor(folder.resolve(Files.readSymbolicLink(file))));
    }

    static boolean isSame(Path one, Path other) throws IOException {
        return Files.exists(one) && Files.exists(other) && Files.isSameFile(one, other);
    }
}
