package org.reachline.catalog.disk;

import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.reachline.catalog.protocol.Position;

/** The catalog's keys and values as of one position in the log. Thread-safe; a reader sees all of a write or none. */
public final class Table {
    private final NavigableMap<String, byte[]> entries = new TreeMap<>();
    private Position position = Position.NONE;
    private long changedAtMillis;

    public synchronized Optional<byte[]> get(String key) {
        return Optional.ofNullable(entries.get(key));
    }

    public synchronized SortedMap<String, byte[]> scan(String prefix) {
        SortedMap<String, byte[]> found = new TreeMap<>();
        entries.tailMap(prefix).entrySet().stream()
                .takeWhile(entry -> entry.getKey().startsWith(prefix))
                .forEach(entry -> found.put(entry.getKey(), entry.getValue()));
        return found;
    }

    public synchronized Position position() {
        return position;
    }

    /** Returns when the last change was made, by its leader's clock, or 0 if there was none. */
    public synchronized long changedAtMillis() {
        return changedAtMillis;
    }

    /** Applies {@link Changes} that were made at a time. */
    public synchronized void apply(byte[] changes, long madeAtMillis) throws IOException {
        if (changes.length > 0) {
            Changes.apply(new DataInputStream(new ByteArrayInputStream(changes)), entries);
            changedAtMillis = madeAtMillis;
        }
    }

    public synchronized void moveTo(Position reached) {
        position = reached;
    }

    /** Returns a copy that shares the values. */
    public synchronized Table copy() {
        Table copy = new Table();
        copy.entries.putAll(entries);
        copy.position = position;
        copy.changedAtMillis = changedAtMillis;
        return copy;
    }

    synchronized void writeTo(DataOutputStream output) throws IOException {
        output.writeLong(position.term());
        output.writeLong(position.index());
        output.writeLong(changedAtMillis);
        Changes.write(entries, Set.of(), output);
    }

    static Table readFrom(DataInputStream input) throws IOException {
        Table table = new Table();
        table.position = new Position(input.readLong(), input.readLong());
        table.changedAtMillis = input.readLong();
        Changes.apply(input, table.entries);
        return table;
    }
}
