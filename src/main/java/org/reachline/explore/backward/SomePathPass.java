package org.reachline.explore.backward;

import static org.reachline.states.clocks.Sets.EMPTY;

import java.util.function.IntUnaryOperator;
import org.reachline.property.MoveFilter;
import org.reachline.states.symbolic.MovePreimages;

/** Finds the states from which some path leads through a set into a goal. */
class SomePathPass extends BackwardPass {
    /** The states that a path may pass, and that are not yet news. */
    final SetColumn left = newColumn();

    final StateColumn through;
    private final IntUnaryOperator goal;

    SomePathPass(Ground ground, StateColumn through, IntUnaryOperator goal, MoveFilter moves) {
        this(ground, through, goal, moves, false);
    }

    /** Paths are short only if markings have their turns in the order of arrival. */
    SomePathPass(Ground ground, StateColumn through, IntUnaryOperator goal, MoveFilter moves, boolean needsShortPaths) {
        super(ground, moves, needsShortPaths ? null : through);
        this.through = through;
        this.goal = goal;
    }

    @Override
    void begin(int marking) {
        int arrived = goal.applyAsInt(marking);
        left.set(marking, clockSets.intern(clockSets.difference(through.get(marking), arrived)));
        offer(marking, arrived);
    }

    @Override
    int skipScans(int marking, int states) {
        return clockSets.union(
                states,
                clockSets.intersection(idleScans.leadingInto(marking, states, through::get), left.get(marking)));
    }

    @Override
    int accept(int marking, int states) {
        left.set(marking, clockSets.intern(clockSets.difference(left.get(marking), states)));
        int all = markings.all(marking);
        return states == all || (left.get(marking) == EMPTY && through.get(marking) == all)
                ? MovePreimages.EVERYTHING
                : states;
    }

    @Override
    void follow(int source, int effect, int target, int news) {
        if (left.get(source) != EMPTY && left.get(source) != pending(source)) {
            offer(source, sources(source, left.get(source), effect, news));
        }
    }

    @Override
    int result(int marking) {
        return clockSets.union(goal.applyAsInt(marking), clockSets.difference(through.get(marking), left.get(marking)));
    }
}
