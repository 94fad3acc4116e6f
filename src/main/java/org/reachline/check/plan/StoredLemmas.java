package org.reachline.check.plan;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.reachline.compose.ComposedGraph;
import org.reachline.compose.CountedCluster;
import org.reachline.compose.KeptStates;
import org.reachline.model.canonical.CanonicalNumbering;
import org.reachline.model.task.Task;
import org.reachline.model.task.Verdict;
import org.reachline.platform.failure.OptionalWork;

/**
 * The lemmas that the store has for the clusters of one task, and the way to add its own. A cluster's lemmas, counts and verdicts are
 * one value, which is seen whole or not at all. Thread-safe.
 *
 * <p>The same cluster has other entries in other revisions, so its key has a few slots, and one revision does not push out another's.
 */
final class StoredLemmas {
    private static final int SLOTS = 3;

    private final StoredResults results;
    private final Task task;
    private final Supplier<List<Found>> found;

    /**
     * A cluster's stored value, in the indexes of the task that it was counted in.
     *
     * @param held the claims that hold and that its states decide alone
     */
    record Value(CanonicalNumbering numbering, CountedCluster counted, List<Held> held) {}

    /** The canonical bytes of a claim, and its verdict. */
    record Held(byte[] claim, Verdict verdict) {}

    /** What the slots of a key hold. */
    private record Found(ClusterKey key, List<Stored> slots) {}

    private record Stored(CountedCluster.Known known, List<Held> held) {}

    /** It reads nothing until it is asked, and then looks up all clusters at once. */
    StoredLemmas(StoredResults results, Task task, Executor executor) {
        this.results = results;
        this.task = task;
        found = Suppliers.memoize(() -> ClusterKey.of(task).stream()
                .map(key -> CompletableFuture.supplyAsync(() -> new Found(key, read(key)), executor))
                .toList()
                .stream()
                .map(CompletableFuture::join)
                .toList());
    }

    /** May block. */
    List<CountedCluster.Known> known() {
        return found.get().stream()
                .flatMap(cluster -> cluster.slots().stream())
                .map(Stored::known)
                .toList();
    }

    /** Returns a verdict for each claim, given that one of the {@link #known} clusters has the states that it had. Most are undecided. */
    List<Verdict> verdictsIfUnchanged(CountedCluster.Known unchanged) {
        List<Verdict> verdicts =
                new ArrayList<>(Collections.nCopies(task.claims().size(), Verdict.UNDECIDED));
        for (Found cluster : found.get()) {
            for (Stored stored : cluster.slots()) {
                if (stored.known().equals(unchanged) && !stored.held().isEmpty()) {
                    claimsWithin(cluster.key())
                            .forEach((index, bytes) -> stored.held().stream()
                                    .filter(held -> Arrays.equals(held.claim(), bytes))
                                    .forEach(held -> verdicts.set(index, held.verdict())));
                }
            }
        }
        return verdicts;
    }

    /** Stores the clusters that a composition has counted, and blocks until then. */
    void keep(ComposedGraph graph, List<Verdict> verdicts) {
        graph.clusters()
                .forEach(counted -> found.get().stream()
                        .filter(cluster -> cluster.key()
                                .configurations()
                                .equals(Lists.transform(counted.configurations(), KeptStates::configuration)))
                        .forEach(cluster -> keep(cluster, counted, verdicts)));
    }

    private void keep(Found cluster, CountedCluster counted, List<Verdict> verdicts) {
        List<Held> held = new ArrayList<>();
        claimsWithin(cluster.key()).forEach((index, bytes) -> {
            // The trace of a failure would lead through other clusters.
            if (verdicts.get(index).holds()) {
                held.add(new Held(bytes, verdicts.get(index)));
            }
        });
        int taken = cluster.slots().size();
        int slot = taken < SLOTS ? taken : ThreadLocalRandom.current().nextInt(SLOTS);
        results.storeLemmas(cluster.key(), slot, new Value(cluster.key().numbering(), counted, held));
    }

    private Map<Integer, byte[]> claimsWithin(ClusterKey key) {
        Map<Integer, byte[]> claims = new TreeMap<>();
        for (int index = 0; index < task.claims().size(); index++) {
            int own = index;
            key.bytesIfWithin(task.model(), task.claims().get(index)).ifPresent(bytes -> claims.put(own, bytes));
        }
        return claims;
    }

    /** Slots are filled in order, so the first empty one ends the look-up. */
    private List<Stored> read(ClusterKey key) {
        return IntStream.range(0, SLOTS)
                .mapToObj(slot -> OptionalWork.attempt(
                        "stored lemmas", () -> results.lemmas(key, slot).map(value -> matched(value, key))))
                .takeWhile(Optional::isPresent)
                .map(Optional::orElseThrow)
                .toList();
    }

    private static Stored matched(Value value, ClusterKey key) {
        Renumbering renumbering = new Renumbering(value.numbering(), key.numbering());
        List<CountedCluster.Match> matches = value.counted().configurations().stream()
                .map(kept -> new CountedCluster.Match(
                        renumbering.configuration(kept.configuration()),
                        renumbering.places(kept.configuration()),
                        renumbering.share(kept.configuration(), kept.share())))
                .toList();
        return new Stored(new CountedCluster.Known(value.counted(), matches), value.held());
    }
}
