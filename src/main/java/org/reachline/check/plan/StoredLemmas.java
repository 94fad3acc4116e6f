package org.reachline.check.plan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.reachline.compose.CountedCluster;
import org.reachline.compose.KeptStates;
import org.reachline.model.Transition;
import org.reachline.model.canonical.CanonicalNumbering;
import org.reachline.model.task.Task;
import org.reachline.model.task.Verdict;
import org.reachline.platform.failure.OptionalWork;

/**
 * What the store has for one cluster of a task, and the way to add to that. A cluster's lemmas, counts and verdicts are one value, which
 * is seen whole or not at all. Thread-safe.
 *
 * <p>The same cluster has other entries in other revisions, so its key has a few slots, and one revision does not push out another's.
 */
final class StoredLemmas {
    private static final String WHAT = "stored lemmas";
    private static final int SLOTS = 3;

    final ClusterKey key;

    private final StoredResults results;
    private final Task task;
    private final List<Value> slots;

    /** One for each slot, or if there is none those of a cluster with narrower windows. */
    private final List<CountedCluster.Known> known;

    /** The slot that has the states of this very task, once that is known. */
    private volatile @Nullable Slot current;

    /**
     * A stored value, in the indexes of the task that it was counted in.
     *
     * @param held the claims that hold, of those that its states decide alone
     */
    record Value(CanonicalNumbering numbering, CountedCluster counted, List<Held> held) {}

    /** The canonical bytes of a claim, and its verdict. */
    record Held(byte[] claim, Verdict verdict) {}

    private record Slot(int number, Value value) {}

    /** Blocks until it has read the store. What cannot be read is missing. */
    StoredLemmas(StoredResults results, Task task, ClusterKey key) {
        this.results = results;
        this.task = task;
        this.key = key;
        slots = read(key.bytes());
        known = OptionalWork.attempt(
                        WHAT,
                        () -> slots.isEmpty()
                                ? new NarrowerClusters(results)
                                        .of(key)
                                        .map(other -> matched(read(other.key()), other.numbering(), other.takes()))
                                : Optional.of(matched(slots, key.numbering(), Map.of())))
                .orElse(List.of());
    }

    List<CountedCluster.Known> known() {
        return known;
    }

    /** Hears that the cluster has the states of one of its {@link #known} values. Returns a verdict for each claim, mostly undecided. */
    List<Verdict> unchanged(CountedCluster.Known same) {
        List<Verdict> verdicts =
                new ArrayList<>(Collections.nCopies(task.claims().size(), Verdict.UNDECIDED));
        if (!slots.isEmpty()) {
            int number = known.indexOf(same);
            Value value = slots.get(number);
            current = new Slot(number, value);
            if (!value.held().isEmpty()) {
                claimsWithin()
                        .forEach(
                                (index, claim) -> verdictOn(claim, value).ifPresent(held -> verdicts.set(index, held)));
            }
        }
        return verdicts;
    }

    /** Stores what a composition has counted, and blocks until then. */
    void add(CountedCluster counted) {
        int number = slots.size() < SLOTS
                ? slots.size()
                : ThreadLocalRandom.current().nextInt(SLOTS);
        store(new Slot(number, new Value(key.numbering(), counted, List.of())));
        new NarrowerClusters(results).add(key, counted);
    }

    /** Adds the verdicts that hold, and blocks until then. The trace of a failure would lead through other clusters. */
    void addVerdicts(List<Verdict> verdicts) {
        Slot slot = current;
        if (slot == null) {
            return;
        }
        Value value = slot.value();
        List<Held> held = new ArrayList<>(value.held());
        claimsWithin().forEach((index, claim) -> {
            if (verdicts.get(index).holds() && verdictOn(claim, value).isEmpty()) {
                held.add(new Held(claim, verdicts.get(index)));
            }
        });
        if (held.size() > value.held().size()) {
            store(new Slot(slot.number(), new Value(value.numbering(), value.counted(), held)));
        }
    }

    private void store(Slot slot) {
        results.storeLemmas(key.bytes(), slot.number(), slot.value());
        current = slot;
    }

    private static Optional<Verdict> verdictOn(byte[] claim, Value value) {
        return value.held().stream()
                .filter(held -> Arrays.equals(held.claim(), claim))
                .map(Held::verdict)
                .findFirst();
    }

    private Map<Integer, byte[]> claimsWithin() {
        Map<Integer, byte[]> claims = new TreeMap<>();
        for (int index = 0; index < task.claims().size(); index++) {
            int own = index;
            key.bytesIfWithin(task.model(), task.claims().get(index)).ifPresent(bytes -> claims.put(own, bytes));
        }
        return claims;
    }

    /** Slots are filled in order, so the first empty one ends the look-up. */
    private List<Value> read(byte[] cluster) {
        return IntStream.range(0, SLOTS)
                .mapToObj(slot -> OptionalWork.attempt(WHAT, () -> results.lemmas(cluster, slot)))
                .takeWhile(Optional::isPresent)
                .map(Optional::orElseThrow)
                .toList();
    }

    private static List<CountedCluster.Known> matched(
            List<Value> values,
            CanonicalNumbering numbering,
            Map<Integer, Map<Integer, List<Transition.Take>>> earlierTakes) {
        List<CountedCluster.Known> all = new ArrayList<>();
        for (Value value : values) {
            Renumbering renumbering = new Renumbering(value.numbering(), numbering);
            List<CountedCluster.Match> matches = new ArrayList<>();
            for (KeptStates kept : value.counted().configurations()) {
                int own = renumbering.configuration(kept.configuration());
                matches.add(new CountedCluster.Match(
                        own,
                        renumbering.places(kept.configuration()),
                        renumbering.share(kept.configuration(), kept.share()),
                        earlierTakes.getOrDefault(own, Map.of())));
            }
            all.add(new CountedCluster.Known(value.counted(), matches));
        }
        return all;
    }
}
