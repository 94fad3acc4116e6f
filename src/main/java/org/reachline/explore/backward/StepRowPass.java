package org.reachline.explore.backward;

import static org.reachline.states.clocks.Sets.EMPTY;
import static org.reachline.states.symbolic.MovePreimages.EVERYTHING;

import java.util.BitSet;
import org.reachline.model.Model;
import org.reachline.property.ExploredSets;
import org.reachline.property.MoveFilter;

/**
 * Tells whether some markings {@link ExploredSets#mayStepForEver may take steps for ever}. For each it
 * counts the steps and urgent switches of the longest path, which a cycle of other switches does not lengthen. A longer path earns a turn.
 * An owner at which those do not soon cease gives up, and its result is then its whole part of the set.
 */
final class StepRowPass extends MarkingPass {
    private static final int MOST_TURNS_PER_MARKING = 16;
    /** An owner with few markings may have more than its share of the turns. On a cycle each takes a round, so the owners divide these. */
    private static final int SPARE_TURNS = 1_024;

    private static final int FEWEST_SPARE_TURNS = 32;
    /** A small cycle takes few turns, but a round of messages for each. */
    private static final int LONGEST_ROW = 256;

    private final StateColumn within;
    /** The labels of the switches that do not count. */
    private final BitSet idle;
    /** One more than the steps from each marking and copy, as far as is known, or 0 outside the set. */
    private final int[] rows;

    private long turnsAllowed;

    StepRowPass(Ground ground, StateColumn within, MoveFilter moves) {
        super(ground, moves);
        this.within = within;
        turnsAllowed = Math.max(FEWEST_SPARE_TURNS, (long) (SPARE_TURNS * ground.share()));
        Model model = ground.model();
        idle = labels.barredBy(
                MoveFilter.stepsAnd(model, index -> model.switches().get(index).urgent()));
        rows = memory.newInts(markings.count());
    }

    @Override
    void begin(int marking) {
        if (within.has(marking)) {
            turnsAllowed += MOST_TURNS_PER_MARKING;
            lengthen(marking, 1);
        }
    }

    @Override
    int takeTurn(int marking, BackwardMail mail) {
        int row = rows[marking];
        if (marking < markings.ownCount()) {
            turnsAllowed = row > LONGEST_ROW ? -1 : turnsAllowed - 1;
            if (turnsAllowed < 0) {
                return 0;
            }
            markings.forEachSubscriber(marking, (owner, copy) -> mail.send(owner, copy, row, EMPTY, EVERYTHING));
        }
        LinkLists entering = markings.entering();
        for (int move = entering.first(marking); move < entering.limit(marking); move++) {
            int label = entering.label(move);
            if (takes(label) && within.has(entering.end(move))) {
                lengthen(entering.end(move), idle.get(label) ? row : row + 1);
            }
        }
        return entering.countOf(marking);
    }

    @Override
    void receive(int copy, int layer, int summary, int news) {
        lengthen(copy, layer);
    }

    private void lengthen(int marking, int row) {
        if (row > rows[marking]) {
            rows[marking] = row;
            turns.add(marking);
        }
    }

    @Override
    int result(int marking) {
        return turnsAllowed < 0 ? within.get(marking) : EMPTY;
    }

    @Override
    void free() {
        super.free();
        memory.free(rows);
    }
}
