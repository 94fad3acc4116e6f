package org.reachline.cluster.export;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.check.export.parquet.GraphStretches;
import org.reachline.check.export.parquet.StretchWriter;
import org.reachline.check.plan.WholeGraphs;
import org.reachline.cluster.protocol.PackedSources;
import org.reachline.model.Model;
import org.reachline.model.language.ModelReader;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.platform.concurrent.ThreadPools;
import org.reachline.platform.concurrent.ThreadStarter;
import org.reachline.platform.failure.OptionalWork;
import org.reachline.platform.memory.JobBudget;
import org.reachline.platform.store.ScratchFile;
import org.reachline.states.numbered.IdRange;
import org.reachline.states.numbered.NumberedGraph;
import org.reachline.states.part.GraphManifest;
import org.reachline.states.part.GraphSource;
import org.reachline.states.part.LostPartException;

/** The graph that a node holds for an export, and the files that it has made of it but not yet given away. One thread uses it. */
final class LoadedGraph implements AutoCloseable {
    private static final int CHUNK_BYTES = 2 << 20;

    /** The graph's files may take this part of the free disk, which the catalog and the store need too. */
    private static final double MOST_OF_FREE_DISK = 0.5;

    /** An export asks for one stretch a thread. A few more may be those of one that was killed. */
    private static final int STRETCHES_PER_THREAD = 4;

    /** The work may recurse once for each clock, or for each rival in a step. */
    private static final long STACK_BYTES = 256L << 20;

    final String digest;

    private final NumberedGraph.Means means;
    private final ExecutorService threads;
    private final CompletableFuture<StretchWriter> writer;
    private final Map<IdRange, Stretch> stretches = new HashMap<>();
    private volatile @Nullable NumberedGraph graph;
    private volatile boolean closed;

    private record Stretch(List<ScratchFile> files, CompletableFuture<Long> edges) {
        void close() {
            files.forEach(ScratchFile::close);
        }
    }

    LoadedGraph(String digest, PackedSources sources, GraphSource source, NumberedGraph.Means means) {
        this.digest = digest;
        this.means = means;
        threads = ThreadPools.withStacks("export-", means.walkers(), STACK_BYTES);
        writer = start(() -> new JobBudget().call(() -> load(ModelReader.read(sources.unpack()), source)));
    }

    CompletableFuture<?> loading() {
        return writer;
    }

    /** Starts on a stretch's files unless it has, and completes once they are made. The graph is loaded. */
    CompletableFuture<?> making(IdRange ids) {
        StretchWriter loaded = writer.resultNow();
        checkArgument(ids.end() <= loaded.states(), "the graph has no such states");
        checkState(
                stretches.containsKey(ids) || stretches.size() < STRETCHES_PER_THREAD * means.threads(),
                "it has too many stretches");
        return stretches
                .computeIfAbsent(ids, _ -> {
                    List<ScratchFile> files = Stream.generate(() -> new ScratchFile(means.scratchFolder()))
                            .limit(3)
                            .toList();
                    return new Stretch(files, start(() -> write(loaded, ids, files)));
                })
                .edges();
    }

    /**
     * Returns some bytes of files that are made, and forgets those with their last. Another export that wants them too is told to ask
     * again, and then gets the same bytes made anew.
     */
    StretchReply take(IdRange ids, long offset) {
        Stretch stretch = stretches.get(ids);
        if (stretch == null || !stretch.edges().isDone()) {
            return new StretchReply.Working();
        }
        long edges = stretch.edges().join();
        List<ScratchFile> files = stretch.files();
        int index = 0;
        long start = offset;
        while (index < files.size() - 1 && start >= files.get(index).length()) {
            start -= files.get(index++).length();
        }
        ScratchFile file = files.get(index);
        byte[] bytes = file.read(start, (int) Math.min(CHUNK_BYTES, file.length() - start));
        boolean last = index == files.size() - 1 && start + bytes.length == file.length();
        if (last) {
            stretches.remove(ids);
            stretch.close();
        }
        return new StretchReply.Bytes(bytes, index, last ? edges : null);
    }

    /** Returns at once, and frees everything when the work has noticed. */
    @Override
    public void close() {
        closed = true;
        List<Stretch> left = List.copyOf(stretches.values());
        stretches.clear();
        threads.shutdown();
        ThreadStarter.start("export-end", () -> {
            threads.close();
            var _ = OptionalWork.run("the files of an export", () -> {
                Optional.ofNullable(graph).ifPresent(NumberedGraph::close);
                left.forEach(Stretch::close);
            });
        });
    }

    private <T> CompletableFuture<T> start(Supplier<T> work) {
        return CompletableFuture.supplyAsync(() -> Interruption.call(() -> closed, work), threads);
    }

    private StretchWriter load(Model model, GraphSource source) {
        GraphManifest manifest = source.manifest(WholeGraphs.subjectOf(model)).orElseThrow(LostPartException::new);
        checkState(
                NumberedGraph.scratchBytes(manifest)
                        <= MOST_OF_FREE_DISK * means.scratchFolder().toFile().getUsableSpace(),
                "its disk is too full");
        NumberedGraph loaded = NumberedGraph.load(model, manifest, source, means);
        graph = loaded;
        StretchWriter made = new GraphStretches(loaded);
        checkState(made.graph().equals(digest), "its graph has other ids");
        return made;
    }

    private static long write(StretchWriter writer, IdRange ids, List<ScratchFile> files) {
        try (OutputStream states = files.get(0).appender();
                OutputStream edges = files.get(1).appender();
                OutputStream steps = files.get(2).appender()) {
            return writer.write(ids, states, edges, steps);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
