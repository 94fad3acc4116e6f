package org.reachline.compose;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.reachline.compose.diagram.Forest;
import org.reachline.compose.layout.KnownOrders;
import org.reachline.compose.layout.LevelLayout;
import org.reachline.model.Model;
import org.reachline.model.task.Share;

/**
 * Gives one attempt the lemmas of earlier tasks, or the moments of a {@link SavedCount}. What does not fit its levels is computed
 * again.
 */
final class Restoration {
    /** Another revision's order can cost a third more, so it is taken only for at least this part of a line's count. */
    private static final int LEAST_SHARE_DIVISOR = 3;

    private final List<CountedCluster.Known> known;
    private final @Nullable SavedCount saved;
    private final List<StoredCluster> fitting = new ArrayList<>();
    private final CountSharing counts;
    private boolean reordered;

    Restoration(List<CountedCluster.Known> known, CountSharing counts) {
        this.counts = counts;
        this.known = known;
        saved = null;
    }

    Restoration(SavedCount saved) {
        known = List.of();
        counts = CountSharing.ALONE;
        this.saved = saved;
    }

    /** Returns what some clusters have cost. One that is known several times counts once. */
    static long workOf(List<CountedCluster.Known> known) {
        Map<Integer, Long> byCluster = new HashMap<>();
        known.forEach(cluster -> byCluster.merge(
                Collections.min(Lists.transform(cluster.matches(), CountedCluster.Match::configuration)),
                cluster.counted().work(),
                Math::max));
        return byCluster.values().stream().mapToLong(Long::longValue).sum();
    }

    static Restoration none() {
        return new Restoration(List.of(), CountSharing.ALONE);
    }

    /**
     * Returns the same levels, in the order of the known diagrams wherever that can be done. The costliest have the first say. Those of
     * small configurations alone say nothing about the order of large ones, and are used only if they happen to fit.
     */
    List<LevelLayout> arrange(Model model, List<LevelLayout> layouts) {
        Map<Integer, List<int[]>> orders = new LinkedHashMap<>(saved == null ? Map.of() : saved.levels());
        known.stream()
                .sorted(Comparator.comparingLong(cluster -> -cluster.counted().work()))
                .forEach(cluster -> StoredCluster.levelsOf(cluster).forEach(orders::putIfAbsent));
        int mostKnown = orders.values().stream().mapToInt(List::size).max().orElse(0);
        if (layouts.stream().anyMatch(layout -> layout.levels().size() > 2 * mostKnown)
                || LEAST_SHARE_DIVISOR * workOf(known) < counts.usualOrderWork()) {
            return layouts;
        }
        List<LevelLayout> arranged = KnownOrders.follow(model, layouts, orders);
        reordered = saved == null && !arranged.equals(layouts);
        return arranged;
    }

    /** Whether the known diagrams have brought another order than the task would have had without them. */
    boolean hasReordered() {
        return reordered;
    }

    /** Whether most of the known work is that of narrower windows, of which one has proved useless. The others then mostly are too. */
    boolean restsOnRefutedLemmas() {
        return fitting.stream().anyMatch(StoredCluster::isRefuted)
                && LEAST_SHARE_DIVISOR
                                * workOf(known.stream()
                                        .filter(CountedCluster.Known::isExact)
                                        .toList())
                        < workOf(known);
    }

    void load(SymbolicTask task, Reachability reachability) {
        for (CountedCluster.Known one : known) {
            StoredCluster stored = new StoredCluster(task, one);
            ClusterCount cluster =
                    reachability.clusterOf(one.matches().getFirst().configuration());
            if (stored.fits(cluster.modes)) {
                fitting.add(stored);
                cluster.offer(stored.lemmas());
            }
        }
        if (saved != null) {
            load(task, reachability, saved);
        }
    }

    /** Returns the counts of the clusters whose states are as they were, once all moments are found. It then holds no set. */
    Map<Integer, Share> unchangedShares(Reachability finished) {
        Map<Integer, Share> shares = new HashMap<>();
        for (StoredCluster stored : fitting) {
            try (stored) {
                if (stored.known().isExact()
                        && !shares.containsKey(
                                stored.known().matches().getFirst().configuration())) {
                    stored.sharesIfUnchanged(finished).ifPresent(own -> {
                        shares.putAll(own);
                        counts.unchanged(stored.known());
                    });
                }
            }
        }
        return shares;
    }

    /** Takes their sets from the end of each configuration's. One without moments has no part of any. */
    private static void restoreLoops(SymbolicTask task, SavedCount saved, Map<Integer, List<Integer>> sets) {
        int count = SavedCount.Loop.setsOf(saved.loops());
        Map<Integer, List<Integer>> parts = new HashMap<>();
        sets.forEach((index, own) -> {
            List<Integer> last = own.subList(own.size() - count, own.size());
            parts.put(index, List.copyOf(last));
            last.clear();
        });
        if (sets.size() == saved.moments().size()) {
            List<Integer> none = Collections.nCopies(count, Forest.EMPTY);
            task.bookmarks.restore(
                    saved.loops(),
                    position -> mode -> parts.getOrDefault(mode.index(), none).get(position));
        }
    }

    private static void load(SymbolicTask task, Reachability reachability, SavedCount saved) {
        Map<Integer, List<Integer>> sets = new LinkedHashMap<>();
        saved.moments().forEach((index, packed) -> {
            SymbolicConfiguration mode = task.modes.get(index);
            List<int[]> levels = requireNonNull(saved.levels().get(index));
            if (MomentCopier.fit(levels, mode)) {
                sets.put(index, new ArrayList<>(Ints.asList(MomentCopier.load(task.forest, mode, packed, levels))));
            }
        });
        restoreLoops(task, saved, sets);
        List<CountHistory.Known> history = new ArrayList<>();
        for (int index : requireNonNullElse(saved.turns(), List.<Integer>of()).reversed()) {
            if (sets.containsKey(index)) {
                history.add(new CountHistory.Known(index, sets.get(index).removeLast()));
            }
        }
        if (saved.turns() != null && sets.size() == saved.moments().size()) {
            reachability.recall(history.reversed());
        } else {
            reachability.noteGap();
        }
        sets.forEach((index, own) -> {
            if (saved.complete()) {
                reachability.restore(task.modes.get(index), own.getFirst());
            } else {
                reachability.beginWith(task.modes.get(index), CountSaver.Progress.of(own));
            }
        });
    }
}
