package org.reachline.catalog.leftover;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.reachline.catalog.protocol.FingerprintPage;
import org.reachline.catalog.protocol.ValuePage;

/**
 * A table of which only the first values are compared by their bytes. The others go by their fingerprints, which reads
 * nothing, and misses one difference in 2^32. For one thread.
 */
final class SkimmedTable implements PagedTable {
    static final int MOST_VALUES_COMPARED = 2_048;

    private final PagedTable table;
    private long compared;

    SkimmedTable(PagedTable table) {
        this.table = table;
    }

    /** Tells whether every comparison so far went by the bytes. */
    boolean wasExact() {
        return compared <= MOST_VALUES_COMPARED;
    }

    @Override
    public FingerprintPage fingerprintPage(String prefix, String after) throws IOException {
        return table.fingerprintPage(prefix, after);
    }

    @Override
    public ValuePage valuePage(List<String> keys) throws IOException {
        return table.valuePage(keys);
    }

    @Override
    public Map<String, byte[]> valuesToCompare(List<String> keys) throws IOException {
        compared += keys.size();
        return wasExact() ? table.valuesToCompare(keys) : Map.of();
    }
}
