package org.reachline.testing;

import java.nio.file.Path;
import org.reachline.check.plan.WholeGraphs;
import org.reachline.cluster.local.LocalChecker;
import org.reachline.model.Model;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.CheckOptions;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.Store;
import org.reachline.states.numbered.NumberedGraph;
import org.reachline.states.part.GraphManifest;
import org.reachline.states.part.GraphSource;
import org.reachline.states.part.PartStore;

/** Explores models for their graphs, and loads those. */
public final class KeptGraphs {
    private KeptGraphs() {}

    public static NumberedGraph of(String text, Path folder) {
        return of(text, new MemoryStore(), folder);
    }

    public static NumberedGraph of(String text, Store store, Path folder) {
        ParsedModel parsed = ModelReader.parse(Models.sources(text));
        try (LocalChecker checker = new LocalChecker(folder, store, 2, 1 << 28)) {
            checker.check("model", () -> parsed, CheckOptions.DEFAULT.keepingGraph(CheckOptions.Method.EXPLORE))
                    .result()
                    .join();
        }
        PartStore parts = new PartStore(store);
        return load(
                parsed.model(),
                parts.manifest(WholeGraphs.subjectOf(parsed.model())).orElseThrow(),
                parts,
                folder);
    }

    public static NumberedGraph load(Model model, GraphManifest manifest, GraphSource parts, Path folder) {
        return NumberedGraph.load(model, manifest, parts, new NumberedGraph.Means(folder, 2, new MemoryPool(1 << 28)));
    }
}
