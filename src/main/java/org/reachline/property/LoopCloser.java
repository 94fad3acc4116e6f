package org.reachline.property;

import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.reachline.model.State;

/**
 * Closes a loop by a search for a short path to where one of its latest rounds began. A walk that always makes the same choices
 * comes round only after the common period of all stations. The searches are ever further apart, and their depth grows with the walk. Use once.
 */
final class LoopCloser {
    private static final int FIRST_SEARCH_MOVES = 16;
    private static final int SEARCH_GROWTH = 4;
    private static final int MOST_STARTS = 256;

    /** A search goes twice as far as the walk has up to this many moves, and beyond that only a part as far. */
    private static final int NEAR_MOVES = 256;

    private static final int WALKED_PER_SOUGHT = 2;

    private final SetAlgebra algebra;
    private final int within;
    private final MoveFilter moves;
    private final Deque<State> starts = new ArrayDeque<>();
    private long nextSearch = FIRST_SEARCH_MOVES;

    LoopCloser(SetAlgebra algebra, int within, MoveFilter moves) {
        this.algebra = algebra;
        this.within = within;
        this.moves = moves;
    }

    /** A round has led from a state to the end of a trace, which has so many moves in its rounds. It may go on to an earlier start. */
    void afterRound(State start, TraceBuilder trace, int walked) {
        starts.add(start);
        while (starts.size() > start.mostAtOnce(MOST_STARTS)) {
            starts.remove();
        }
        if (walked >= nextSearch) {
            nextSearch = (long) SEARCH_GROWTH * walked;
            try (SetAlgebra scratch = algebra.scratch()) {
                int goal = scratch.of(new SetOperation.Listed(List.copyOf(starts)));
                if (isNear(trace, goal, Math.clamp(NEAR_MOVES, walked / WALKED_PER_SOUGHT, 2 * walked))) {
                    trace.goTo(within, goal, moves);
                }
            }
        }
    }

    /** Where there is no choice, the search narrows to one state at a time, and would only go round the whole period too. */
    private boolean isNear(TraceBuilder trace, int goal, int mostMoves) {
        SetAlgebra holder = algebra.scratch();
        try {
            int near = goal;
            int newest = goal;
            for (int distance = 0; !trace.endsIn(newest); distance++) {
                if (distance == mostMoves
                        || holder.isEmpty(newest)
                        || (distance >= NEAR_MOVES && algebra.sets.count(newest).equals(BigInteger.ONE))) {
                    return false;
                }
                SetAlgebra previous = holder;
                holder = algebra.scratch();
                try (previous) {
                    newest = holder.difference(holder.intersection(within, holder.predecessors(newest, moves)), near);
                    near = holder.union(near, newest);
                }
            }
            return true;
        } finally {
            holder.close();
        }
    }
}
