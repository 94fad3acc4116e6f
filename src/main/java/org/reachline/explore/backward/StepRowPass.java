package org.reachline.explore.backward;

import static org.reachline.states.clocks.Sets.EMPTY;
import static org.reachline.states.symbolic.MovePreimages.EVERYTHING;

import java.util.List;
import java.util.function.IntUnaryOperator;
import org.reachline.model.Switch;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.property.ExploredSets;
import org.reachline.property.MoveFilter;

/**
 * Tells whether some markings {@link ExploredSets#mayStepForEver may take steps for ever}. It never looks at clocks. For each it
 * counts the steps and urgent switches of the longest path, which a cycle of other switches does not lengthen. A longer path is news.
 * An owner at which they do not soon cease gives up, and its result is then its whole part of the set.
 */
final class StepRowPass extends BackwardPass {
    /** Without a cycle, a marking has one turn or a few. */
    private static final int MOST_TURNS_PER_MARKING = 8;

    /** An owner with few markings may have more than its share of the turns. */
    private static final int SPARE_TURNS = 1_024;

    private final IntUnaryOperator within;
    private final MemoryAccount memory;
    private final List<Switch> switches;

    /** One more than the steps from each marking and copy, as far as is known, or 0 outside the set. */
    private final int[] rows;

    private long turnsAllowed = SPARE_TURNS;

    StepRowPass(Ground ground, IntUnaryOperator within, MoveFilter moves) {
        super(ground, moves, within);
        this.within = within;
        memory = ground.memory();
        switches = ground.graph().codec().nets().task().model().switches();
        rows = memory.newInts(markings.count());
    }

    @Override
    void begin(int marking) {
        if (within.applyAsInt(marking) != EMPTY) {
            turnsAllowed += MOST_TURNS_PER_MARKING;
            lengthen(marking, 1);
        }
    }

    @Override
    int accept(int marking, int states) {
        return --turnsAllowed < 0 ? EMPTY : states;
    }

    @Override
    void follow(int source, int effect, int target, int news) {
        if (rows[source] != 0) {
            lengthen(source, rows[target] + (counts(effect) ? 1 : 0));
        }
    }

    @Override
    void tell(Mail mail, int owner, int copy, int marking, int news) {
        mail.send(owner, copy, rows[marking], EMPTY, EVERYTHING);
    }

    @Override
    void receive(int copy, int layer, int summary, int news) {
        lengthen(copy, layer);
    }

    private boolean counts(int effect) {
        return !preimages.isSwitch(effect)
                || switches.get(preimages.switchOf(effect)).urgent();
    }

    private void lengthen(int marking, int row) {
        if (row > rows[marking]) {
            rows[marking] = row;
            offer(marking, EVERYTHING);
        }
    }

    @Override
    int result(int marking) {
        return turnsAllowed < 0 ? within.applyAsInt(marking) : EMPTY;
    }

    @Override
    void free() {
        super.free();
        memory.free(rows);
    }
}
