package org.reachline.catalog.disk;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.reachline.catalog.protocol.Position;
import org.reachline.platform.store.Checksum;

/**
 * The catalog's keys and values as of one position in the log. The keys and the latest values are on the heap, and all
 * other values in {@link ValueFiles}.
 *
 * <p>Any thread may read, and sees all of a write or none. One thread at a time may change it. No reader waits while a
 * file is written.
 */
public final class Table {
    private final ValueFiles files;
    private final NavigableMap<String, Value> entries = new TreeMap<>();
    private Position position;
    private volatile long changedAtMillis;
    private long heapBytes;
    private long freedBytes;

    Table(ValueFiles files, TableIndex index) {
        this.files = files;
        index.entries().forEach(this::set);
        position = index.position();
        changedAtMillis = index.changedAtMillis();
    }

    /** Throws {@link DamageException} if the value has changed on disk. */
    public synchronized Optional<byte[]> get(String key) throws IOException {
        return switch (entries.get(key)) {
            case null -> Optional.empty();
            case Value.OnHeap(byte[] bytes) -> Optional.of(bytes);
            case Value.InFile place -> Optional.of(files.read(place));
        };
    }

    /** Returns the keys with a prefix, and the size of each one's value. */
    public synchronized SortedMap<String, Integer> sizes(String prefix) {
        return describe(prefix, Value::length);
    }

    /** Returns the keys with a prefix, and the {@link #fingerprint} of each one's value. Reads no file. */
    public synchronized SortedMap<String, Long> fingerprints(String prefix) {
        return describe(prefix, value -> switch (value) {
            case Value.OnHeap(byte[] bytes) -> fingerprint(bytes);
            case Value.InFile place -> fingerprint(place.length(), place.checksum());
        });
    }

    /** Returns a value's length and checksum in one number. */
    public static long fingerprint(byte[] value) {
        return fingerprint(value.length, Checksum.of(value));
    }

    public synchronized SortedMap<String, byte[]> scan(String prefix) throws IOException {
        SortedMap<String, byte[]> found = new TreeMap<>();
        for (String key : sizes(prefix).keySet()) {
            found.put(key, get(key).orElseThrow());
        }
        return found;
    }

    public synchronized Position position() {
        return position;
    }

    /** Returns when the last change was made, by its leader's clock, or 0 if there was none. */
    public long changedAtMillis() {
        return changedAtMillis;
    }

    /** Returns how much of the files has gone out of use since the last snapshot, and waits for the next. */
    public synchronized long freedBytes() {
        return freedBytes;
    }

    /** Applies {@link Changes} that were made at a time. */
    public synchronized void apply(byte[] changes, long madeAtMillis) throws IOException {
        if (changes.length > 0) {
            Changes.read(new DataInputStream(new ByteArrayInputStream(changes)), this::put);
            changedAtMillis = madeAtMillis;
        }
    }

    public synchronized void moveTo(Position reached) {
        position = reached;
    }

    /** Moves the latest values from the heap to a file, if they are enough for one. */
    public void spill() throws IOException {
        if (heapBytes() >= ValueFiles.FILE_BYTES) {
            moveToNewFile(List.of());
        }
    }

    /** Returns a digest of all keys and values. Reads no file. */
    public long digest() {
        Hasher hasher = Hashing.sha256().newHasher();
        fingerprints("")
                .forEach((key, print) ->
                        hasher.putInt(key.length()).putUnencodedChars(key).putLong(print));
        return hasher.hash().asLong();
    }

    /** Returns the size of all values. */
    public synchronized long bytes() {
        return entries.values().stream().mapToLong(Value::length).sum();
    }

    /** Throws {@link DamageException} if a file of values is missing or has changed. */
    public void verifyFiles() throws IOException {
        for (long file : index().usedBytesByFile().keySet()) {
            TableSnapshot.verify(files.path(file));
        }
    }

    ValueFiles files() {
        return files;
    }

    /** Sets a value, or with null deletes it. */
    void put(String key, byte @Nullable [] bytes) {
        set(key, bytes == null ? null : new Value.OnHeap(bytes));
    }

    /** Leaves no value on the heap, takes along what is left in mostly unused files, and returns the index. */
    TableIndex compact() throws IOException {
        moveToNewFile(index().sparseFiles());
        return index();
    }

    synchronized void noteSnapshot() {
        freedBytes = 0;
    }

    private static long fingerprint(int length, int checksum) {
        return (long) length << Integer.SIZE | Integer.toUnsignedLong(checksum);
    }

    private <T> SortedMap<String, T> describe(String prefix, Function<Value, T> description) {
        SortedMap<String, T> found = new TreeMap<>();
        entries.tailMap(prefix).entrySet().stream()
                .takeWhile(entry -> entry.getKey().startsWith(prefix))
                .forEach(entry -> found.put(entry.getKey(), description.apply(entry.getValue())));
        return found;
    }

    private void moveToNewFile(Collection<Long> emptied) throws IOException {
        List<String> keys = new ArrayList<>();
        List<byte[]> values = new ArrayList<>();
        for (Map.Entry<String, Value> entry : index().entries().entrySet()) {
            if (!(entry.getValue() instanceof Value.InFile place) || emptied.contains(place.file())) {
                keys.add(entry.getKey());
                values.add(get(entry.getKey()).orElseThrow());
            }
        }
        List<Value.InFile> places = keys.isEmpty() ? List.of() : files.write(values);
        for (int i = 0; i < keys.size(); i++) {
            set(keys.get(i), places.get(i));
        }
    }

    synchronized void set(String key, @Nullable Value value) {
        switch (value == null ? entries.remove(key) : entries.put(key, value)) {
            case null -> {}
            case Value.OnHeap old -> heapBytes -= old.length();
            case Value.InFile old -> freedBytes += old.length();
        }
        heapBytes += value instanceof Value.OnHeap ? value.length() : 0;
    }

    private synchronized long heapBytes() {
        return heapBytes;
    }

    synchronized TableIndex index() {
        return new TableIndex(position, changedAtMillis, new TreeMap<>(entries));
    }
}
