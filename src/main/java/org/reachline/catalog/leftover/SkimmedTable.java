package org.reachline.catalog.leftover;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.reachline.catalog.protocol.FingerprintPage;
import org.reachline.catalog.protocol.ValuePage;

/** A table that is compared by its fingerprints alone. That reads no value, and misses one difference in 2^32. */
record SkimmedTable(PagedTable table) implements PagedTable {
    @Override
    public FingerprintPage fingerprintPage(String prefix, String after) throws IOException {
        return table.fingerprintPage(prefix, after);
    }

    @Override
    public ValuePage valuePage(List<String> keys) throws IOException {
        return table.valuePage(keys);
    }

    @Override
    public Map<String, byte[]> valuesToCompare(List<String> keys) {
        return Map.of();
    }
}
