package org.reachline.catalog.leftover;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import org.reachline.catalog.disk.DamageException;
import org.reachline.catalog.disk.Table;
import org.reachline.catalog.protocol.FingerprintPage;
import org.reachline.catalog.protocol.ValuePage;

/** Cuts a table on this node into pages. */
public record LocalPagedTable(Table table) implements PagedTable {
    private static final int PAGE_KEYS = 50_000;

    /** A page takes no further value once it has this much. */
    private static final int PAGE_BYTES = 8 << 20;

    @Override
    public FingerprintPage fingerprintPage(String prefix, String after) {
        SortedMap<String, Long> rest = table.fingerprints(prefix).tailMap(after + '\0');
        boolean last = rest.size() <= PAGE_KEYS;
        return new FingerprintPage(last ? rest : rest.headMap(Iterables.get(rest.keySet(), PAGE_KEYS)), last);
    }

    @Override
    public ValuePage valuePage(List<String> keys) throws IOException {
        Map<String, byte[]> values = new HashMap<>();
        int answered = 0;
        try {
            for (long bytes = 0; answered < keys.size() && bytes < PAGE_BYTES; answered++) {
                Optional<byte[]> value = table.get(keys.get(answered));
                if (value.isPresent()) {
                    values.put(keys.get(answered), value.get());
                    bytes += value.get().length;
                }
            }
        } catch (DamageException e) {
            return new ValuePage(Map.of(), 0, String.valueOf(e.getMessage()));
        }
        return new ValuePage(values, answered, null);
    }
}
