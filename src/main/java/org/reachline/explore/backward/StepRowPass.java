package org.reachline.explore.backward;

import static org.reachline.states.clocks.Sets.EMPTY;

import java.util.BitSet;
import org.reachline.model.Model;
import org.reachline.property.ExploredSets;
import org.reachline.property.MoveFilter;

/**
 * Tells whether some markings {@link ExploredSets#mayStepForEver may take steps for ever}. For each it
 * counts the steps and urgent switches of the longest path, which a cycle of other switches does not lengthen. A longer path earns a turn.
 * An owner at which those do not soon cease gives up, and its result is then its whole part of the set.
 */
final class StepRowPass extends FrugalPass {
    private static final int MOST_TURNS_PER_MARKING = 16;
    /** An owner with few markings may have more than its share of the turns. On a cycle each takes a round, so the owners divide these. */
    private static final int SPARE_TURNS = 1_024;

    private static final int FEWEST_SPARE_TURNS = 32;
    /** A small cycle takes few turns, but a round of messages for each. */
    private static final int LONGEST_ROW = 250;

    /** The labels of the switches that do not count. */
    private final BitSet idle;
    /** One more than the steps from each marking and copy, as far as is known, or 0 outside the set. Each takes a byte. */
    private final IntColumn rows;

    private long turnsAllowed;

    StepRowPass(Ground ground, StateColumn within, MoveFilter moves) {
        super(ground, within, moves);
        turnsAllowed = Math.max(FEWEST_SPARE_TURNS, (long) (SPARE_TURNS * ground.share()));
        Model model = ground.model();
        idle = labels.barredBy(
                MoveFilter.stepsAnd(model, index -> model.switches().get(index).urgent()));
        rows = new IntColumn(markings.count() / Integer.BYTES + 1L, columns);
    }

    @Override
    void begin(int marking) {
        if (within.has(marking)) {
            turnsAllowed += MOST_TURNS_PER_MARKING;
            turns.add(marking);
        }
    }

    @Override
    int takeTurn(int marking, BackwardMail mail) {
        if (marking >= markings.ownCount()) {
            return wakeSources(marking);
        }
        int moves = markings.leaving().countOf(marking);
        int row = rowOf(marking);
        if (row == knownRow(marking)) {
            return moves;
        }
        turnsAllowed = row > LONGEST_ROW ? -1 : turnsAllowed - 1;
        if (turnsAllowed < 0) {
            return moves;
        }
        setRow(marking, row);
        markings.forEachSubscriber(marking, (owner, copy) -> mail.send(owner, copy, row, EMPTY, EMPTY));
        return moves + wakeSources(marking);
    }

    private int knownRow(int marking) {
        return rows.get(marking >> 2) >>> (marking * Byte.SIZE) & 0xFF;
    }

    private void setRow(int marking, int row) {
        rows.cellsToChange()[marking >> 2] ^= (knownRow(marking) ^ row) << (marking * Byte.SIZE);
    }

    private int rowOf(int marking) {
        LinkLists leaving = markings.leaving();
        int row = 1;
        for (int move = leaving.first(marking); move < leaving.limit(marking); move++) {
            int label = leaving.label(move);
            if (takes(label)) {
                row = Math.max(row, knownRow(leaving.end(move)) + (idle.get(label) ? 0 : 1));
            }
        }
        return row;
    }

    @Override
    void receive(int copy, int layer, int summary, int news) {
        setRow(copy, Math.max(layer, knownRow(copy)));
        turns.add(copy);
    }

    @Override
    int result(int marking) {
        return turnsAllowed < 0 ? within.get(marking) : EMPTY;
    }

    @Override
    void free() {
        super.free();
        rows.free();
    }
}
