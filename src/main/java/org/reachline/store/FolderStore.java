package org.reachline.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.slf4j.LoggerFactory;

/**
 * A store with one file for each value, in a folder that several processes may share.
 *
 * <p>A file gets its name by an atomic rename, after it is synced. Readers take a file whole, so eviction cannot reach
 * a value that is in use. A disk that is full or failing costs misses.
 */
public final class FolderStore implements Store {
    public static final long DEFAULT_LIMIT_BYTES = 2L << 30;

    static final String ENTRY_SUFFIX = ".entry";

    private final Path folder;
    private final SizeLimit limit;
    private final Function<byte[], String> fingerprint;
    private final AtomicBoolean warned = new AtomicBoolean();

    /** The folder is made when the first value is stored. */
    public FolderStore(Path folder, long limitBytes) {
        this(folder, limitBytes, key -> Fingerprints.of(key).toString());
    }

    /** Names the files by another fingerprint, which may collide at any rate. */
    public FolderStore(Path folder, long limitBytes, Function<byte[], String> fingerprint) {
        this.folder = folder;
        this.limit = new SizeLimit(folder, limitBytes);
        this.fingerprint = fingerprint;
    }

    @Override
    public Optional<byte[]> get(byte[] key) {
        Path file = entry(key);
        Optional<byte[]> value = Optional.empty();
        try {
            value = EntryFormat.read(Files.readAllBytes(file), key);
            Files.setLastModifiedTime(file, FileTime.from(Instant.now()));
            return value;
        } catch (IOException missingOrReadOnly) {
            return value;
        }
    }

    @Override
    public void put(byte[] key, byte[] value) {
        write(entry(key), EntryFormat.write(key, value));
    }

    /** Makes a value durable but not yet visible. Returns whether that worked. */
    boolean stage(byte[] key, byte[] value, long ticket) {
        return write(staged(key, ticket), EntryFormat.write(key, value));
    }

    /** Makes a staged value visible. Returns whether that worked. */
    boolean publish(byte[] key, long ticket) {
        try {
            Files.move(staged(key, ticket), entry(key), StandardCopyOption.ATOMIC_MOVE);
            return true;
        } catch (IOException e) {
            warn(e);
            return false;
        }
    }

    private boolean write(Path file, byte[] entry) {
        try {
            if (!limit.admit(entry.length)) {
                return false;
            }
            DurableFiles.write(file, entry);
            return true;
        } catch (IOException e) {
            warn(e);
            return false;
        }
    }

    private Path entry(byte[] key) {
        return folder.resolve(fingerprint.apply(key) + ENTRY_SUFFIX);
    }

    private Path staged(byte[] key, long ticket) {
        return folder.resolve(fingerprint.apply(key) + "-" + Long.toHexString(ticket) + DurableFiles.PARTIAL_SUFFIX);
    }

    private void warn(IOException cause) {
        if (!warned.getAndSet(true)) {
            LoggerFactory.getLogger(FolderStore.class)
                    .warn("Cannot write to {}, so some work will not be reused: {}", folder, cause.toString());
        }
    }
}
