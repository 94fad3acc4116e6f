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
 * Finds the markings that {@link ExploredSets#computeStepping may take steps for ever}. It never looks at clocks. For each marking it
 * counts the steps and urgent switches of the longest path, which a cycle of other switches does not lengthen. A longer path is news.
 */
final class StepRowPass extends BackwardPass {
    /** A path with so many steps is taken to go round a cycle. Each marking before a real one may have as many turns. */
    private static final int ENDLESS = 100;

    private final IntUnaryOperator within;
    private final MemoryAccount memory;
    private final List<Switch> switches;

    /** One more than the steps from each marking and copy, as far as is known, or 0 outside the set. */
    private final int[] rows;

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
            lengthen(marking, 1);
        }
    }

    @Override
    void follow(int source, int effect, int target, int news) {
        if (rows[source] != 0) {
            lengthen(source, Math.min(ENDLESS, rows[target] + (counts(effect) ? 1 : 0)));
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
        return rows[marking] == ENDLESS ? within.applyAsInt(marking) : EMPTY;
    }

    @Override
    void free() {
        super.free();
        memory.free(rows);
    }
}
