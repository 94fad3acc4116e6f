package org.reachline.semantics.step;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.reachline.model.State;
import org.reachline.model.Switch;

/** Lists the edges inside a task as objects, for probing. One thread uses it at a time. */
public final class SuccessorLister {
    private final Nets nets;
    private final Stepper[] steppers;
    private long wastedTries;

    /** An edge. {@code via} is a switch's index, or {@link #STEP}; {@code starter} is a step's first transition. */
    public record Edge(int via, int starter, State target) {
        public static final int STEP = -1;
    }

    public SuccessorLister(Nets nets) {
        this.nets = nets;
        steppers = new Stepper[nets.size()];
        Arrays.setAll(steppers, configuration -> new Stepper(nets.get(configuration)));
    }

    /** Returns the edges that leave a state, but no more than the limit. */
    public List<Edge> of(State state, int limit) {
        return list(state, limit, Stepper.Selection.ALL);
    }

    /**
     * Returns edges for a walk to choose from, and fewer than the limit if the states are large. A long wait gives only
     * those at its bounds, since its first moments would crowd out what falls due at its end.
     */
    public List<Edge> some(State state, int limit) {
        return list(state, state.mostAtOnce(limit), Stepper.Selection.AT_BOUNDS);
    }

    /** Returns the work on dead ends so far, in tries that each cost about as much as an edge. */
    public long wastedTries() {
        return wastedTries;
    }

    private List<Edge> list(State state, int limit, Stepper.Selection selection) {
        List<Edge> edges = new ArrayList<>();
        Stepper stepper = steppers[state.configuration()];
        int places = state.marking().length;
        long wastedBefore = stepper.wastedTries();
        long horizon = stepper.visitSteps(
                state, nets.isUrgent(state.configuration(), state.marking()), selection, (wait, transitions, count) -> {
                    State target = new State(state.configuration(), new int[places], new long[places]);
                    stepper.fire(state, wait, transitions, count, target);
                    edges.add(new Edge(Edge.STEP, transitions[0], target));
                    return edges.size() < limit;
                });
        wastedTries += stepper.wastedTries() - wastedBefore;
        for (int index : nets.switchesFrom(state.configuration())) {
            Switch declaration = nets.switchAt(index);
            if (declaration.target() != Switch.OUTSIDE && declaration.guard().holds(state.marking())) {
                Switcher switcher = nets.switcher(index);
                long lastWait = switcher.lastWait(state, horizon);
                long stride = selection == Stepper.Selection.AT_BOUNDS && lastWait > Stepper.SHORT_WAIT ? lastWait : 1;
                for (long wait = 0; wait <= lastWait && edges.size() < limit; wait += stride) {
                    edges.add(new Edge(index, 0, switcher.take(state, wait)));
                }
            }
        }
        return edges;
    }
}
