package org.reachline.testing;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.model.Transition;
import org.reachline.semantics.interpreter.Edge;

/** Finds the standstills of a whole graph by their definition, going backwards from the steps that fall due. */
final class PlainStandstills {
    private final Model model;
    private final Set<State> withEdges = new LinkedHashSet<>();
    private final List<State> moving = new ArrayList<>();
    private final ListMultimap<State, State> predecessors = ArrayListMultimap.create();

    PlainStandstills(Model model) {
        this.model = model;
    }

    void add(State source, Edge edge) {
        withEdges.add(source);
        predecessors.put(edge.target(), source);
        List<Transition> transitions =
                model.configurations().get(source.configuration()).transitions();
        boolean moves = switch (edge.move()) {
            case Move.Fire fire ->
                fire.transitions().stream().map(transitions::get).anyMatch(Transition::fallsDue);
            case Move.Reconfigure change ->
                model.switches().get(change.switchIndex()).leadsToMovement();
        };
        if (moves) {
            moving.add(source);
        }
    }

    /** Returns them in the order in which they were added. */
    Set<State> all() {
        while (!moving.isEmpty()) {
            State state = moving.removeLast();
            if (withEdges.remove(state)) {
                moving.addAll(predecessors.get(state));
            }
        }
        return withEdges;
    }
}
