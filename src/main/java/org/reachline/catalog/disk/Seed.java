package org.reachline.catalog.disk;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import org.reachline.catalog.protocol.Position;

/**
 * The contents with which a group starts. A member that has most of them already links its files of values, which never
 * change, and so needs little time and room.
 *
 * @param fingerprints all keys, with the {@linkplain Table#fingerprint fingerprint} of each one's value
 */
public record Seed(Position position, long changedAtMillis, SortedMap<String, Long> fingerprints) {
    private static final int BATCH_BYTES = 8 << 20;
    private static final int BATCH_KEYS = 5_000;

    /** Gives the values that the member lacks. */
    public interface Lender {
        Map<String, byte[]> values(List<String> keys) throws IOException;
    }

    /**
     * Writes a new copy's first snapshot.
     *
     * @param own is read from a snapshot whose files have proved sound
     */
    public void writeTo(Copy draft, Table own, Lender lender, Map<String, byte[]> additions) throws IOException {
        SortedMap<String, Value> held = own.index().entries();
        SortedMap<String, Long> heldPrints = own.fingerprints("");
        Table table = draft.snapshots().newTable(position, changedAtMillis);
        Set<Long> linked = new HashSet<>();
        List<String> lacking = new ArrayList<>();
        long lackingBytes = 0;
        for (Map.Entry<String, Long> wanted : fingerprints.entrySet()) {
            Value value = held.get(wanted.getKey());
            if (wanted.getValue().equals(heldPrints.get(wanted.getKey()))) {
                if (value instanceof Value.InFile place && linked.add(place.file())) {
                    table.files().link(own.files(), place.file());
                }
                table.set(wanted.getKey(), value);
                table.spill();
                continue;
            }
            lacking.add(wanted.getKey());
            lackingBytes += wanted.getValue() >> Integer.SIZE;
            if (lackingBytes >= BATCH_BYTES || lacking.size() == BATCH_KEYS) {
                borrow(lacking, lender, table);
                lackingBytes = 0;
            }
        }
        borrow(lacking, lender, table);
        additions.forEach(table::put);
        TableSnapshot snapshot = draft.snapshots().write(table);
        draft.spareSnapshot().linkFrom(own.files().folder().resolveSibling(Copy.SPARE), snapshot.valueFiles());
    }

    /** Writes the first snapshot of a catalog that holds nothing. */
    public static void writeEmpty(Copy draft) throws IOException {
        var _ = draft.snapshots().write(draft.snapshots().newTable(new Position(1, Position.SEED_INDEX), 0));
    }

    /** Empties the list of keys. */
    private void borrow(List<String> keys, Lender lender, Table table) throws IOException {
        Map<String, byte[]> values = lender.values(keys);
        for (String key : keys) {
            byte[] value = values.get(key);
            if (value == null || !Objects.equals(fingerprints.get(key), Table.fingerprint(value))) {
                throw new IOException("the lent copy has changed");
            }
            table.put(key, value);
        }
        keys.clear();
        table.spill();
    }
}
