package org.reachline.symbolic;

import static java.util.Objects.requireNonNull;
import static org.reachline.clocks.Sets.INFINITY;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.reachline.clocks.Box;
import org.reachline.clocks.ClockSets;
import org.reachline.clocks.Interval;
import org.reachline.model.Transition.Take;
import org.reachline.semantics.ClockGuard;
import org.reachline.semantics.Net;
import org.reachline.semantics.StepRelation;
import org.reachline.task.MemoryAccount;

/**
 * Finds the {@link Timing} of the loaded marking and the {@link Action}s of its moves. One thread uses it at a time.
 *
 * <p>Each is found by a key that speaks of levels and bounds, not of places, so millions of markings share a few. It is
 * built from that key alone. Bounds stand in keys as unsigned ints.
 */
final class ClockEffects {
    private static final int WINDOW_WORDS = 3;
    private static final int INSTANT = 0;
    private static final int WAITING = 1;
    private static final int EVERY_MOMENT = 2;
    private static final int EAGER = 0;
    private static final int LINGERS = 1;
    private static final int NEVER_DUE = 2;
    private static final int STEP = 0;
    private static final int GUARD = 1;
    private static final int SWITCH = 2;

    private final ClockSets sets;
    private final Layouts layouts;
    private final MarkingKeys keys;
    private final Marking marking;
    private final Instances<Timing> timings;
    private final Instances<Action> actions;
    private int[] guardsBySize = {};

    /** A clock of a move's target. See {@link Action.Effect}. */
    private record Clock(long stop, int source) {}

    ClockEffects(ClockSets sets, Layouts layouts, MarkingKeys keys, Marking marking, MemoryAccount memory) {
        this.sets = sets;
        this.layouts = layouts;
        this.keys = keys;
        this.marking = marking;
        timings = new Instances<>(memory);
        actions = new Instances<>(memory);
    }

    Timing timing(int id) {
        return timings.get(id);
    }

    Action action(int id) {
        return actions.get(id);
    }

    /** Returns the timing under which no time passes. */
    Timing instant(Layout layout) {
        timings.beginKey();
        timings.write(layout.id);
        timings.write(INSTANT);
        return internTiming(layout);
    }

    Timing waiting(Layout layout, StepRelation steps, boolean everyMoment) {
        Net net = keys.nets().get(marking.configuration);
        timings.beginKey();
        timings.write(layout.id);
        timings.write(everyMoment ? EVERY_MOMENT : WAITING);
        for (int index = 0; index < steps.starterCount(); index++) {
            Take[] takes = net.timedTakes(steps.starter(index));
            timings.write(
                    net.anytime(steps.starter(index))
                            ? NEVER_DUE
                            : net.lingers(steps.starter(index)) ? LINGERS : EAGER);
            timings.write(takes.length);
            for (Take take : takes) {
                addWindow(timings, layout, take.place(), take.earliest(), take.latest());
            }
        }
        return internTiming(layout);
    }

    /**
     * The key names only the clocks that the step ends or starts, so its length does not grow with the plant. {@code known}
     * is as for {@link #ofGuard}.
     */
    Action ofStep(Timing timing, ClockGuard guard, int known, Label.Step step) {
        beginAction(timing, STEP, guard, known);
        for (int index = 0; index < step.timedPlaces().length; index++) {
            int place = step.timedPlaces()[index];
            int tokens = marking.tokens[place];
            actions.write(marking.clocksBefore(step.positions()[index]) << 1 | (tokens > 0 ? 1 : 0));
            actions.write(tokens + step.changes()[index] > 0 ? (int) step.stops()[index] : 0);
        }
        return internAction(timing);
    }

    /**
     * Returns the action that keeps nothing of the moments in a guard but whether there are any. The guard begins with the
     * last one of the size {@code known} that was passed here, unless that is 0.
     */
    Action ofGuard(Timing timing, ClockGuard guard, int known) {
        beginAction(timing, GUARD, guard, known);
        Action test = internAction(timing);
        guardsBySize = IntArrays.grow(guardsBySize, guard.size() + 1);
        guardsBySize[guard.size()] = test.id;
        return test;
    }

    Action ofSwitch(Timing timing, Label.Reconfiguration change) {
        Net target = keys.nets().get(change.target());
        beginAction(timing, SWITCH, null, 0);
        for (int place : keys.order().places(change.target())) {
            int source = change.sources()[place];
            if (target.stop(place) > 0 && (source < 0 ? change.declared()[place] : marking.tokens[source]) > 0) {
                int clockSource = change.clockSources()[place];
                addClock(
                        target.stop(place),
                        clockSource < 0 ? Action.RESET : timing.layout.levels[marking.clockOf[clockSource]]);
            }
        }
        return internAction(timing);
    }

    /** The key names the first {@code known} windows by the action of their guard, and lists the others. */
    private void beginAction(Timing timing, int kind, @Nullable ClockGuard guard, int known) {
        actions.beginKey();
        actions.write(known == 0 ? timing.id : -guardsBySize[known]);
        actions.write(kind);
        actions.write(guard == null ? 0 : guard.size() - known);
        for (int index = known; guard != null && index < guard.size(); index++) {
            addWindow(actions, timing.layout, guard.place(index), guard.low(index), guard.high(index));
        }
    }

    private void addWindow(Instances<?> key, Layout layout, int place, long low, long high) {
        key.write(layout.levels[marking.clockOf[place]]);
        key.write((int) low);
        key.write((int) Math.min(high, INFINITY));
    }

    private void addClock(long stop, int source) {
        actions.write((int) stop);
        actions.write(source);
    }

    private Timing internTiming(Layout layout) {
        Timing known = timings.find();
        if (known != null) {
            return known;
        }
        List<Timing.Starter> starters = new ArrayList<>();
        for (int at = 2; at < timings.keyLength(); at += 2 + WINDOW_WORDS * timings.keyWord(at + 1)) {
            starters.add(new Timing.Starter(
                    windowsAt(timings, at + 1), timings.keyWord(at) == LINGERS, timings.keyWord(at) == NEVER_DUE));
        }
        int kind = timings.keyWord(1);
        return timings.add(
                new Timing(timings.nextId(), sets, layout, kind == INSTANT ? null : starters, kind == EVERY_MOMENT));
    }

    private Action internAction(Timing timing) {
        Action known = actions.find();
        return known != null ? known : actions.add(newAction(timing));
    }

    private Action newAction(Timing timing) {
        List<Timing.Window> guard = windowsAt(actions, 2);
        int kind = actions.keyWord(1);
        int start = 3 + WINDOW_WORDS * guard.size();
        List<Clock> clocks = kind == STEP ? editedClocks(timing.layout, start) : listedClocks(start);
        Action.Effect effect = new Action.Effect(
                clocks.stream().mapToLong(Clock::stop).toArray(),
                clocks.stream().mapToInt(Clock::source).toArray(),
                kind == SWITCH);
        Box within = actions.keyWord(0) < 0 ? requireNonNull(action(-actions.keyWord(0)).guard) : timing.everything();
        return new Action(actions.nextId(), sets, layouts, timing, timing.narrow(within, guard), effect);
    }

    /** Each edit is the index of a clock and whether that one ends, and then the stop of one that starts there, or 0. */
    private List<Clock> editedClocks(Layout layout, int start) {
        List<Clock> clocks = new ArrayList<>();
        for (int clock = 0; clock < layout.levels.length; clock++) {
            clocks.add(new Clock(layout.stops[clock], layout.levels[clock]));
        }
        for (int at = actions.keyLength() - 2; at >= start; at -= 2) {
            int clock = actions.keyWord(at) >>> 1;
            if ((actions.keyWord(at) & 1) == 1) {
                clocks.remove(clock);
            }
            if (actions.keyWord(at + 1) != 0) {
                clocks.add(clock, new Clock(unsigned(actions, at + 1), Action.RESET));
            }
        }
        return clocks;
    }

    private List<Clock> listedClocks(int start) {
        List<Clock> clocks = new ArrayList<>();
        for (int at = start; at < actions.keyLength(); at += 2) {
            clocks.add(new Clock(unsigned(actions, at), actions.keyWord(at + 1)));
        }
        return clocks;
    }

    /** Reads how many windows there are, and then each. */
    private static List<Timing.Window> windowsAt(Instances<?> key, int start) {
        List<Timing.Window> windows = new ArrayList<>();
        for (int at = start + 1; windows.size() < key.keyWord(start); at += WINDOW_WORDS) {
            windows.add(new Timing.Window(key.keyWord(at), new Interval(unsigned(key, at + 1), unsigned(key, at + 2))));
        }
        return windows;
    }

    private static long unsigned(Instances<?> key, int index) {
        return Integer.toUnsignedLong(key.keyWord(index));
    }
}
