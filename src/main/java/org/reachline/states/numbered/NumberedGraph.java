package org.reachline.states.numbered;

import static com.google.common.base.Preconditions.checkNotNull;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Streams;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.reachline.model.Model;
import org.reachline.model.task.Task;
import org.reachline.platform.concurrent.Parallel;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.NumberWriter;
import org.reachline.platform.store.ScratchFile;
import org.reachline.semantics.step.Nets;
import org.reachline.states.part.GraphManifest;
import org.reachline.states.part.GraphSource;
import org.reachline.states.part.MarkingKeys;
import org.reachline.states.part.PartName;

/**
 * The states of a model's kept graph, with ids from 0 and without gaps. It lies in temporary files, and so may be larger than the memory.
 * Thread-safe, but it is closed only once nobody reads it.
 *
 * <p>States are <i>ranked</i> by their configuration, then by their tokens, place by place, and then by their clocks, in the {@link ClockOrders}.
 * A state's id is its rank less that of the initial state, where the first rank follows the last. So ids do not depend on who found
 * the states, or on how they were cut into parts.
 */
public final class NumberedGraph implements AutoCloseable {
    /** Is raised whenever the same graph could get other ids. */
    private static final int NUMBERING_VERSION = 2;

    /** With its share of the nodes, and of those that {@link org.reachline.states.symbolic.SortedLevels} adds. */
    private static final int BYTES_PER_BRANCH = 40;

    /** A part is held in several forms on its way into the files. */
    private static final int HEAP_PER_SCRATCH_BYTE = 3;

    private static final long BYTES_FOR_REWRITING = 32 << 20;

    final Nets nets;
    final RankedSets sets;

    /** By rising configurations. Those without states have none. */
    final SortedMap<Integer, MarkingTable> tables = new TreeMap<>();

    private final Arena arena;
    private final Path scratchFolder;
    private final long states;
    private final long initialRank;

    /** What work on a graph may use. */
    public record Means(Path scratchFolder, int threads, MemoryPool memory) {
        /** A thread that walks the graph holds a row group of two files, and the steps that it knows. */
        private static final long BYTES_PER_WALKER = 32 << 20;

        /** Returns how many of the threads the memory suffices for, at least one, if each needs so much. */
        int threadsFor(long bytesEach) {
            return Math.clamp(memory.surelyGrantedBytes() / bytesEach, 1, threads);
        }

        /** Returns how many threads may walk the graph and write what they find. */
        public int walkers() {
            return threadsFor(BYTES_PER_WALKER);
        }
    }

    private record Reading(GraphManifest.Section section, MarkingKeys keys, PartName part) {}

    /**
     * Reads all parts of a graph.
     *
     * @throws LostPartException if one of them is gone or damaged
     */
    public static NumberedGraph load(Model model, GraphManifest manifest, GraphSource source, Means means) {
        Arena arena = Arena.ofShared();
        try {
            return new NumberedGraph(model, manifest, source, means, arena);
        } catch (RuntimeException | Error failure) {
            arena.close();
            throw failure;
        }
    }

    private NumberedGraph(Model model, GraphManifest manifest, GraphSource source, Means means, Arena arena) {
        this.arena = arena;
        scratchFolder = means.scratchFolder();
        nets = new Nets(Task.of(model));
        states = manifest.states();
        int[][] clockOrders = ClockOrders.of(model);
        List<MarkingKeys> keys =
                manifest.sections().stream().map(NumberedGraph::keysOf).toList();
        List<Reading> readings = Streams.zip(
                        manifest.sections().stream(),
                        keys.stream(),
                        (section, own) -> section.parts().stream().map(part -> new Reading(section, own, part)))
                .flatMap(own -> own)
                .toList();
        try (ScratchFile runFile = new ScratchFile(means.scratchFolder());
                ScratchFile setFile = new ScratchFile(means.scratchFolder());
                Arena merging = Arena.ofConfined()) {
            MarkingRun.Writer writer = new MarkingRun.Writer(nets, runFile, setFile, means.memory());
            ListMultimap<Integer, MarkingRun> runs = Multimaps.index(
                    Parallel.map(
                            readings,
                            means.threadsFor(BYTES_FOR_REWRITING
                                    + HEAP_PER_SCRATCH_BYTE
                                            * manifest.parts().stream()
                                                    .mapToLong(NumberedGraph::scratchBytes)
                                                    .max()
                                                    .orElse(1)),
                            next -> writer.write(
                                    source.load(next.part()),
                                    next.section(),
                                    next.keys(),
                                    clockOrders[next.section().configuration()])),
                    MarkingRun::configuration);
            sets = new RankedSets(setFile.map(arena));
            MemorySegment runWords = runFile.map(merging);
            long rank = 0;
            for (int index = 0; index < keys.size(); index++) {
                GraphManifest.Section section = manifest.sections().get(index);
                List<MarkingRun> own = runs.get(section.configuration());
                try (ScratchFile rows = new ScratchFile(means.scratchFolder())) {
                    new RunMerger(runWords, own, keys.get(index)).mergeInto(rows, rank);
                    rank += section.states();
                    tables.put(
                            section.configuration(),
                            new MarkingTable(
                                    section.configuration(),
                                    keys.get(index),
                                    clockOrders[section.configuration()],
                                    rows.map(arena),
                                    rank));
                }
            }
        }
        initialRank = rankOfDeclared(model.initial());
    }

    /** Returns about the most room that the temporary files of a graph take. */
    public static long scratchBytes(GraphManifest manifest) {
        return manifest.parts().stream().mapToLong(NumberedGraph::scratchBytes).sum();
    }

    public Model model() {
        return nets.task().model();
    }

    public long states() {
        return states;
    }

    /** Returns bytes that are equal if two kept graphs of one model give their states the same ids. */
    public byte[] numbering() {
        NumberWriter out = new NumberWriter().write(NUMBERING_VERSION);
        tables.values()
                .forEach(table ->
                        out.write(table.configuration).write(table.endRank).writeList(table.timedPlaces));
        return out.toBytes();
    }

    /** Returns a temporary file beside the graph's own. */
    public ScratchFile newScratchFile() {
        return new ScratchFile(scratchFolder);
    }

    /** Returns a table of zeros in a temporary file, which lasts until the graph is closed. */
    public MemorySegment newWordForEachState() {
        try (ScratchFile file = newScratchFile()) {
            return file.appendZeros(states * Long.BYTES, arena);
        }
    }

    @Override
    public void close() {
        arena.close();
    }

    long idOf(long rank) {
        return rank - initialRank + (rank < initialRank ? states : 0);
    }

    long rankOf(long id) {
        return id + initialRank - (id >= states - initialRank ? states : 0);
    }

    MarkingTable tableOf(int configuration) {
        return checkNotNull(tables.get(configuration), MoveTarget.NOT_CLOSED);
    }

    /** Its clocks are all 0, so it is the first state of its marking. */
    private long rankOfDeclared(int configuration) {
        MarkingTable table = tableOf(configuration);
        long[] key = new long[table.keys.words()];
        long row = table.keys.pack(nets.declared(configuration).marking(), key) ? table.find(key, 0) : -1;
        checkState(row >= 0, MoveTarget.NOT_CLOSED);
        return table.firstRank(row);
    }

    private static long scratchBytes(PartName part) {
        return (long) BYTES_PER_BRANCH * part.branches()
                + 2L * Long.BYTES * MarkingTable.strideOf(new MarkingKeys(part.widths())) * part.markings();
    }

    /** Returns keys in the model's order of places, with room for all markings of a section. */
    private static MarkingKeys keysOf(GraphManifest.Section section) {
        int[] widths = new int[section.places().length];
        for (PartName part : section.parts()) {
            for (int place = 0; place < widths.length; place++) {
                widths[section.places()[place]] = Math.max(widths[section.places()[place]], part.widths()[place]);
            }
        }
        return new MarkingKeys(widths);
    }
}
