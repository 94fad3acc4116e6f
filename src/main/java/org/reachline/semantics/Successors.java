package org.reachline.semantics;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.reachline.model.State;
import org.reachline.model.Switch;

/** Lists the edges inside a task as objects, for probing. One thread uses it at a time. */
public final class Successors {
    private final Nets nets;
    private final Stepper[] steppers;

    /** An edge. {@code via} is a switch's index, or {@link #STEP}; {@code starter} is a step's first transition. */
    public record Edge(int via, int starter, State target) {
        public static final int STEP = -1;
    }

    public Successors(Nets nets) {
        this.nets = nets;
        steppers = new Stepper[nets.size()];
        Arrays.setAll(steppers, configuration -> new Stepper(nets.get(configuration)));
    }

    /** Returns the edges that leave a state, but no more than the limit. */
    public List<Edge> of(State state, int limit) {
        List<Edge> edges = new ArrayList<>();
        Stepper stepper = steppers[state.configuration()];
        int places = state.marking().length;
        long horizon = stepper.visitSteps(
                state, nets.isUrgent(state.configuration(), state.marking()), (wait, transitions, count) -> {
                    State target = new State(state.configuration(), new int[places], new long[places]);
                    stepper.fire(state, wait, transitions, count, target);
                    edges.add(new Edge(Edge.STEP, transitions[0], target));
                    return edges.size() < limit;
                });
        for (int index : nets.switchesFrom(state.configuration())) {
            Switch declaration = nets.switchAt(index);
            if (declaration.target() != Switch.OUTSIDE && declaration.guard().holds(state.marking())) {
                Switcher switcher = nets.switcher(index);
                long lastWait = switcher.lastWait(state, horizon);
                for (long wait = 0; wait <= lastWait && edges.size() < limit; wait++) {
                    edges.add(new Edge(index, 0, switcher.take(state, wait)));
                }
            }
        }
        return edges;
    }
}
