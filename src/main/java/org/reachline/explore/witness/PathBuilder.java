package org.reachline.explore.witness;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Witness;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.states.symbolic.MarkingExpansion;
import org.reachline.states.symbolic.SetGraph;

/** Walks back through a {@link VisitLog}, from one state of a visit to an entry. One thread uses it at a time. */
final class PathBuilder {
    private final SetGraph graph;
    private final ReachedMarkings markings;
    private final VisitLog log;
    private final MarkingExpansion expansion;
    private final Interpreter interpreter;

    PathBuilder(SetGraph graph, ReachedMarkings markings, VisitLog log, MarkingExpansion expansion) {
        this.graph = graph;
        this.markings = markings;
        this.log = log;
        this.expansion = expansion;
        interpreter = new Interpreter(graph.codec().nets().task().model());
    }

    /** Begins the path to a state of a visit that meets the goal. */
    Walk begin(Goal goal, int visit) {
        return new Walk(goal, visit, open(visit, log.visit(visit).set()).stateMeeting(goal));
    }

    /** A path that is being built, from its end. */
    final class Walk {
        private final Goal goal;
        private final List<Move> backwards = new ArrayList<>();
        private long firings;
        private int visit;
        private State state;

        private Walk(Goal goal, int visit, State state) {
            this.goal = goal;
            this.visit = visit;
            this.state = state;
        }

        /** Goes one move back, or returns the witness. */
        Optional<Witness> stepBack(long mostMoves, long mostFirings) {
            int[] key = markings.key(log.visit(visit).marking());
            visit = parentOf(visit, key, state);
            if (visit == VisitLog.NONE) {
                return Optional.of(new Witness(goal, state.configuration(), List.copyOf(backwards.reversed())));
            }
            if (backwards.size() >= mostMoves || firings > mostFirings) {
                return Optional.of(Witness.untraced(goal, Witness.Path.lackingRoom(backwards.size() + 1L, firings)));
            }
            State target = state;
            state = expansion.predecessorOf(key, target);
            backwards.add(interpreter.moveBetween(state, target).orElseThrow());
            firings += backwards.getLast().firings();
            return Optional.empty();
        }
    }

    /** Opens and returns the shallowest visit that has a predecessor of a state of a visit, or none for an entry state. */
    private int parentOf(int visit, int[] key, State state) {
        List<Integer> parents = new ArrayList<>();
        for (int index = log.visit(visit).arrival();
                index != VisitLog.NONE;
                index = log.arrival(index).earlier()) {
            int parent = log.arrival(index).parent();
            if (parent != VisitLog.NONE) {
                parents.add(parent);
            } else if (state.equals(graph.codec().nets().declared(state.configuration()))) {
                return VisitLog.NONE;
            }
        }
        parents.sort(Comparator.comparingInt(parent -> log.visit(parent).depth()));
        for (int parent : parents) {
            MarkingExpansion opened = open(parent, log.visit(parent).set());
            if (parents.size() == 1 || opened.leadsTo(key, state)) {
                return parent;
            }
        }
        throw new IllegalStateException("a state has no predecessor");
    }

    /** Turns to some states of a visit's marking. */
    private MarkingExpansion open(int visit, int set) {
        return expansion.open(markings.key(log.visit(visit).marking()), set);
    }
}
