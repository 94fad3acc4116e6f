package org.reachline.check;

import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.reachline.canonical.CanonicalTask;
import org.reachline.encoding.PackedGraphs;
import org.reachline.explore.Exploration;
import org.reachline.explore.node.LocalExplorer;
import org.reachline.store.Store;
import org.reachline.task.CheckOptions;
import org.reachline.task.MemoryPool;

/** This machine's explorers, made when first needed: one that uses stored spaces, and one that never does. */
final class LocalExplorers implements LocalEngine, AutoCloseable {
    private final Path folder;
    private final MemoryPool memory;
    private final Store store;
    private final Map<Store, LocalExplorer> explorers = new ConcurrentHashMap<>();

    LocalExplorers(Path folder, MemoryPool memory, Store store) {
        this.folder = folder;
        this.memory = memory;
        this.store = store;
    }

    @Override
    public Exploration start(byte[] task, CheckOptions options, int threads) {
        return explorers
                .computeIfAbsent(options.reuse() ? store : Store.NONE, this::open)
                .start(task, options, threads);
    }

    @Override
    public void close() {
        explorers.values().forEach(LocalExplorer::close);
    }

    private LocalExplorer open(Store spaces) {
        return new LocalExplorer(folder, memory, CanonicalTask::decode, task -> new PackedGraphs(task, spaces));
    }
}
