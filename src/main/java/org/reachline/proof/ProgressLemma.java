package org.reachline.proof;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.reachline.model.StateFormula.Fires;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.proof.cover.RegionQuery;
import org.reachline.proof.line.LineCondition;

/**
 * From each real state of a region, a goal comes: on some path or on each, as its {@link ProgressProofs} say. Immutable.
 *
 * @param slice on which it was proved
 * @param region by mode
 * @param operators the {@code anytime} transitions that a path may need
 */
record ProgressLemma(ProgressGoal goal, Rung slice, Map<Integer, LineCondition> region, Fires operators) {
    /** Each cover that gets the lemma pays for its region's size, which is about the unsure values times the observables if it is exact. */
    private static final int MOST_EXACT_TESTS = 512;

    /** Whether it may tell a cover on some rung something that this cannot find out itself. */
    boolean helps(Rung rung) {
        return rung.stations().get(goal.station()) && !rung.hasAllOf(slice);
    }

    /**
     * Returns a condition that holds under the sure values of some observables, and under none of the unsure ones. The cover has each real state, so no
     * state has the other values. It holds under all of those too if that is cheap to say, and otherwise under most.
     */
    static LineCondition regionOf(RegionQuery.Split split, List<LineCondition> observables) {
        return decide(split, observables, 0, (long) split.unsure().size() * observables.size() <= MOST_EXACT_TESTS);
    }

    /** Asks one observable after another. Each question is two implications. So the condition also tells much in a cover that lacks some of them. */
    private static LineCondition decide(
            RegionQuery.Split split, List<LineCondition> observables, int next, boolean exact) {
        Interruption.poll();
        if (split.unsure().isEmpty()) {
            return LineCondition.constant(true);
        }
        if (split.sure().isEmpty() && (!exact || split.unsure().size() == 1)) {
            return unlike(split.unsure(), observables, next);
        }
        LineCondition ifSo = decide(having(split, next, true), observables, next + 1, exact);
        LineCondition ifNot = decide(having(split, next, false), observables, next + 1, exact);
        LineCondition asked = observables.get(next);
        return ifSo.equals(ifNot)
                ? ifSo
                : new LineCondition.Junction(
                        true,
                        List.of(
                                new LineCondition.Junction(false, List.of(asked.negated(), ifSo)),
                                new LineCondition.Junction(false, List.of(asked, ifNot))));
    }

    /**
     * Returns the condition that an observable, from the next on, differs from what some values all have. A cover that lacks the earlier observables
     * may know one of these.
     */
    private static LineCondition unlike(List<BitSet> values, List<LineCondition> observables, int next) {
        BitSet first = values.getFirst();
        return new LineCondition.Junction(
                false,
                IntStream.range(next, observables.size())
                        .filter(index -> values.stream().allMatch(own -> own.get(index) == first.get(index)))
                        .mapToObj(index ->
                                first.get(index) ? observables.get(index).negated() : observables.get(index))
                        .toList());
    }

    private static RegionQuery.Split having(RegionQuery.Split split, int observable, boolean value) {
        return new RegionQuery.Split(
                having(split.sure(), observable, value), having(split.unsure(), observable, value));
    }

    private static List<BitSet> having(List<BitSet> all, int observable, boolean value) {
        return all.stream().filter(values -> values.get(observable) == value).toList();
    }
}
