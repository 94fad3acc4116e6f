package org.reachline.witness;

import java.util.Arrays;
import java.util.Optional;
import java.util.function.IntPredicate;
import org.reachline.model.State;
import org.reachline.symbolic.Moves;
import org.reachline.symbolic.SetGraph;
import org.reachline.symbolic.StandstillFinder;
import org.reachline.symbolic.StateSets;

/** Answers questions about one marking and a set of its clock values at a time. One thread uses it at a time. */
final class Expansion {
    private final SetGraph graph;
    private final StateSets source;
    private final Moves moves;
    private final StandstillFinder standstills;

    Expansion(SetGraph graph) {
        this.graph = graph;
        source = graph.newSources(1);
        moves = graph.newMoves();
        standstills = new StandstillFinder(graph);
    }

    void open(int[] key, int set) {
        source.size = 0;
        source.add(key, 0, set);
        graph.findMoves(source, moves);
    }

    boolean anyDeadlock(int subset) {
        return graph.anyDeadlock(source, 0, subset);
    }

    Optional<State> standstill() {
        return standstills.find(source, 0);
    }

    /** Returns a state that has a property. {@code anyHas} tells whether a subset has such a state, and may open it. */
    State pick(IntPredicate anyHas) {
        return graph.pick(source, 0, source.sets[0], anyHas);
    }

    /** Gives the successors inside the task, each with a marking of its own. */
    void expand(SetGraph.Sink sink) {
        graph.findImages(source, moves);
        for (int move = 0; move < moves.size; move++) {
            int at = move * source.words;
            sink.accept(Arrays.copyOfRange(moves.targets, at, at + source.words), moves.images[move]);
        }
    }

    /** Whether an edge leads to a state, which has this packed marking. */
    boolean leadsTo(int[] key, State target) {
        moves.retainTarget(source, key);
        graph.findImages(source, moves);
        for (int move = 0; move < moves.size; move++) {
            if (graph.contains(moves.images[move], target)) {
                return true;
            }
        }
        return false;
    }
}
