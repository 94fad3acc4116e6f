package org.reachline.semantics.step;

import java.util.Arrays;
import org.reachline.model.State;
import org.reachline.model.Transition;
import org.reachline.model.Transition.Take;
import org.reachline.platform.failure.NoVerdictException;

/** Lists and fires the steps of one configuration. One thread uses it at a time. */
public final class Stepper {
    /** Steps are visited at every moment of a wait up to this long, even if only some are asked for. */
    static final int SHORT_WAIT = 64;

    private final IndexedNet net;
    private final StepBuilder builder;

    /** The spontaneous transitions that are feasible after some wait, and the least and greatest such wait of each. */
    private final int[] starters;

    private final long[] openings;
    private final long[] closings;
    private int starterCount;
    private long firstOpening;
    private long lastClosing;
    private long horizon;
    private long[] clocks = {};
    private long wait;

    /** Which of a state's steps are visited. */
    enum Selection {
        ALL,
        WITHOUT_ANYTIME,
        /** In a long wait, those at the bounds of the starters' windows and at its end. */
        AT_BOUNDS
    }

    public Stepper(IndexedNet net) {
        this.net = net;
        builder = new StepBuilder(net, this::inWindow, null);
        starters = new int[net.spontaneous().length];
        openings = new long[starters.length];
        closings = new long[starters.length];
    }

    /** Visits the steps that leave a state, by rising wait, and returns the wait after which one is due. */
    public long visitSteps(State state, StepVisitor visitor) {
        return visitSteps(state, false, visitor);
    }

    /** Likewise, but with no wait if an {@code urgent} switch is open. */
    public long visitSteps(State state, boolean urgent, StepVisitor visitor) {
        return visitSteps(state, urgent, Selection.ALL, visitor);
    }

    long visitSteps(State state, boolean urgent, Selection selection, StepVisitor visitor) {
        forgetStarters(urgent);
        for (int transition : net.spontaneous()) {
            if ((selection != Selection.WITHOUT_ANYTIME || !net.anytime(transition))
                    && net.isEnabled(transition, state.marking())) {
                consider(transition, state.clocks());
            }
        }
        boolean more = starterCount > 0;
        builder.moveTo(state.marking());
        clocks = state.clocks();
        StepBuilder.Completion completion = (transitions, count) -> visitor.step(wait, transitions, count);
        long lastWait = lastWait(state);
        boolean jumps = selection == Selection.AT_BOUNDS && lastWait - firstOpening > SHORT_WAIT;
        for (wait = firstOpening; more && wait <= lastWait; wait = jumps ? nextBound(lastWait) : nextWait()) {
            more = start(0, completion);
        }
        return horizon;
    }

    /** See {@link StepBuilder#wastedTries}. */
    long wastedTries() {
        return builder.wastedTries();
    }

    /** Visits the steps that take no wait and start with some of these transitions, which are feasible. */
    public void visitStepsOf(int[] feasible, State state, StepVisitor visitor) {
        starterCount = feasible.length;
        System.arraycopy(feasible, 0, starters, 0, starterCount);
        Arrays.fill(openings, 0, starterCount, 0);
        Arrays.fill(closings, 0, starterCount, 0);
        builder.moveTo(state.marking());
        clocks = state.clocks();
        wait = 0;
        start(0, (transitions, count) -> visitor.step(0, transitions, count));
    }

    /**
     * Overwrites the arrays of {@code target} with the result of a step.
     *
     * @throws NoVerdictException if a place would hold more tokens than an int
     */
    public void fire(State source, long wait, int[] transitions, int count, State target) {
        int[] marking = target.marking();
        long[] clocks = target.clocks();
        System.arraycopy(source.marking(), 0, marking, 0, marking.length);
        for (int place : net.timedPlaces()) {
            clocks[place] = marking[place] == 0 ? 0 : WaitRange.advance(source.clocks()[place], wait, net.stop(place));
        }
        for (int index = 0; index < count; index++) {
            for (Take take : net.arcs(transitions[index]).takes()) {
                marking[take.place()] -= take.weight();
                clocks[take.place()] = 0;
            }
        }
        for (int index = 0; index < count; index++) {
            for (Transition.Put put : net.arcs(transitions[index]).puts()) {
                marking[put.place()] += put.weight();
                clocks[put.place()] = 0;
                if (marking[put.place()] < 0) {
                    throw net.overflow(put.place());
                }
            }
        }
    }

    private void forgetStarters(boolean urgent) {
        starterCount = 0;
        firstOpening = WaitRange.FOREVER;
        lastClosing = 0;
        horizon = urgent ? 0 : WaitRange.FOREVER;
    }

    private long lastWait(State state) {
        return starterCount > 0 && horizon == WaitRange.FOREVER ? Math.min(lastClosing, timeToStop(state)) : horizon;
    }

    /** The transition is enabled. */
    private void consider(int transition, long[] clocks) {
        long opening = WaitRange.opening(net.timedTakes(transition), clocks);
        long closing = WaitRange.closing(net.timedTakes(transition), clocks);
        if (opening <= closing) {
            horizon = Math.min(horizon, WaitRange.due(net, transition, opening, closing));
            lastClosing = Math.max(lastClosing, closing);
            closings[starterCount] = closing;
            firstOpening = Math.min(firstOpening, opening);
            starters[starterCount] = transition;
            openings[starterCount++] = opening;
        }
    }

    /** Returns the next wait at which a starter is open, or {@link WaitRange#FOREVER}. */
    private long nextWait() {
        long next = WaitRange.FOREVER;
        for (int index = 0; index < starterCount && next > wait + 1; index++) {
            if (closings[index] > wait) {
                next = Math.min(next, Math.max(openings[index], wait + 1));
            }
        }
        return next;
    }

    /** Returns the next wait at which a starter opens or closes, or the last, and after that {@link WaitRange#FOREVER}. */
    private long nextBound(long lastWait) {
        long next = wait < lastWait ? lastWait : WaitRange.FOREVER;
        for (int index = 0; index < starterCount; index++) {
            long bound = openings[index] > wait ? openings[index] : closings[index];
            next = bound > wait ? Math.min(next, bound) : next;
        }
        return next;
    }

    /** Returns the wait after which all clocks have stopped. */
    private long timeToStop(State state) {
        long longest = 0;
        for (int place : net.timedPlaces()) {
            if (state.marking()[place] > 0) {
                longest = Math.max(longest, net.stop(place) - state.clocks()[place]);
            }
        }
        return longest;
    }

    /** Adds each open starter from an index on to the set. */
    private boolean start(int from, StepBuilder.Completion visitor) {
        boolean more = true;
        for (int index = from; more && index < starterCount; index++) {
            if (openings[index] <= wait && wait <= closings[index] && builder.hasTokensFor(starters[index])) {
                builder.push(starters[index]);
                more = builder.complete(visitor) && (!net.concurrent() || start(index + 1, visitor));
                builder.pop();
            }
        }
        return more;
    }

    /** A stopped clock is past every bound of its arcs, so it need not be stopped here. */
    private boolean inWindow(Take take) {
        long clock = clocks[take.place()] + wait;
        return clock >= take.earliest() && clock <= take.latest();
    }
}
