package org.reachline.proof;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.reachline.model.StateFormula.Fires;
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
    /** Whether it may tell a cover on some rung something that this cannot find out itself. */
    boolean helps(Rung rung) {
        return rung.stations().get(goal.station()) && !rung.hasAllOf(slice);
    }

    /** Returns a condition that holds under the sure values of some observables, and under none of the unsure ones. */
    static LineCondition regionOf(RegionQuery.Split split, List<LineCondition> observables) {
        return decide(split.unsure(), observables, 0);
    }

    /**
     * Asks one observable after another. The cover has each real state, so values that are not unsure are sure, or no state has them. Each question is
     * two implications. So the condition also tells much in a cover that lacks some of the observables, whatever their order.
     */
    private static LineCondition decide(List<BitSet> unsure, List<LineCondition> observables, int next) {
        if (unsure.isEmpty() || next == observables.size()) {
            return LineCondition.constant(unsure.isEmpty());
        }
        LineCondition ifSo = decide(having(unsure, next, true), observables, next + 1);
        LineCondition ifNot = decide(having(unsure, next, false), observables, next + 1);
        LineCondition asked = observables.get(next);
        return ifSo.equals(ifNot)
                ? ifSo
                : new LineCondition.Junction(
                        true,
                        List.of(
                                new LineCondition.Junction(false, List.of(asked.negated(), ifSo)),
                                new LineCondition.Junction(false, List.of(asked, ifNot))));
    }

    private static List<BitSet> having(List<BitSet> all, int observable, boolean value) {
        return all.stream().filter(values -> values.get(observable) == value).toList();
    }
}
