package org.reachline.explore.backward;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.reachline.model.Formula;
import org.reachline.property.ReachableSets;
import org.reachline.states.clocks.ClockSets;

/** One owner's parts of the numbered sets, and the sweeps that make and release them. One thread uses it at a time. */
final class NumberedSets {
    private static final int WORDS_PER_STEP = 16;

    private final GraphPass.Ground ground;
    private final ClockSets clockSets;
    private final Sweeps sweeps;
    private final Int2ObjectMap<StateColumn> sets = new Int2ObjectOpenHashMap<>();

    NumberedSets(GraphPass.Ground ground, Sweeps sweeps) {
        this.ground = ground;
        this.sweeps = sweeps;
        clockSets = ground.graph().sets().store();
        sets.put(ReachableSets.ALL, StateColumn.ofAll(ground.markings().own, ground.columns()));
    }

    /** It has its states once the sweeps so far are done. */
    StateColumn get(int set) {
        return sets.get(set);
    }

    /** The number is free at once, since the next order may use it again. */
    void release(int set) {
        sweeps.then(sets.remove(set)::free);
    }

    void fill(int set, IntUnaryOperator states) {
        fillAmong(set, get(ReachableSets.ALL), states);
    }

    /** Leaves out the markings of which another set has no states. */
    void fillAmong(int set, StateColumn among, IntUnaryOperator states) {
        StateColumn column = newSet(set);
        sweeps.forEachOf(among, marking -> column.put(marking, clockSets.intern(states.applyAsInt(marking))));
    }

    void select(int set, List<Formula> formulas) {
        IntColumn words = newSet(set).present.words;
        MarkingTest test = new MarkingTest(formulas, ground.graph().codec(), ground.markings().own);
        sweeps.inSteps(first -> {
            int limit = Math.min(words.size(), first / Integer.SIZE + WORDS_PER_STEP);
            for (int word = first / Integer.SIZE; word < limit; word++) {
                words.set(word, test.wordOf(word * Integer.SIZE));
            }
            return limit * Integer.SIZE;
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
                        marking, clockSets.intern(combination.apply(one.get(marking), other.get(marking), clockSets))));
    }

    private StateColumn newSet(int set) {
        sets.put(set, new StateColumn(ground.markings().own, ground.columns()));
        return get(set);
    }
}
