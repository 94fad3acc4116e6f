package org.reachline.compose;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.ToIntFunction;
import org.reachline.compose.diagram.Forest;

/** What one count knows of one of the task's {@link ModeClusters}: the lemmas that it may still take, and the first one of its own. */
final class ClusterCount {
    /** A cluster that took less work does not wait for the entries of its lemmas. */
    private static final long LEAST_AWAITED_WORK = 500_000;

    final List<SymbolicConfiguration> modes;

    private final List<StoredCluster.Lemma> offered = new ArrayList<>();
    private final Map<Integer, Forest.Root> firstEntries = new HashMap<>();
    private final Map<Integer, Forest.Root> firstMoments = new HashMap<>();
    private long ownWork;
    private long sparedWork;
    private long edgesWork;

    /** The order in which clusters with new entries are taken. Those that go first may bring the entries that another's lemma needs. */
    enum Precedence {
        HAS_LEMMA,
        CHEAP,
        WITHOUT_LEMMAS,
        AWAITS_ENTRIES
    }

    ClusterCount(List<SymbolicConfiguration> modes) {
        this.modes = modes;
    }

    void offer(List<StoredCluster.Lemma> lemmas) {
        offered.addAll(lemmas);
    }

    /** {@code reached} tells whether today's count has itself found all of some states of a configuration. */
    Precedence precedence(BiPredicate<SymbolicConfiguration, Integer> reached) {
        if (usable(reached).isPresent()) {
            return Precedence.HAS_LEMMA;
        }
        if (offered.stream().anyMatch(lemma -> lemma.work() >= LEAST_AWAITED_WORK)) {
            return Precedence.AWAITS_ENTRIES;
        }
        return modes.size() == 1 || isBegun() || !offered.isEmpty() ? Precedence.CHEAP : Precedence.WITHOUT_LEMMAS;
    }

    /** Returns a lemma whose entries have all been reached, so that all its moments are reachable. Each is returned once. */
    Optional<StoredCluster.Lemma> takeLemma(BiPredicate<SymbolicConfiguration, Integer> reached) {
        Optional<StoredCluster.Lemma> taken = usable(reached);
        taken.ifPresent(offered::remove);
        if (taken.isPresent() && !taken.orElseThrow().stillTrue().get()) {
            offered.removeIf(
                    lemma -> lemma.stillTrue().equals(taken.orElseThrow().stillTrue()));
            return Optional.empty();
        }
        taken.ifPresent(lemma -> sparedWork = Math.max(sparedWork, lemma.work()));
        return taken;
    }

    /** Keeps the first of the lemmas that it is told. */
    void noteLemma(
            Forest forest, ToIntFunction<SymbolicConfiguration> entries, ToIntFunction<SymbolicConfiguration> moments) {
        if (!isBegun()) {
            for (SymbolicConfiguration mode : modes) {
                firstEntries.put(mode.index(), forest.hold(entries.applyAsInt(mode)));
                firstMoments.put(mode.index(), forest.hold(moments.applyAsInt(mode)));
            }
        }
    }

    /** Returns those of its first lemma, if it has noted one. */
    Optional<Integer> firstEntries(SymbolicConfiguration mode) {
        return Optional.ofNullable(firstEntries.get(mode.index())).map(Forest.Root::get);
    }

    Optional<Integer> firstMoments(SymbolicConfiguration mode) {
        return Optional.ofNullable(firstMoments.get(mode.index())).map(Forest.Root::get);
    }

    void charge(long work) {
        ownWork += work;
    }

    void chargeEdges(long work) {
        edgesWork += work;
    }

    long edgesWork() {
        return edgesWork;
    }

    /** Returns about what its moments cost without a lemma. */
    long work() {
        return Math.max(ownWork, sparedWork);
    }

    /** Whether finding its moments took real work, which no lemma spared. */
    boolean wasComputed() {
        return sparedWork == 0 && ownWork >= LEAST_AWAITED_WORK;
    }

    long sparedWork() {
        return sparedWork;
    }

    private boolean isBegun() {
        return ownWork > 0 || !firstMoments.isEmpty();
    }

    private Optional<StoredCluster.Lemma> usable(BiPredicate<SymbolicConfiguration, Integer> reached) {
        return offered.stream()
                .filter(lemma -> modes.stream()
                        .allMatch(mode -> reached.test(mode, lemma.entries().applyAsInt(mode))))
                .findFirst();
    }
}
