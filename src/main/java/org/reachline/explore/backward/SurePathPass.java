package org.reachline.explore.backward;

import static org.reachline.states.clocks.Sets.EMPTY;
import static org.reachline.states.symbolic.MovePreimages.EVERYTHING;

import java.util.BitSet;
import org.reachline.model.Transition;
import org.reachline.property.MoveFilter;

/**
 * Adds to a goal some of the markings from which every state has a path into it. In most lines those are all, and no search
 * on clocks is needed.
 *
 * <p>A marking is added if it has a move without a guard into the goal. It is also added if something falls due in each of its states,
 * and at each moment at which a step without {@code anytime} transitions is possible, one leads into the goal.
 */
final class SurePathPass extends FrugalPass {
    private final StateColumn goal;
    private final MarkingTest urgency;
    /** The markings that an urgent switch may have to leave before anything falls due. */
    private final MarkingBits hurried;

    private final BitSet neverDue;
    /** The labels of the moves that count as leading into the goal. */
    private final BitSet arriving;
    /** For each guard, the last turn in which a move that has it led into the goal. */
    private final long[] served;

    private long turn;

    SurePathPass(Ground ground, StateColumn through, StateColumn goal, MoveFilter moves, MoveFilter staying) {
        super(ground, through, moves);
        arriving = labels.barredBy(staying);

        this.goal = goal;
        urgency = MarkingTest.ofUrgency(ground);
        hurried = new MarkingBits(markings.ownCount(), columns);
        neverDue = labels.barredBy(ground.steps().avoiding(ground.model(), Transition::anytime));
        served = columns.memory.newLongs(labels.guardCount());
    }

    @Override
    void begin(int marking) {
        if (goal.hasAllOf(marking)) {
            find(marking);
        } else if (within.hasAllOf(marking)) {
            if (urgency.holdsIn(marking)) {
                hurried.set(marking);
            }
            turns.add(marking);
        }
    }

    @Override
    int takeTurn(int marking, BackwardMail mail) {
        if (!found.get(marking) && !(within.hasAllOf(marking) && leadsOn(marking))) {
            return markings.leaving().countOf(marking);
        }
        found.set(marking);
        announce(marking, mail);
        // The markings that lead to an own part of the goal have their first turn anyway.
        return marking < markings.ownCount() && goal.hasAllOf(marking) ? 0 : wakeSources(marking);
    }

    private boolean leadsOn(int marking) {
        LinkLists leaving = markings.leaving();
        turn++;
        for (int move = leaving.first(marking); move < leaving.limit(marking); move++) {
            if ((found.get(leaving.end(move)) || arriving.get(leaving.label(move))) && takes(leaving.label(move))) {
                served[labels.guardOf(leaving.label(move))] = turn;
            }
        }
        if (served[MoveLabels.NO_GUARD] == turn) {
            return true;
        }
        for (int move = leaving.first(marking); move < leaving.limit(marking); move++) {
            if (served[labels.guardOf(leaving.label(move))] != turn && !neverDue.get(leaving.label(move))) {
                return false;
            }
        }
        int shape = markings.shapeOf(marking);
        return !hurried.get(marking)
                && (!preimages.mayRest(shape) || preimages.atRest(markings.all(marking), shape) == EMPTY);
    }

    @Override
    int result(int marking) {
        return found.get(marking) ? EVERYTHING : goal.get(marking);
    }

    @Override
    void free() {
        super.free();
        hurried.free();
        columns.memory.free(served);
    }
}
