package org.reachline.check.plan;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Maps;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.reachline.check.Answer;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.canonical.TaskBytes;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Task;
import org.reachline.model.task.Verdict;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.store.PiecewiseStore;
import org.reachline.platform.store.Store;

/**
 * The outcomes and graphs in a store, and the modules that it has seen. Thread-safe; reads may block, and writes go
 * on in the background.
 */
final class StoredResults implements AutoCloseable {
    private static final byte[] OUTCOME = "outcome 4 ".getBytes(StandardCharsets.US_ASCII);
    private static final byte[] GRAPH = "graph 5 ".getBytes(StandardCharsets.US_ASCII);
    private static final byte[] UNKEPT = "unkept 1 ".getBytes(StandardCharsets.US_ASCII);
    private static final byte[] COMPOSED = "composed 1 ".getBytes(StandardCharsets.US_ASCII);
    private static final byte[] LEMMAS = "lemmas 2 ".getBytes(StandardCharsets.US_ASCII);
    private static final byte[] LISTING = "listing 1 ".getBytes(StandardCharsets.US_ASCII);
    private static final byte[] COUNTED = "counted 1 ".getBytes(StandardCharsets.US_ASCII);
    private static final byte[] ORDER = "order 1 ".getBytes(StandardCharsets.US_ASCII);
    private static final byte[] MODULE = "module 1 ".getBytes(StandardCharsets.US_ASCII);

    private static final int PIECE_BYTES = 4 << 20;

    private final WriteBehind store;
    private final StoredVerdicts verdicts;

    private final Store direct;

    /** For graphs and lemmas. */
    private final Store pieces;

    StoredResults(Store store) {
        this.store = new WriteBehind(store);
        direct = store;
        verdicts = new StoredVerdicts(this.store);
        pieces = new PiecewiseStore(store, PIECE_BYTES);
    }

    /** Looks up the very task, and then its counts and each of its claims apart. */
    Remainder remainder(byte[] task) {
        Optional<Outcome> whole = outcome(task);
        if (whole.isPresent()) {
            return new Remainder(task, List.of(), whole.map(Answer::reusing));
        }
        Task decoded = CanonicalTask.decode(task);
        if (decoded.claims().isEmpty()) {
            return Remainder.allOf(task);
        }
        List<Verdict> known = verdicts.of(decoded);
        List<Integer> open = IntStream.range(0, known.size())
                .filter(index -> known.get(index).equals(Verdict.UNDECIDED))
                .boxed()
                .toList();
        if (open.size() == known.size()) {
            return Remainder.allOf(task);
        }
        byte[] rest = TaskBytes.of(task).asking(open);
        Remainder left = new Remainder(rest, known, Optional.empty());
        return new Remainder(rest, known, outcome(rest).map(Answer::reusing).map(left::completed));
    }

    Optional<Outcome> outcome(byte[] task) {
        return store.get(Bytes.concat(OUTCOME, task)).map(bytes -> Cbor.read(bytes, Outcome.class));
    }

    /** The graph of a later task with these dynamics replaces an earlier one. */
    Optional<KeptGraph> graph(TaskDynamics dynamics) {
        return pieces.getLatest(Bytes.concat(GRAPH, dynamics.bytes())).map(bytes -> Cbor.read(bytes, KeptGraph.class));
    }

    /** Runs work that ends in {@link #storeGraph} or {@link #storeLemmas}, and that closing waits for. */
    void inBackground(Runnable work) {
        store.execute(work);
    }

    /** Blocks until it is stored. */
    void storeGraph(TaskDynamics dynamics, KeptGraph graph) {
        pieces.put(Bytes.concat(GRAPH, dynamics.bytes()), Cbor.write(graph));
    }

    /** Tells whether a task with these dynamics has ended without its graph. */
    boolean wasUnkept(TaskDynamics dynamics) {
        return pieces.get(Bytes.concat(UNKEPT, dynamics.bytes())).isPresent();
    }

    /** The note has a key of its own, so that it never replaces a graph. Blocks until it is stored. */
    void noteUnkept(TaskDynamics dynamics) {
        pieces.put(Bytes.concat(UNKEPT, dynamics.bytes()), new byte[0]);
    }

    /** Tells whether a composition of these dynamics has kept its graph, whichever task's graph has replaced that. */
    boolean wasComposed(TaskDynamics dynamics) {
        return pieces.get(Bytes.concat(COMPOSED, dynamics.bytes())).isPresent();
    }

    /** Blocks until it is stored. */
    void noteComposed(TaskDynamics dynamics) {
        pieces.put(Bytes.concat(COMPOSED, dynamics.bytes()), new byte[0]);
    }

    Optional<StoredLemmas.Value> lemmas(byte[] cluster, int slot) {
        return pieces.getLatest(Bytes.concat(LEMMAS, Ints.toByteArray(slot), cluster))
                .map(bytes -> Cbor.read(bytes, StoredLemmas.Value.class));
    }

    /** Blocks until it is stored. */
    void storeLemmas(byte[] cluster, int slot, StoredLemmas.Value value) {
        pieces.put(Bytes.concat(LEMMAS, Ints.toByteArray(slot), cluster), Cbor.write(value));
    }

    Optional<NarrowerClusters.Listing> listing(long shape) {
        return pieces.getLatest(Bytes.concat(LISTING, Longs.toByteArray(shape)))
                .map(bytes -> Cbor.read(bytes, NarrowerClusters.Listing.class));
    }

    /** Blocks until it is stored. Of two changes at once, one may be lost. */
    void updateListing(long shape, Function<Optional<NarrowerClusters.Listing>, NarrowerClusters.Listing> change) {
        pieces.put(Bytes.concat(LISTING, Longs.toByteArray(shape)), Cbor.write(change.apply(listing(shape))));
    }

    Optional<SharedCount.Counted> counted(byte[] task) {
        return pieces.getLatest(Bytes.concat(COUNTED, task)).map(bytes -> Cbor.read(bytes, SharedCount.Counted.class));
    }

    /** Blocks until it is stored. */
    void storeCounted(byte[] task, SharedCount.Counted note) {
        pieces.put(Bytes.concat(COUNTED, task), Cbor.write(note));
    }

    /** See {@link org.reachline.compose.CountSharing#usualOrderWork}. */
    long usualOrderWork(long outline) {
        return pieces.getLatest(Bytes.concat(ORDER, Longs.toByteArray(outline)))
                .map(Longs::fromByteArray)
                .orElse(0L);
    }

    /** Blocks until it is stored. */
    void storeUsualOrderWork(long outline, long work) {
        pieces.put(Bytes.concat(ORDER, Longs.toByteArray(outline)), Longs.toByteArray(work));
    }

    /** Returns the saves of this very task's composition. */
    SavedCounts savedCounts(byte[] task) {
        return new SavedCounts(direct, task);
    }

    /** Returns those of some instances, with the hashes of their modules, whose modules were never put. */
    Map<String, Long> unseenModules(Map<String, Long> hashesByPath) {
        Set<Long> unseen = new HashSet<>(hashesByPath.values());
        unseen.removeIf(hash -> store.wasPut(moduleKey(hash)));
        return Maps.filterValues(hashesByPath, unseen::contains);
    }

    void putModules(Collection<Long> hashes) {
        Set.copyOf(hashes).forEach(hash -> store.put(moduleKey(hash), new byte[0]));
    }

    void putOutcome(byte[] task, Outcome outcome) {
        checkArgument(outcome.definitive(), "only a definitive outcome may be stored");
        store.put(Bytes.concat(OUTCOME, task), Cbor.write(outcome));
        if (!outcome.verdicts().isEmpty()) {
            putOutcome(TaskBytes.of(task).plain(), outcome.withVerdicts(List.of()));
            verdicts.add(CanonicalTask.decode(task), outcome.verdicts());
        }
    }

    @Override
    public void close() {
        store.close();
    }

    private static byte[] moduleKey(long hash) {
        return Bytes.concat(MODULE, Longs.toByteArray(hash));
    }
}
