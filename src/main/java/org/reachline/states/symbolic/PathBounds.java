package org.reachline.states.symbolic;

import static org.reachline.states.clocks.Sets.INFINITY;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.model.Switch;
import org.reachline.model.Transition;
import org.reachline.model.Transition.Take;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.semantics.step.IndexedNet;
import org.reachline.semantics.step.Nets;
import org.reachline.semantics.step.WaitRange;
import org.reachline.states.clocks.Interval;

/**
 * Widens one state that can move again into many. It goes backwards along the state's path to movement, and keeps an
 * interval for each place's clock within which the rest of the path can be followed, perhaps with other waits. A state in
 * which a transition falls due before such a wait is over moves by itself, so that needs no bound. Thread-safe.
 */
final class PathBounds {
    private final Nets nets;
    private final Interpreter interpreter;

    PathBounds(Nets nets, Interpreter interpreter) {
        this.nets = nets;
        this.interpreter = interpreter;
    }

    /**
     * Returns intervals by places around the clocks of the first state of a path. Every state with that marking and clocks
     * within them can move again.
     *
     * @param path see {@link org.reachline.semantics.interpreter.StandstillSearch#pathToMovement}
     */
    Interval[] of(List<State> path) {
        Interval[] bounds = ofMovement(path.getLast());
        for (int index = path.size() - 2; index >= 0; index--) {
            State source = path.get(index);
            Move move = interpreter.moveBetween(source, path.get(index + 1)).orElseThrow();
            bounds = switch (move) {
                case Move.Fire fire -> beforeStep(bounds, source, fire);
                case Move.Reconfigure change -> beforeSwitch(bounds, source, nets.switchAt(change.switchIndex()));
            };
            moveBack(bounds, source, move.delay());
        }
        return bounds;
    }

    /** If no transition falls due, the state leaves by a switch to movement, which asks nothing of the clocks. */
    private Interval[] ofMovement(State state) {
        IndexedNet net = nets.get(state.configuration());
        Interval[] bounds = unbounded(state);
        for (int transition : net.spontaneous()) {
            Take[] takes = net.timedTakes(transition);
            long opening = WaitRange.opening(takes, state.clocks());
            if (!net.anytime(transition)
                    && net.isEnabled(transition, state.marking())
                    && opening <= (isUrgent(state) ? 0 : WaitRange.FOREVER)
                    && opening <= WaitRange.closing(takes, state.clocks())) {
                for (Take take : takes) {
                    bounds[take.place()] = sideOf(take, take.earliest());
                }
                moveBack(bounds, state, opening);
                break;
            }
        }
        return bounds;
    }

    /** The same start has the same step while each arc that may join it stays on the same side of its bounds. */
    private Interval[] beforeStep(Interval[] after, State source, Move.Fire fire) {
        IndexedNet net = nets.get(source.configuration());
        Interval[] bounds = after.clone();
        BitSet mayJoin = new BitSet();
        for (int index : fire.transitions()) {
            Transition transition = net.transition(index);
            transition.takes().forEach(take -> bounds[take.place()] = Interval.ALL);
            transition.puts().forEach(put -> bounds[put.place()] = Interval.ALL);
            mayJoin.or(net.cascade(index));
        }
        for (int transition : mayJoin.stream().toArray()) {
            for (Take take : net.timedTakes(transition)) {
                int place = take.place();
                if (source.marking()[place] > 0) {
                    bounds[place] = bounds[place].meet(sideOf(take, source.clocks()[place] + fire.delay()));
                }
            }
        }
        return bounds;
    }

    private static Interval[] beforeSwitch(Interval[] after, State source, Switch change) {
        Interval[] bounds = unbounded(source);
        for (Switch.KeptPlace kept : change.kept()) {
            if (kept.keepsClock()) {
                bounds[kept.source()] = after[kept.target()];
            }
        }
        return bounds;
    }

    /** Changes bounds that a state meets after a wait into such that it meets, and from which some wait leads into them. */
    private void moveBack(Interval[] bounds, State state, long wait) {
        if (isUrgent(state)) {
            return;
        }
        int bounded = 0;
        long highestLow = 0;
        long longestWait = WaitRange.FOREVER;
        for (int place = 0; place < bounds.length; place++) {
            bounded += bounds[place].isAll() ? 0 : 1;
            highestLow = Math.max(highestLow, bounds[place].low());
            if (bounds[place].high() != INFINITY) {
                longestWait = Math.min(longestWait, bounds[place].high() - state.clocks()[place]);
            }
        }
        boolean anyWaitServes = bounded <= 1 || longestWait == WaitRange.FOREVER;
        long shift = highestLow <= wait ? wait : longestWait;
        for (int place = 0; place < bounds.length; place++) {
            long high = bounds[place].high();
            bounds[place] = anyWaitServes
                    ? new Interval(0, high)
                    : new Interval(Math.max(0, bounds[place].low() - shift), high == INFINITY ? high : high - shift);
        }
    }

    /** Returns the values that lie as a given one does: before an arc's interval, in it or past it. */
    private static Interval sideOf(Take take, long value) {
        if (value < take.earliest()) {
            return new Interval(0, take.earliest() - 1L);
        }
        if (!take.hasDeadline()) {
            return Interval.from(take.earliest());
        }
        return value > take.latest() ? Interval.from(take.latest() + 1L) : new Interval(take.earliest(), take.latest());
    }

    private boolean isUrgent(State state) {
        return nets.isUrgent(state.configuration(), state.marking());
    }

    private static Interval[] unbounded(State state) {
        Interval[] bounds = new Interval[state.marking().length];
        Arrays.fill(bounds, Interval.ALL);
        return bounds;
    }
}
