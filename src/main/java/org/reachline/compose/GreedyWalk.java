package org.reachline.compose;

import java.util.List;
import java.util.Optional;
import org.reachline.compose.diagram.CheapestSuccessor;
import org.reachline.compose.diagram.Meter;
import org.reachline.compose.diagram.Relation;

/**
 * Walks through a plain net towards one marking, always by a step that brings the most tokens to where that marking has them. It
 * finds the deadlock of a thousand philosophers, which lies too deep for a search and which a random walk never meets. Deterministic.
 */
final class GreedyWalk {
    private static final int MOST_MOVES = 8_192;

    /** More tokens on one place count as this many, so that sums of distances fit an int. */
    private static final int MOST_TOKENS = 1 << 14;

    private final SymbolicConfiguration mode;
    private final Meter meter;
    private final int[] goal;

    GreedyWalk(SymbolicConfiguration mode, Meter meter, int[] goal) {
        this.mode = mode;
        this.meter = meter;
        this.goal = goal;
    }

    /** Returns the state in which no step comes nearer, or that in which the work was spent. */
    Visit run(long work) {
        long end = meter.work() + work;
        CheapestSuccessor nearest = new CheapestSuccessor(meter, this::distance);
        List<Optional<Relation>> steps = mode.dynamics().stepsByLevel();
        Visit visit = Visit.at(mode, mode.declared());
        // Each sweep of the levels takes the steps that gain as much as the best one of the sweep before.
        int wanted = Integer.MAX_VALUE;
        while (wanted > 0 && meter.work() < end && visit.moves < MOST_MOVES) {
            int most = 0;
            for (int level = 0; level < steps.size(); level++) {
                Relation step = steps.get(level).orElse(Relation.IDENTITY);
                int gain = nearest.gain(visit.state, step, level);
                most = Math.max(most, gain);
                if (gain >= wanted) {
                    visit = new Visit(mode, nearest.of(visit.state, step, level), visit, 0, Visit.NO_SWITCH);
                }
            }
            wanted = most;
        }
        return visit;
    }

    /** Returns how many tokens must come or go on a level, whose values each mark one place at most. */
    private int distance(int level, int value) {
        int[] own = mode.marked().get(level).at(value);
        int[] wanted = mode.marked().get(level).at(goal[level]);
        boolean samePlace = own.length > 0 && wanted.length > 0 && own[0] == wanted[0];
        return samePlace ? Math.abs(tokens(own) - tokens(wanted)) : tokens(own) + tokens(wanted);
    }

    private static int tokens(int[] marked) {
        return marked.length == 0 ? 0 : Math.min(marked[1], MOST_TOKENS);
    }
}
