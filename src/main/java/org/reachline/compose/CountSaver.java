package org.reachline.compose;

import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.compose.diagram.Forest;
import org.reachline.compose.diagram.PackedSets;
import org.reachline.model.task.Share;

/** Gives a {@link SavedCount} of one attempt to its {@link Budget}, whenever that asks for one and the diagrams allow it. */
final class CountSaver {
    private final Budget budget;
    private final Supplier<SavedCount.Order> order;
    private final long earlierWork;
    private final boolean sparedEdges;

    /** The counts of the configurations that this attempt, or the one that it goes on from, has finished. */
    private final Map<Integer, Share> shares = new TreeMap<>();

    /** Whether the last save had all moments and all those counts, so that another would add nothing. */
    private boolean savedAll;

    /** Whether each save so far has had room for the history. It only grows, so it is not tried again. */
    private boolean historyFits = true;

    /** Whether the last save that had {@link Bookmarks} has had room for them. They are tried again only once something else is new. */
    private boolean loopsFit = true;

    /**
     * Some moments of a configuration.
     *
     * @param doneParts see {@link org.reachline.compose.diagram.TimeSaturation#resume}. None if they need not be closed under steps.
     */
    record Progress(int moments, List<Integer> doneParts) {
        static Progress closed(int moments) {
            return new Progress(moments, List.of(moments));
        }

        /** The reverse of {@link #sets}. */
        static Progress of(List<Integer> sets) {
            return new Progress(sets.getFirst(), List.copyOf(sets.subList(1, sets.size())));
        }

        IntStream sets() {
            return IntStream.concat(IntStream.of(moments), doneParts.stream().mapToInt(part -> part));
        }
    }

    /** {@code earlier} is what the attempt begins with. */
    CountSaver(Budget budget, Supplier<SavedCount.Order> order, @Nullable SavedCount earlier) {
        this.budget = budget;
        this.order = order;
        earlierWork = earlier == null ? 0 : earlier.work();
        sparedEdges = earlier != null && !earlier.shares().isEmpty();
        if (earlier != null) {
            savedAll = earlier.complete();
            shares.putAll(earlier.shares());
        }
    }

    /** Returns one for a trial, whose progress nobody keeps. */
    static CountSaver none() {
        return new CountSaver(_ -> {}, () -> new SavedCount.Order(0, false), null);
    }

    /** Whether an earlier composition has counted the edges of some configuration. */
    boolean hasSparedEdges() {
        return sparedEdges;
    }

    boolean wantsLoops() {
        return loopsFit && budget.wantsSavedCount();
    }

    boolean isDue(SymbolicTask task) {
        return (!savedAll || (loopsFit && task.bookmarks.haveChanged())) && budget.wantsSavedCount();
    }

    /** Returns a configuration's saved counts, or else counts it and keeps that for the next save. */
    Share shareOf(SymbolicConfiguration mode, Supplier<Share> count) {
        Share share = shares.get(mode.index());
        if (share == null) {
            share = count.get();
            shares.put(mode.index(), share);
            savedAll = false;
        }
        return share;
    }

    /**
     * It makes no nodes, so it may be called in the middle of another operation.
     *
     * @param history all turns so far, if they are known
     */
    void save(
            SymbolicTask task,
            Function<SymbolicConfiguration, Progress> progress,
            Optional<List<CountHistory.Known>> history,
            boolean complete) {
        boolean onlyLoopsAreNew = savedAll;
        savedAll = complete;
        List<ToIntFunction<SymbolicConfiguration>> sets = new ArrayList<>();
        Loops loops = new Loops(task.bookmarks.describe(sets), sets);
        if (onlyLoopsAreNew && sets.isEmpty()) {
            return;
        }
        budget.saveCount(() -> {
            Optional<SavedCount> all = sets.isEmpty()
                    ? Optional.empty()
                    : copy(task, progress, history.filter(_ -> historyFits).orElse(null), loops, complete);
            loopsFit = all.isPresent() || sets.isEmpty();
            return all.or(() -> copyWithoutLoops(task, progress, history, complete));
        });
    }

    private record Loops(List<SavedCount.Loop> described, List<ToIntFunction<SymbolicConfiguration>> sets) {
        static final Loops NONE = new Loops(List.of(), List.of());
    }

    private Optional<SavedCount> copyWithoutLoops(
            SymbolicTask task,
            Function<SymbolicConfiguration, Progress> progress,
            Optional<List<CountHistory.Known>> history,
            boolean complete) {
        Optional<SavedCount> withHistory =
                history.filter(_ -> historyFits).flatMap(turns -> copy(task, progress, turns, Loops.NONE, complete));
        historyFits = withHistory.isPresent();
        return withHistory.or(() -> copy(task, progress, null, Loops.NONE, complete));
    }

    private Optional<SavedCount> copy(
            SymbolicTask task,
            Function<SymbolicConfiguration, Progress> progress,
            @Nullable List<CountHistory.Known> history,
            Loops loops,
            boolean complete) {
        MomentCopier copier = new MomentCopier(task.forest);
        Map<Integer, List<int[]>> levels = new TreeMap<>();
        Map<Integer, PackedSets> moments = new TreeMap<>();
        for (SymbolicConfiguration mode : task.modes) {
            levels.put(mode.index(), mode.placesByLevel());
            Progress own = progress.apply(mode);
            if (own.moments() != Forest.EMPTY) {
                IntStream afterTurns = Stream.ofNullable(history)
                        .flatMap(List::stream)
                        .filter(turn -> turn.configuration() == mode.index())
                        .mapToInt(CountHistory.Known::moments);
                IntStream ofLoops = loops.sets().stream().mapToInt(set -> set.applyAsInt(mode));
                copier.copy(
                                mode,
                                Streams.concat(own.sets(), afterTurns, ofLoops).toArray())
                        .ifPresent(copy -> moments.put(mode.index(), copy));
            }
            if (copier.isFull()) {
                return Optional.empty();
            }
        }
        long work = earlierWork + task.forest.meter.work();
        List<Integer> turns = history == null
                ? null
                : history.stream().map(CountHistory.Known::configuration).toList();
        return Optional.of(new SavedCount(
                order.get(), work, complete, levels, moments, turns, Map.copyOf(shares), loops.described()));
    }
}
