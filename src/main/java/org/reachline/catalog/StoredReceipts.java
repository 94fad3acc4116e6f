package org.reachline.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import org.reachline.catalog.leftover.MergeReceipts;

/** Keeps each receipt under a key. A later {@linkplain HistoryGaps gap} voids it, since a damaged copy may have lost only the jobs. */
public record StoredReceipts(Catalog.Lead lead) implements MergeReceipts {
    private static final String PREFIX = "catalog/receipt/";

    @Override
    public boolean has(String handle) {
        return lead.get(PREFIX + handle)
                .filter(gaps -> Arrays.equals(gaps, digestOfGaps()))
                .isPresent();
    }

    @Override
    public void add(String handle) {
        var _ = lead.write(Map.of(PREFIX + handle, digestOfGaps()), Set.of());
    }

    private byte[] digestOfGaps() {
        return Hashing.sha256()
                .hashString(String.join(" ", HistoryGaps.of(lead)), UTF_8)
                .asBytes();
    }
}
