package org.reachline.explore.backward;

import static org.reachline.states.clocks.Sets.EMPTY;
import static org.reachline.states.symbolic.MovePreimages.EVERYTHING;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import org.reachline.property.ExploredSets;
import org.reachline.property.MoveFilter;

/**
 * Finds a {@link ExploredSets#computeCone cone}. It is the one pass that follows moves forwards. A copy
 * that is reached is named to its owner, once.
 */
final class ConePass extends MarkingPass {
    private final StateColumn from;
    private final StateColumn through;
    private final @Nullable BitSet barredAtFirst;

    /** {@code first} gives the moves that lead from the set into the cone, and is null if the set itself is in it. */
    ConePass(Ground ground, StateColumn from, @Nullable MoveFilter first, StateColumn through, MoveFilter moves) {
        super(ground, moves);
        this.from = from;
        this.through = through;
        barredAtFirst = first == null ? null : ground.labels().barredBy(first);
    }

    @Override
    void begin(int marking) {
        if (!from.has(marking)) {
            return;
        }
        if (barredAtFirst == null) {
            find(marking);
        } else {
            reachTargets(marking, barredAtFirst);
        }
    }

    @Override
    int takeTurn(int marking, BackwardMail mail) {
        if (marking >= markings.ownCount()) {
            mail.name(marking);
            return 0;
        }
        return !through.has(marking) ? 0 : reachTargets(marking, barred);
    }

    private int reachTargets(int marking, BitSet barredLabels) {
        LinkLists leaving = markings.leaving();
        for (int move = leaving.first(marking); move < leaving.limit(marking); move++) {
            if (!barredLabels.get(leaving.label(move))) {
                find(leaving.end(move));
            }
        }
        return leaving.countOf(marking);
    }

    @Override
    int result(int marking) {
        return found.get(marking) ? EVERYTHING : EMPTY;
    }
}
