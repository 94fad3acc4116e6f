package org.reachline.explore.backward;

import static org.reachline.explore.backward.MarkingGraph.PAIR;
import static org.reachline.states.clocks.Sets.EMPTY;
import static org.reachline.states.symbolic.MovePreimages.EVERYTHING;

import java.util.BitSet;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.reachline.property.ExploredSets;
import org.reachline.property.MoveFilter;

/**
 * Finds a {@link ExploredSets#computeCone cone}. It is the one pass that follows moves forwards, and it never looks at clocks. A copy
 * that is reached is named to its owner, once.
 */
final class ConePass extends BackwardPass {
    private final IntUnaryOperator from;
    private final IntUnaryOperator through;
    private final @Nullable BitSet barredAtFirst;
    private final BitSet reached = new BitSet();

    /** {@code first} gives the moves that lead from the set into the cone, and is null if the set itself is in it. */
    ConePass(
            Ground ground,
            IntUnaryOperator from,
            @Nullable MoveFilter first,
            IntUnaryOperator through,
            MoveFilter moves) {
        super(ground, moves, null);
        this.from = from;
        this.through = through;
        barredAtFirst = first == null ? null : ground.labels().barredBy(first);
    }

    @Override
    void begin(int marking) {
        if (from.applyAsInt(marking) == EMPTY) {
            return;
        }
        if (barredAtFirst == null) {
            reach(marking);
        } else {
            reachTargets(marking, barredAtFirst);
        }
    }

    @Override
    int takeTurn(int marking, int states, Mail mail) {
        if (marking >= markings.ownCount()) {
            mail.name(marking);
            return 0;
        }
        return through.applyAsInt(marking) == EMPTY ? 0 : reachTargets(marking, barred);
    }

    private int reachTargets(int marking, BitSet barredLabels) {
        MarkingGraph.Lists leaving = markings.leaving();
        int first = leaving.first()[marking];
        int limit = leaving.first()[marking + 1];
        for (int at = first; at < limit; at += PAIR) {
            if (!barredLabels.get(leaving.cells()[at + 1])) {
                reach(leaving.cells()[at]);
            }
        }
        return (limit - first) / PAIR;
    }

    /** The marking may be a copy. */
    void reach(int marking) {
        if (!reached.get(marking)) {
            reached.set(marking);
            offer(marking, EVERYTHING);
        }
    }

    @Override
    int result(int marking) {
        return reached.get(marking) ? markings.visited.cells[marking] : EMPTY;
    }
}
