package org.reachline.cluster.local;

import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import org.reachline.catalog.Catalog;

/** The catalog of a local check. No later leader will read it, so it stays empty and forgets every write. */
final class NoCatalog implements Catalog.Lead {
    @Override
    public long term() {
        return 0;
    }

    @Override
    public CompletableFuture<Void> ended() {
        return new CompletableFuture<>();
    }

    @Override
    public Optional<byte[]> get(String key) {
        return Optional.empty();
    }

    @Override
    public SortedMap<String, byte[]> scan(String prefix) {
        return Collections.emptySortedMap();
    }

    @Override
    public SortedMap<String, Integer> sizes(String prefix) {
        return Collections.emptySortedMap();
    }

    @Override
    public long freeBytes() {
        return 0;
    }

    @Override
    public CompletableFuture<Void> confirm() {
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<Void> write(Map<String, byte[]> puts, Set<String> deletes) {
        return confirm();
    }
}
