package org.reachline.compose;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.reachline.compose.diagram.Forest;
import org.reachline.compose.diagram.TimeSaturation;

/**
 * The moments that the count knew after each of its turns. Each moment has a path from an entry through those that were known
 * by the end of its own turn, so the turns are milestones on the way back. They are forgotten when memory runs short.
 */
final class CountHistory implements AutoCloseable {
    static final int NEVER = Integer.MAX_VALUE;

    /** Between two milestones within a turn lies at least this work, and this share of all before. */
    private static final int LEAST_STRETCH = 100;

    private static final int STRETCHES_IN_WORK = 300;

    private final Forest forest;
    private final boolean withinTurns;
    private final long firstWork;
    private long lastWork;
    private final ListMultimap<Integer, Turn> turns = ArrayListMultimap.create();

    private record Turn(int number, Forest.Root moments) {}

    /** What a configuration had at the end of a turn. It is valid until the forest is tidied. */
    record Known(int configuration, int moments) {}

    /** {@code withinTurns} asks for milestones while time is saturated too. They count as turns, and keep most sets on the way alive. */
    CountHistory(Forest forest, boolean withinTurns) {
        this.forest = forest;
        this.withinTurns = withinTurns;
        firstWork = forest.meter.work();
    }

    /** Takes all that a configuration has at the end of a turn. One that has brought nothing is left out. */
    void add(SymbolicConfiguration mode, int moments) {
        if (moments != knownAfter(NEVER, mode)) {
            turns.put(mode.index(), new Turn(turns.size(), forest.holdIfRoom(moments)));
        }
    }

    /** Returns all turns from the first on. They must not be forgotten. */
    List<Known> inOrder() {
        return turns.entries().stream()
                .sorted(Comparator.comparingInt(turn -> turn.getValue().number))
                .map(turn -> new Known(turn.getKey(), turn.getValue().moments.get()))
                .toList();
    }

    TimeSaturation.Milestones milestonesOf(SymbolicConfiguration mode) {
        return new TimeSaturation.Milestones() {
            @Override
            public boolean isDue() {
                long now = forest.meter.work();
                return withinTurns && now - lastWork > LEAST_STRETCH + (now - firstWork) / STRETCHES_IN_WORK;
            }

            @Override
            public void add(int set) {
                CountHistory.this.add(mode, set);
                lastWork = forest.meter.work();
            }
        };
    }

    boolean canGuide() {
        return turns.size() > 1 && !isForgotten();
    }

    boolean isForgotten() {
        return turns.values().stream().anyMatch(turn -> turn.moments.get() == Forest.EMPTY);
    }

    /** Whether it goes as far as one of some moments. */
    boolean meets(SymbolicTask task, ToIntFunction<SymbolicConfiguration> set) {
        return !isForgotten()
                && task.modes.stream()
                        .anyMatch(mode ->
                                forest.intersection(set.applyAsInt(mode), knownAfter(NEVER, mode)) != Forest.EMPTY);
    }

    @Override
    public void close() {
        turns.values().forEach(turn -> turn.moments.close());
    }

    /** Returns the first turn after which a configuration's moments passed a test that larger sets pass too, or {@link #NEVER}. */
    int firstTurn(SymbolicConfiguration mode, IntPredicate test) {
        List<Turn> own = turns.get(mode.index());
        int index = firstIndex(own, turn -> test.test(turn.moments.get()));
        return index == own.size() ? NEVER : own.get(index).number;
    }

    /** Returns one of the first found of some reachable moments. A turn can take in many at once, so it prefers one that comes by a switch from an early one. */
    Visit oldest(SymbolicTask task, ToIntFunction<SymbolicConfiguration> set) {
        ToIntFunction<SymbolicConfiguration> firstMet =
                mode -> firstTurn(mode, known -> forest.intersection(set.applyAsInt(mode), known) != Forest.EMPTY);
        SymbolicConfiguration mode = Collections.min(task.modes, Comparator.comparingInt(firstMet));
        int turn = firstMet.applyAsInt(mode);
        int early = forest.intersection(set.applyAsInt(mode), knownAfter(turn, mode));
        int best = early;
        for (SymbolicSwitch passage : task.passages) {
            SymbolicConfiguration source = task.modes.get(passage.source());
            IntPredicate leadsThere = known -> task.uncross(passage, known, early) != Forest.EMPTY;
            if (passage.target() == mode.index() && leadsThere.test(knownAfter(turn - 1, source))) {
                turn = firstTurn(source, leadsThere);
                best = task.cross(passage, task.uncross(passage, knownAfter(turn, source), early));
            }
        }
        return Visit.at(mode, forest.first(best));
    }

    int knownAfter(int number, SymbolicConfiguration mode) {
        List<Turn> own = turns.get(mode.index());
        int later = firstIndex(own, turn -> turn.number > number);
        return later == 0 ? Forest.EMPTY : own.get(later - 1).moments.get();
    }

    private static int firstIndex(List<Turn> own, Predicate<Turn> test) {
        return -1 - Collections.binarySearch(Lists.transform(own, turn -> test.test(turn) ? 1 : -1), 0);
    }
}
