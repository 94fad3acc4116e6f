package org.reachline.compose;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.reachline.compose.diagram.RelationImages;
import org.reachline.model.Move;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Witness;
import org.reachline.platform.concurrent.Interruption;

/**
 * A state of the graph with a path to it. Visits to the same state are equal, whatever their paths. Immutable.
 */
final class Visit {
    /** Stands for the switch of an edge that is a step. */
    static final int NO_SWITCH = -1;

    final SymbolicConfiguration mode;
    final int[] state;
    final @Nullable Visit parent;
    final int moves;
    private final long delay;
    private final int switchIndex;

    /** Makes a visit that an edge leads to from the parent, or with no parent a start of a search. */
    Visit(SymbolicConfiguration mode, int[] state, @Nullable Visit parent, long delay, int switchIndex) {
        this.mode = mode;
        this.state = state;
        this.parent = parent;
        this.delay = delay;
        this.switchIndex = switchIndex;
        moves = parent == null ? 0 : parent.moves + 1;
    }

    /** Returns a visit without a path. */
    static Visit at(SymbolicConfiguration mode, int[] state) {
        return new Visit(mode, state, null, 0, NO_SWITCH);
    }

    Witness witnessOf(Goal goal) {
        Visit start = this;
        while (start.parent != null) {
            start = start.parent;
        }
        return new Witness(goal, start.mode.index(), path());
    }

    List<Move> path() {
        List<Move> backward = new ArrayList<>();
        for (Visit visit = this; visit.parent != null; visit = visit.parent) {
            Interruption.poll();
            backward.add(visit.moveFrom(visit.parent.state));
        }
        return List.copyOf(backward.reversed());
    }

    private Move moveFrom(int[] source) {
        if (switchIndex != NO_SWITCH) {
            return new Move.Reconfigure(delay, switchIndex);
        }
        int[] moment = new int[source.length];
        Arrays.setAll(moment, level -> mode.layout().levels().get(level).later(source[level], delay));
        return new Move.Fire(delay, RelationImages.labels(mode.dynamics().step(), moment, state));
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Visit that && mode.index() == that.mode.index() && Arrays.equals(state, that.state);
    }

    @Override
    public int hashCode() {
        long hash = mode.index();
        for (int value : state) {
            hash = StateNovelty.mix(hash, value);
        }
        return (int) (hash >>> Integer.SIZE);
    }
}
