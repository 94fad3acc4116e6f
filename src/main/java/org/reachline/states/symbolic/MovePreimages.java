package org.reachline.states.symbolic;

import static java.util.Objects.requireNonNull;
import static org.reachline.states.clocks.Sets.EMPTY;
import static org.reachline.states.clocks.Sets.INFINITY;
import static org.reachline.states.clocks.Sets.UNIT;

import java.util.Arrays;
import java.util.List;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.states.clocks.BackwardSets;
import org.reachline.states.clocks.Box;
import org.reachline.states.clocks.ClockSets;
import org.reachline.states.clocks.Interval;
import org.reachline.states.clocks.Projection;
import org.reachline.states.clocks.WaitEffect;

/**
 * Selects states of a marking by what they can do: which moves they have, where those lead, and whether time passes. Every
 * result is a part of the set that it was given, in the same layout. One thread uses it at a time.
 *
 * <p>A marking's shape and a move's effect are named by numbers, which last as long as the graph.
 */
public final class MovePreimages {
    /** Stands for all the states of a move's target. */
    public static final int EVERYTHING = UNIT;

    private final LabelledSets labelled;
    private final ClockSets sets;
    private final BackwardSets backward;
    private final Effects effects;
    private final List<TimingShape> shapes;

    /** Markings share sets and shapes, so most questions recur. */
    private final PreimageMemo memo;

    /** The waits after which a move counts. */
    public enum Delay {
        ANY,
        NONE,
        POSITIVE
    }

    MovePreimages(LabelledSets labelled, Effects effects, List<TimingShape> shapes, MemoryAccount memory) {
        memo = new PreimageMemo(memory);
        this.labelled = labelled;
        this.effects = effects;
        this.shapes = shapes;
        sets = labelled.diagrams();
        backward = sets.backward();
    }

    /** The source's moves have been found. */
    public static int shapeOf(StateSets from, int source) {
        return from.shapeIds[source];
    }

    public static int effectOf(Moves moves, int move) {
        return moves.effects[move];
    }

    public boolean isSwitch(int effect) {
        return effects.get(effect).kind() == Effect.Kind.SWITCH;
    }

    /** Returns what an effect asks of the clocks, only to be compared with what others ask. */
    public List<?> guardOf(int effect) {
        return Arrays.asList(effects.get(effect).guard());
    }

    /** The effect is that of a switch. */
    public int switchOf(int effect) {
        return effects.get(effect).switchIndex();
    }

    /**
     * Returns the states of a set from which a move leads into a set of its target, or into {@link #EVERYTHING}. Here a switch
     * may be taken at each of its moments.
     */
    public int sources(int set, int shape, int effect, int targets, Delay delay) {
        return sources(set, shape, effect, targets, delay, WaitEffect.ADDS);
    }

    /** Does the same for targets that are {@link BackwardSets timed}. So is the result. */
    public int sources(int set, int shape, int effect, int targets, WaitEffect waits) {
        return sources(set, shape, effect, targets, Delay.ANY, waits);
    }

    /** Does the same as if all the target's states had one time. The set is not empty. */
    public int timedSources(int set, int shape, int effect, long time, WaitEffect waits) {
        ClockAction action = actionOf(set, shape, effect);
        return action.guard == null
                ? EMPTY
                : waitingFor(set, shape, action, backward.setOf(action.guard, time), Delay.ANY, waits);
    }

    private int sources(int set, int shape, int effect, int targets, Delay delay, WaitEffect waits) {
        if (set == EMPTY || targets == EMPTY) {
            return EMPTY;
        }
        if (delay != Delay.ANY || !ClockSets.isInterned(set) || !ClockSets.isInterned(targets)) {
            return computeSources(set, shape, effect, targets, delay, waits);
        }
        int question = waits == WaitEffect.ADDS ? effect : -effect;
        int sources = memo.get(set, targets, shape, question);
        if (sources == PreimageMemo.UNKNOWN) {
            sources = sets.intern(computeSources(set, shape, effect, targets, delay, waits));
            memo.put(set, targets, shape, question, sources);
        }
        return sources;
    }

    /** Is called when interned sets have moved. */
    public void forgetSets() {
        memo.clear();
    }

    private int computeSources(int set, int shape, int effect, int targets, Delay delay, WaitEffect waits) {
        ClockAction action = actionOf(set, shape, effect);
        if (action.guard == null) {
            return EMPTY;
        }
        int goal = targets == EVERYTHING ? backward.setOf(action.guard) : momentsLeadingInto(targets, action);
        return waitingFor(set, shape, action, goal, delay, waits);
    }

    private ClockAction actionOf(int set, int shape, int effect) {
        return labelled.actions.action(sets.labelOf(set), shapes.get(shape - 1), effect);
    }

    /** Returns the states of a set that can wait until some of the moments of an action. */
    private int waitingFor(int set, int shape, ClockAction action, int moments, Delay delay, WaitEffect waits) {
        Timing timing = timingOf(set, shape);
        int goal = timing.waits() && !action.waits
                ? backward.preimage(moments, dropping(timing.positionOf[ClockLayout.ZERO], Interval.ALL))
                : moments;
        return reaching(set, goal, timing, delay, waits);
    }

    private int momentsLeadingInto(int targets, ClockAction action) {
        int own = action.normalisation.joined();
        ClockLayouts layouts = labelled.layouts();
        int fitted = layouts.convert(sets.unlabel(targets), layouts.join(sets.labelOf(targets), own));
        int images = undo(fitted, layouts.join(own, sets.labelOf(targets)));
        return backward.preimage(undo(images, action.normalisation), action.projection);
    }

    private int undo(int set, ClockLayouts.Conversion conversion) {
        int earlier = set;
        for (int pass = conversion.passes().length - 1; pass >= 0; pass--) {
            earlier = backward.preimage(earlier, conversion.passes()[pass]);
        }
        return earlier;
    }

    /** Returns the projection that drops one level, or none for -1. */
    private Projection dropping(int level, Interval guard) {
        Projection projection = level < 0 ? Projection.IDENTITY : sets.drop(guard, Projection.IDENTITY);
        for (int above = 0; above < level; above++) {
            projection = sets.keep(Interval.ALL, INFINITY, projection);
        }
        return projection;
    }

    private int reaching(int set, int goal, Timing timing, Delay delay) {
        return reaching(set, goal, timing, delay, WaitEffect.ADDS);
    }

    private int reaching(int set, int goal, Timing timing, Delay delay, WaitEffect waits) {
        int first = sets.project(sets.unlabel(set), timing.addZeros);
        int reaching;
        if (timing.rule == null || delay == Delay.NONE) {
            reaching = delay == Delay.POSITIVE ? EMPTY : backward.intersection(goal, first);
        } else {
            reaching = backward.reaching(first, goal, timing.rule, timing.stops, delay == Delay.POSITIVE, waits);
        }
        return sets.label(backward.preimage(reaching, timing.addZeros), sets.labelOf(set));
    }

    /** Is false if no state of a shape is {@link #atRest}. */
    public boolean mayRest(int shape) {
        return shapes.get(shape - 1).mayRest;
    }

    /** Returns the states of a set, which is not empty, in which time passes and nothing ever falls due. */
    public int atRest(int set, int shape) {
        if (!mayRest(shape)) {
            return EMPTY;
        }
        Timing timing = timingOf(set, shape);
        Box stopped = timing.everything();
        for (int position = 0; position < timing.stops.length; position++) {
            stopped = stopped.meet(position, Interval.from(timing.stops[position]));
        }
        return timing.rule == null
                ? set
                : reaching(set, backward.intersection(backward.setOf(stopped), notDue(timing)), timing, Delay.ANY);
    }

    /** Returns the states of an interned set, which is not empty, in which time can pass or all clocks have stopped. */
    public int waitingOrStopped(int set, int shape) {
        int states = memo.get(set, EMPTY, shape, 0);
        if (states == PreimageMemo.UNKNOWN) {
            Timing timing = timingOf(set, shape);
            int waiting = timing.waits() ? reaching(set, notDue(timing), timing, Delay.NONE) : EMPTY;
            states = sets.intern(sets.union(waiting, stopped(set)));
            memo.put(set, EMPTY, shape, 0, states);
        }
        return states;
    }

    /** Returns the states of a set, which is not empty, in which no time can pass, given that no urgent switch is open. */
    public int dueAtOnce(int set, int shape) {
        Timing timing = timingOf(set, shape);
        int patient = timing.waits() ? reaching(set, notDue(timing), timing, Delay.NONE) : atRest(set, shape);
        return backward.difference(set, patient);
    }

    private int stopped(int set) {
        ClockLayout layout = labelled.layoutOf(set);
        Interval[] clocks = new Interval[layout.stops.length];
        Arrays.setAll(clocks, clock -> Interval.from(layout.stops[clock]));
        Box box = layout.boxOf(clocks);
        return box == null ? EMPTY : backward.intersection(set, sets.label(backward.setOf(box), layout.id));
    }

    /** Returns the states that two sets of a marking have in common, whatever their layouts. Neither is empty. */
    public int common(int one, int other) {
        return backward.intersection(labelled.fit(one, other), labelled.fit(other, one));
    }

    /** Returns the states of a set, which is not empty, each with a time. */
    public int withTime(int set, long time) {
        ClockLayout layout = labelled.layoutOf(set);
        return backward.intersection(sets.label(backward.setOf(Box.all(layout.levelCount()), time), layout.id), set);
    }

    /** Returns the states of a timed set that have at least some time, without their times. */
    public int lasting(int set, long time) {
        if (set == EMPTY) {
            return EMPTY;
        }
        return sets.project(set, dropping(1 + labelled.layoutOf(set).levelCount(), Interval.from(time)));
    }

    /** Returns the longest time in a timed set, or 0 if it is empty. */
    public long longestTime(int set) {
        if (set == EMPTY) {
            return 0;
        }
        Projection onlyTimes = Projection.IDENTITY;
        for (int level = labelled.layoutOf(set).levelCount(); level > 0; level--) {
            onlyTimes = sets.drop(Interval.ALL, onlyTimes);
        }
        return sets.size(sets.project(sets.unlabel(set), onlyTimes)) - 1;
    }

    private int notDue(Timing timing) {
        return backward.earlier(backward.setOf(timing.everything()), requireNonNull(timing.rule));
    }

    private Timing timingOf(int set, int shape) {
        return labelled.actions.timing(sets.labelOf(set), shapes.get(shape - 1));
    }
}
