package org.reachline.catalog.disk;

import com.google.common.collect.Maps;
import com.sun.security.auth.module.UnixSystem;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.reachline.platform.store.Folders;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A user's private folder in the machine's memory. Its small files outlast a process, but not the machine's restart, and
 * no disk or backup can take them back to an earlier state. Any of them may vanish. For one writer of each name.
 */
public record MemoryFolder(Path folder) {
    static final int MAX_FILES = 256;

    private static final Logger LOG = LoggerFactory.getLogger(MemoryFolder.class);
    private static final Set<PosixFilePermission> PRIVATE = PosixFilePermissions.fromString("rwx------");
    private static final int USER = (int) new UnixSystem().getUid();

    /** Uses the first of the folders that systemd has made for this service, or else the shared memory. */
    public static Optional<MemoryFolder> ofThisMachine() {
        String parents = Objects.requireNonNullElse(System.getenv("RUNTIME_DIRECTORY"), "/dev/shm");
        return under(Path.of(parents.split(":", 2)[0]));
    }

    static Optional<MemoryFolder> under(Path parent) {
        MemoryFolder memory = new MemoryFolder(parent.resolve("reachline-" + Integer.toUnsignedString(USER)));
        try {
            memory.requirePrivate();
            if (!Files.getFileStore(memory.folder).type().equals("tmpfs")) {
                throw new IOException(memory.folder + " is not in memory");
            }
            return Optional.of(memory);
        } catch (IOException e) {
            LOG.info("The catalog takes each restart of this node for one of its machine: {}", e.toString());
            return Optional.empty();
        }
    }

    /** Returns nothing unless the file is intact and of this version. */
    Optional<byte[]> read(String name, int version) throws IOException {
        requirePrivate();
        return Folders.exists(folder.resolve(name))
                ? DoubledFile.read(folder.resolve(name), version)
                : Optional.empty();
    }

    /** Replaces a file at one stroke, even if the thread is interrupted. */
    void write(String name, int version, byte[] body) throws IOException {
        requirePrivate();
        Path file = folder.resolve(name);
        if (!Folders.exists(file)) {
            makeRoom();
        }
        Path draft = folder.resolve(name + ".new");
        try (OutputStream output = new FileOutputStream(draft.toFile())) {
            output.write(DoubledFile.contents(version, body));
        }
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    }

    /** Returns 0 for a file that is absent. */
    long changedAtMillis(String name) {
        return folder.resolve(name).toFile().lastModified();
    }

    void delete(String name) throws IOException {
        Files.deleteIfExists(folder.resolve(name));
    }

    /** Gives up the files that have not changed for longest. */
    private void makeRoom() throws IOException {
        Map<Path, Long> changed =
                Maps.toMap(Folders.list(folder), file -> file.toFile().lastModified());
        for (Path file : changed.keySet().stream()
                .sorted(Comparator.comparing(changed::get, Comparator.reverseOrder()))
                .skip(MAX_FILES - 1)
                .toList()) {
            Files.deleteIfExists(file);
        }
    }

    /** The system may delete the folder at a logout, and any user may then take its name. */
    private void requirePrivate() throws IOException {
        if (!Folders.exists(folder)) {
            Files.createDirectories(folder, PosixFilePermissions.asFileAttribute(PRIVATE));
        }
        if (!Files.readAttributes(folder, "unix:uid,permissions,isDirectory", LinkOption.NOFOLLOW_LINKS)
                .equals(Map.of("uid", USER, "permissions", PRIVATE, "isDirectory", true))) {
            throw new IOException(folder + " is not a private folder of this user");
        }
    }
}
