package org.reachline.platform.store;

import static java.util.Objects.requireNonNull;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;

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
        write(file, content, false);
    }

    /** Like {@link #write}, but a file that exists keeps its owner, group and mode, and a link to it stays a link. See {@link Replacements}. */
    public static void rewrite(Path file, byte[] bytes) throws IOException {
        write(
                Files.exists(file) ? file.toRealPath() : file.toAbsolutePath(),
                new ByteArrayInputStream(bytes)::transferTo,
                true);
    }

    /**
     * Gives a replacement the owner, group, mode and access control list of the original, if there is one, as far as this user may. The
     * rights of one group never pass to another.
     */
    public static void copyAccess(Path original, Path replacement) throws IOException {
        if (!Files.exists(original)) {
            return;
        }
        PosixFileAttributes access = Files.readAttributes(original, PosixFileAttributes.class);
        PosixFileAttributeView view = Files.getFileAttributeView(replacement, PosixFileAttributeView.class);
        Set<PosixFilePermission> mode = new HashSet<>(access.permissions());
        Set<PosixFilePermission> ofGroup = PosixFilePermissions.fromString("---rwx---");
        try {
            view.setGroup(access.group());
            // In a file with an access control list, these bits are the most that its entries grant, and not the
            // group's rights.
            if (!Collections.disjoint(mode, ofGroup) && !copyAccessList(original, replacement)) {
                mode.removeAll(ofGroup);
            }
        } catch (FileSystemException notAMember) {
            mode.removeAll(ofGroup);
        }
        try {
            view.setPermissions(mode);
            view.setOwner(access.owner());
        } catch (FileSystemException notAllowed) {
            // Only root gives files away, and some file systems have no modes.
        }
    }

    private static boolean copyAccessList(Path original, Path replacement) {
        byte[] list = AccessLists.read(original);
        return AccessLists.write(replacement, list) || list.length == 0;
    }

    private static void write(Path file, Content content, boolean keepAccess) throws IOException {
        Path folder = requireNonNull(file.toAbsolutePath().getParent());
        createFolders(folder);
        Path partial =
                Files.createTempFile(keepAccess ? Replacements.draftFolderFor(file) : folder, null, PARTIAL_SUFFIX);
        try {
            try (FileChannel channel = FileChannel.open(partial, StandardOpenOption.WRITE)) {
                content.writeTo(Channels.newOutputStream(channel));
                if (keepAccess) {
                    copyAccess(file, partial);
                }
                channel.force(true);
            }
            Replacements.replace(file.toAbsolutePath(), partial);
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
