package org.reachline.platform.store;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.Striped;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.function.Function;
import org.reachline.platform.store.StoreRequest.Offered;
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
        this(folder, limitBytes, EntryNames::of);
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
        Lock unlessPublishing = publishing.get(file).readLock();
        unlessPublishing.lock();
        try {
            Optional<byte[]> value =
                    read(file).filter(entry -> Arrays.equals(entry.key(), key)).map(EntryFormat.Entry::value);
            SizeLimit.setLastUse(file, Instant.now());
            return value;
        } catch (IOException missing) {
            return Optional.empty();
        } finally {
            unlessPublishing.unlock();
        }
    }

    @Override
    public boolean put(byte[] key, byte[] value) {
        return write(entry(key), EntryFormat.write(key, value));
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

    /** Returns the values that can be listed now. */
    List<Offered> list() {
        Instant now = Instant.now();
        try {
            return limit.list().stream()
                    .filter(file -> file.path().toString().endsWith(ENTRY_SUFFIX))
                    .map(file -> new Offered(
                            MoreFiles.getNameWithoutExtension(file.path()),
                            Math.max(0, Duration.between(file.used(), now).toMillis())))
                    .filter(value -> EntryNames.isValid(value.name()))
                    .toList();
        } catch (IOException | DirectoryIteratorException missingOrFailing) {
            return List.of();
        }
    }

    boolean holds(String name) {
        return Files.exists(entry(name));
    }

    boolean wouldKeep(Offered value) {
        return limit.wouldKeep(Instant.now().minusMillis(value.unusedMillis()));
    }

    /** Returns the bytes from which another store can {@link #adopt} a value. */
    Optional<byte[]> export(String name) {
        try {
            return read(entry(name)).map(entry -> EntryFormat.write(entry.key(), entry.value()));
        } catch (IOException missing) {
            return Optional.empty();
        }
    }

    /** Takes another store's value if it is whole, and replaces none that has been put meanwhile. Returns whether it holds one now. */
    boolean adopt(Offered value, byte[] exported) {
        Path file = entry(value.name());
        byte[] key = EntryFormat.read(exported).map(EntryFormat.Entry::key).orElse(null);
        Lock hidden = publishing.get(file).writeLock();
        hidden.lock();
        try {
            if (key != null && entry(key).equals(file) && !Files.exists(file) && write(file, exported)) {
                SizeLimit.setLastUse(file, Instant.now().minusMillis(value.unusedMillis()));
            }
            return Files.exists(file);
        } finally {
            hidden.unlock();
        }
    }

    /** Puts a value first in line for eviction, until it is used again. */
    void evictFirst(String name) {
        SizeLimit.setLastUse(entry(name), Instant.EPOCH);
    }

    /** Tells whether the last write failed, as on a full disk. */
    boolean isFailing() {
        return failing;
    }

    /** Deletes a damaged file, which would otherwise pass for a copy. */
    private static Optional<EntryFormat.Entry> read(Path file) throws IOException {
        Optional<EntryFormat.Entry> entry = EntryFormat.read(Files.readAllBytes(file));
        if (entry.isEmpty()) {
            Files.deleteIfExists(file);
        }
        return entry;
    }

    private Path entry(String name) {
        checkArgument(EntryNames.isValid(name), "not the name of a value: %s", name);
        return folder.resolve(name + ENTRY_SUFFIX);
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
