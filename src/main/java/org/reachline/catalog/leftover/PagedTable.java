package org.reachline.catalog.leftover;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
    int KEYS_COMPARED_AT_ONCE = 256;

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
        List<String> differing = new ArrayList<>();
        SortedMap<String, Long> fingerprints = fingerprints(prefix);
        for (List<String> keys : Iterables.partition(fingerprints.keySet(), KEYS_COMPARED_AT_ONCE)) {
            Map<String, byte[]> values = valuesToCompare(keys);
            for (String key : keys) {
                byte[] value = values.get(key);
                if (other.apply(key)
                        .filter(own -> value == null
                                ? Objects.equals(fingerprints.get(key), Table.fingerprint(own))
                                : Arrays.equals(own, value))
                        .isEmpty()) {
                    differing.add(key);
                }
            }
        }
        return differing;
    }

    /** Returns the values that are whole. {@link #differing} goes by the fingerprints of the others. */
    default Map<String, byte[]> valuesToCompare(List<String> keys) throws IOException {
        try {
            return read(keys);
        } catch (DamageException _) {
            Map<String, byte[]> whole = new HashMap<>();
            for (String key : keys) {
                readIfWhole(key).ifPresent(value -> whole.put(key, value));
            }
            return whole;
        }
    }
}
