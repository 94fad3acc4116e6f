package org.reachline.platform.store;

import com.google.common.util.concurrent.Striped;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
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

    private static final int LOCKS = 1 << 16;

    private final Path folder;
    private final SizeLimit limit;
    private final Function<byte[], String> fingerprint;
    private final AtomicBoolean warned = new AtomicBoolean();
    private final Striped<ReadWriteLock> publishing = Striped.lazyWeakReadWriteLock(LOCKS);
    private volatile boolean failing;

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
        Lock unlessPublishing = publishing.get(file).readLock();
        unlessPublishing.lock();
        try {
            value = EntryFormat.read(Files.readAllBytes(file), key);
            Files.setLastModifiedTime(file, FileTime.from(Instant.now()));
            return value;
        } catch (IOException missingOrReadOnly) {
            return value;
        } finally {
            unlessPublishing.unlock();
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

    /** Makes a staged value visible, once its name is durable too. Returns whether that worked. */
    boolean publish(byte[] key, long ticket) {
        Path file = entry(key);
        Lock hidden = publishing.get(file).writeLock();
        hidden.lock();
        try {
            Files.move(staged(key, ticket), file, StandardCopyOption.ATOMIC_MOVE);
            DurableFiles.sync(folder);
            return true;
        } catch (IOException e) {
            warn(e);
            return false;
        } finally {
            hidden.unlock();
        }
    }

    /** Tells whether the last write failed, as on a full disk. */
    boolean isFailing() {
        return failing;
    }

    private boolean write(Path file, byte[] entry) {
        try {
            if (!limit.admit(entry.length)) {
                return false;
            }
            DurableFiles.write(file, entry);
            failing = false;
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
        failing = true;
        if (!warned.getAndSet(true)) {
            LoggerFactory.getLogger(FolderStore.class)
                    .warn("Cannot write to {}, so some work will not be reused: {}", folder, cause.toString());
        }
    }
}
