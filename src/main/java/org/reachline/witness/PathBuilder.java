package org.reachline.witness;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.reachline.interpreter.Interpreter;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.symbolic.Layout;
import org.reachline.symbolic.MarkingStore;
import org.reachline.symbolic.SetGraph;
import org.reachline.symbolic.StandstillFinder;
import org.reachline.task.Goal;
import org.reachline.task.Witness;

/** Walks back through a {@link VisitLog}, from one state of a visit to an entry. One thread uses it at a time. */
final class PathBuilder {
    private final SetGraph graph;
    private final MarkingStore markings;
    private final VisitLog log;
    private final Interpreter interpreter;
    private final StandstillFinder standstills;
    private final IntArrayList key = new IntArrayList();
    private final IntArrayList moves = new IntArrayList();
    private final IntArrayList wantedKey = new IntArrayList();
    private boolean reached;

    PathBuilder(SetGraph graph, MarkingStore markings, VisitLog log, StandstillFinder standstills) {
        this.standstills = standstills;
        this.graph = graph;
        this.markings = markings;
        this.log = log;
        interpreter = new Interpreter(graph.keys().nets().task().model());
    }

    /** Begins the path to a state of a visit that meets the goal. */
    Walk begin(Goal goal, int visit) {
        Layout layout = open(visit);
        State state = goal.kind() == Goal.Kind.STANDSTILL
                ? standstills.find(key, layout, moves, log.visit(visit).set()).orElseThrow()
                : graph.pick(
                        key,
                        layout,
                        log.visit(visit).set(),
                        subset -> goal.kind() != Goal.Kind.DEADLOCK || graph.anyDeadlock(moves, subset));
        return new Walk(goal, visit, state);
    }

    /** A path that is being built, from its end. */
    final class Walk {
        private final Goal goal;
        private final List<Move> backwards = new ArrayList<>();
        private int visit;
        private State state;

        private Walk(Goal goal, int visit, State state) {
            this.goal = goal;
            this.visit = visit;
            this.state = state;
        }

        /** Goes one move back, or returns the witness. */
        Optional<Witness> stepBack(long mostMoves) {
            visit = parentOf(visit, state);
            if (visit == VisitLog.NONE) {
                return Optional.of(new Witness(goal, state.configuration(), List.copyOf(backwards.reversed())));
            }
            if (backwards.size() >= mostMoves) {
                return Optional.of(Witness.untraced(goal, Witness.Path.TOO_LONG));
            }
            State target = state;
            state = graph.pick(key, open(visit), log.visit(visit).set(), subset -> leadsTo(subset, target));
            backwards.add(interpreter.moveBetween(state, target).orElseThrow());
            return Optional.empty();
        }
    }

    /** Returns the shallowest visit that has a predecessor of a state of a visit, or none for an entry state. */
    private int parentOf(int visit, State state) {
        graph.keys().pack(state.configuration(), state.marking(), wantedKey);
        List<Integer> parents = new ArrayList<>();
        for (int index = log.visit(visit).arrival();
                index != VisitLog.NONE;
                index = log.arrival(index).earlier()) {
            int parent = log.arrival(index).parent();
            if (parent != VisitLog.NONE) {
                parents.add(parent);
            } else if (state.equals(graph.keys().nets().declared(state.configuration()))) {
                return VisitLog.NONE;
            }
        }
        parents.sort(Comparator.comparingInt(parent -> log.visit(parent).depth()));
        for (int parent : parents) {
            open(parent);
            if (leadsTo(log.visit(parent).set(), state)) {
                return parent;
            }
        }
        throw new IllegalStateException("a state has no predecessor");
    }

    /** Reads the key and the moves of a visit, and returns the layout that its marking had then. */
    private Layout open(int index) {
        VisitLog.Visit visit = log.visit(index);
        Layout layout = graph.layouts().get(visit.layout());
        markings.readKey(visit.marking(), key);
        graph.compile(key, layout, visit.set(), moves, _ -> {});
        return layout;
    }

    private boolean leadsTo(int set, State target) {
        reached = false;
        graph.expand(key, moves, set, (successorKey, layout, successors) -> {
            reached = reached || (successorKey.equals(wantedKey) && graph.contains(layout, successors, target));
        });
        return reached;
    }
}
