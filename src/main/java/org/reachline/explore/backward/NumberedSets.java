package org.reachline.explore.backward;

import com.google.common.collect.Iterables;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.IntUnaryOperator;
import org.reachline.model.Formula;
import org.reachline.property.ReachableSets;
import org.reachline.states.clocks.ClockSets;

/** One owner's parts of the numbered sets, and the sweeps that make and release them. One thread uses it at a time. */
final class NumberedSets implements ClockSets.Roots {
    private static final int WORDS_PER_STEP = 8;

    private final GraphPass.Ground ground;
    private final ClockSets diagrams;
    private final Sweeps sweeps;
    private final Int2ObjectMap<StateColumn> sets = new Int2ObjectOpenHashMap<>();
    /** The sets that have lost their numbers, and that sweeps which were planned before may still use. */
    private final Queue<StateColumn> released = new ArrayDeque<>();

    NumberedSets(GraphPass.Ground ground, Sweeps sweeps) {
        this.ground = ground;
        this.sweeps = sweeps;
        diagrams = ground.graph().sets().diagrams();
        sets.put(ReachableSets.ALL, StateColumn.ofAll(ground.markings().own, ground.memory()));
    }

    /** It has its states once the sweeps so far are done. */
    StateColumn get(int set) {
        return sets.get(set);
    }

    /** The number is free at once, since the next order may use it again. */
    void release(int set) {
        released.add(sets.remove(set));
        sweeps.then(() -> released.remove().free());
    }

    void fill(int set, IntUnaryOperator states) {
        StateColumn column = newSet(set);
        sweeps.forEach(marking -> column.put(marking, diagrams.intern(states.applyAsInt(marking))));
    }

    void select(int set, List<Formula> formulas) {
        long[] words = newSet(set).present.words;
        MarkingTest test = new MarkingTest(formulas, ground.graph().codec(), ground.markings().own);
        sweeps.inSteps(first -> {
            int limit = Math.min(words.length, first / Long.SIZE + WORDS_PER_STEP);
            for (int word = first / Long.SIZE; word < limit; word++) {
                words[word] = test.test(word);
            }
            return limit * Long.SIZE;
        });
    }

    void combine(int set, int left, int right, SetCombination combination) {
        StateColumn one = get(left);
        StateColumn other = get(right);
        StateColumn result = newSet(set);
        sweeps.forEach(
                marking -> marking == 0 && combination.applyToBits(one, other, result)
                        ? Integer.MAX_VALUE
                        : combination == SetCombination.UNION ? marking : one.present.nextFrom(marking),
                marking -> result.put(
                        marking, diagrams.intern(combination.apply(one.get(marking), other.get(marking), diagrams))));
    }

    private StateColumn newSet(int set) {
        sets.put(set, new StateColumn(ground.markings().own, ground.memory()));
        return get(set);
    }

    @Override
    public void update(IntUnaryOperator keep) {
        Iterables.concat(sets.values(), released).forEach(column -> column.update(keep));
    }
}
