package org.reachline.property;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.reachline.model.State;

/**
 * Closes a loop by a search for a short path to where one of its latest rounds began. A walk that always makes the same choices
 * comes round only after the common period of all stations. The searches are ever further apart, and each is shallow. Use once.
 */
final class LoopCloser {
    private static final int FIRST_SEARCH_MOVES = 16;
    private static final int SEARCH_GROWTH = 4;
    private static final int MOST_MOVES = 256;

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
        while (starts.size() > start.mostAtOnce(MOST_MOVES)) {
            starts.remove();
        }
        if (walked >= nextSearch) {
            nextSearch = (long) SEARCH_GROWTH * walked;
            try (SetAlgebra scratch = algebra.scratch()) {
                int goal = scratch.of(new SetOperation.Listed(List.copyOf(starts)));
                if (isNear(trace, goal, Math.min(2 * walked, MOST_MOVES))) {
                    trace.goTo(within, goal, moves);
                }
            }
        }
    }

    /** A search to the end would go round the whole period where there is no choice. */
    private boolean isNear(TraceBuilder trace, int goal, int mostMoves) {
        SetAlgebra holder = algebra.scratch();
        try {
            int near = goal;
            int newest = goal;
            for (int distance = 0; !trace.endsIn(newest); distance++) {
                if (distance == mostMoves || holder.isEmpty(newest)) {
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
