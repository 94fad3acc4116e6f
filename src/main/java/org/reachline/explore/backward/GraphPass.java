package org.reachline.explore.backward;

import java.util.BitSet;
import org.reachline.model.Model;
import org.reachline.property.MoveFilter;
import org.reachline.states.symbolic.MovePreimages;
import org.reachline.states.symbolic.Moves;
import org.reachline.states.symbolic.SetGraph;

/**
 * One owner's part of a search through the counted states. Markings wait for <i>turns</i>, and the pass is over when none waits anywhere.
 * Their order matters for speed only. One thread uses it at a time.
 */
abstract class GraphPass {
    final MarkingGraph markings;
    final MovePreimages preimages;
    final MoveLabels labels;
    final BitSet barred;
    final Columns columns;

    /**
     * What all passes of an owner work on.
     *
     * @param share about which part of all markings it has
     * @param keepsInStep whether it works side by side with other owners, and does not do all that it can before it hears from them
     */
    record Ground(
            SetGraph graph,
            MarkingGraph markings,
            MovePreimages preimages,
            MoveLabels labels,
            Moves moves,
            double share,
            boolean keepsInStep,
            Columns columns) {
        /** Is for an owner that has its graph to itself. */
        static Ground of(SetGraph graph, OwnMarkings own, double share, Columns columns) {
            MovePreimages preimages = graph.newPreimages(columns.memory);
            return new Ground(
                    graph,
                    new MarkingGraph(own, columns),
                    preimages,
                    new MoveLabels(graph, preimages, columns.memory),
                    graph.newMoves(),
                    share,
                    share < 1,
                    columns);
        }

        Model model() {
            return graph.codec().nets().task().model();
        }

        MoveFilter steps() {
            return MoveFilter.stepsOf(model());
        }
    }

    /** It follows only the moves that a filter takes. */
    GraphPass(Ground ground, MoveFilter filter) {
        labels = ground.labels();
        barred = labels.barredBy(filter);
        markings = ground.markings();
        preimages = ground.preimages();
        columns = ground.columns();
    }

    /** Does a small part of the work that comes before {@link #begin}, and returns whether more is left. */
    boolean prepare() {
        return false;
    }

    /** Is called for each own marking before any has its turn. */
    abstract void begin(int marking);

    /** Takes what another owner has {@link BackwardMail#send sent}. */
    abstract void receive(int copy, int layer, int summary, int news);

    /** Returns how many markings and copies wait for a turn. */
    abstract int pendingCount();

    /** Says that the owners keep in step, and have had all the mail of the last round. */
    void beginRound() {}

    boolean canAdvance() {
        return pendingCount() > 0;
    }

    /** Gives one turn or a few, and returns how many markings and moves it has looked at. */
    abstract int advance(BackwardMail mail);

    /** Returns the set of an own marking, or {@link MovePreimages#EVERYTHING}, once the pass is over. */
    int result(int marking) {
        throw new UnsupportedOperationException("it makes no set");
    }

    /** Whether a path may take the moves with this label. */
    final boolean takes(int label) {
        return !barred.get(label);
    }

    final int effectOf(int label) {
        return labels.effectOf(label);
    }

    abstract void free();
}
