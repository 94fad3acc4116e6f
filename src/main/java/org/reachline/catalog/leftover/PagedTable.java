package org.reachline.catalog.leftover;

import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.reachline.catalog.disk.DamageException;
import org.reachline.catalog.disk.Table;
import org.reachline.catalog.protocol.FingerprintPage;
import org.reachline.catalog.protocol.ValuePage;

/** A table that never changes, and is read in pages that each fit into a message. Calls block. */
public interface PagedTable {

    /** Returns the next keys with a prefix that come after a key. */
    FingerprintPage fingerprintPage(String prefix, String after) throws IOException;

    ValuePage valuePage(List<String> keys) throws IOException;

    /** Returns the keys with a prefix, and the {@link Table#fingerprint} of each one's value. */
    default SortedMap<String, Long> fingerprints(String prefix) throws IOException {
        SortedMap<String, Long> all = new TreeMap<>();
        FingerprintPage page;
        do {
            page = fingerprintPage(prefix, all.isEmpty() ? "" : all.lastKey());
            all.putAll(page.fingerprints());
        } while (!page.last());
        return all;
    }

    /** Returns the values of those keys that exist. Throws {@link DamageException} if one is damaged. */
    default Map<String, byte[]> read(Collection<String> keys) throws IOException {
        Map<String, byte[]> values = new HashMap<>();
        for (List<String> left = List.copyOf(keys); !left.isEmpty(); ) {
            ValuePage page = valuePage(left);
            if (page.damage() != null) {
                throw new DamageException(page.damage());
            }
            values.putAll(page.values());
            left = left.subList(page.answered(), left.size());
        }
        return values;
    }

    /** Returns a value that the caller can do without, unless it is absent or damaged. */
    default Optional<byte[]> readIfWhole(String key) throws IOException {
        return Optional.ofNullable(valuePage(List.of(key)).values().get(key));
    }

    /** Returns the keys with a prefix that another table lacks, or has with another value. */
    default List<String> differing(String prefix, Function<String, Optional<byte[]>> other) throws IOException {
        return fingerprints(prefix).entrySet().stream()
                .filter(entry ->
                        !other.apply(entry.getKey()).map(Table::fingerprint).equals(Optional.of(entry.getValue())))
                .map(Map.Entry::getKey)
                .toList();
    }
}
