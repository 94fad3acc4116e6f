package org.reachline.symbolic;

import static org.reachline.clocks.Sets.INFINITY;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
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

    private final ClockSets sets;
    private final Layouts layouts;
    private final MarkingKeys keys;
    private final Marking marking;
    private final Instances<Timing> timings;
    private final Instances<Action> actions;
    private final IntArrayList key = new IntArrayList();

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
        key.clear();
        key.add(layout.id);
        key.add(INSTANT);
        return internTiming(layout);
    }

    Timing waiting(Layout layout, StepRelation steps, boolean everyMoment) {
        Net net = keys.nets().get(marking.configuration);
        key.clear();
        key.add(layout.id);
        key.add(everyMoment ? EVERY_MOMENT : WAITING);
        for (int index = 0; index < steps.starterCount(); index++) {
            Take[] takes = net.timedTakes(steps.starter(index));
            key.add(
                    net.anytime(steps.starter(index))
                            ? NEVER_DUE
                            : net.lingers(steps.starter(index)) ? LINGERS : EAGER);
            key.add(takes.length);
            for (Take take : takes) {
                addWindow(layout, take.place(), take.earliest(), take.latest());
            }
        }
        return internTiming(layout);
    }

    Action ofStep(Timing timing, ClockGuard guard, Label.Step step) {
        Net net = keys.nets().get(marking.configuration);
        int[] places = keys.order().places(marking.configuration);
        int[] positionOf = keys.order().positions(marking.configuration);
        beginAction(timing, false, guard);
        int clock = 0;
        for (int index = 0; index < step.positions().length; index++) {
            int position = step.positions()[index];
            int place = places[position];
            if (net.stop(place) == 0) {
                break;
            }
            for (; clock < marking.clockCount && positionOf[marking.marked[clock]] < position; clock++) {
                addClock(timing.layout.stops[clock], timing.layout.levels[clock]);
            }
            clock += marking.tokens[place] > 0 ? 1 : 0;
            if (marking.tokens[place] + step.changes()[index] > 0) {
                addClock(net.stop(place), Action.RESET);
            }
        }
        for (; clock < marking.clockCount; clock++) {
            addClock(timing.layout.stops[clock], timing.layout.levels[clock]);
        }
        return internAction(timing);
    }

    /** Returns the action that keeps nothing of the moments in a guard but whether there are any. */
    Action ofGuard(Timing timing, ClockGuard guard) {
        beginAction(timing, false, guard);
        return internAction(timing);
    }

    Action ofSwitch(Timing timing, Label.Reconfiguration change) {
        Net target = keys.nets().get(change.target());
        beginAction(timing, true, null);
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

    private void beginAction(Timing timing, boolean switches, @Nullable ClockGuard guard) {
        key.clear();
        key.add(timing.id);
        key.add(switches ? 1 : 0);
        key.add(guard == null ? 0 : guard.size());
        for (int index = 0; guard != null && index < guard.size(); index++) {
            addWindow(timing.layout, guard.place(index), guard.low(index), guard.high(index));
        }
    }

    private void addWindow(Layout layout, int place, long low, long high) {
        key.add(layout.levels[marking.clockOf[place]]);
        key.add((int) low);
        key.add((int) Math.min(high, INFINITY));
    }

    private void addClock(long stop, int source) {
        key.add((int) stop);
        key.add(source);
    }

    private Timing internTiming(Layout layout) {
        Timing known = timings.find(key);
        if (known != null) {
            return known;
        }
        List<Timing.Starter> starters = new ArrayList<>();
        for (int at = 2; at < key.size(); at += 2 + WINDOW_WORDS * key.getInt(at + 1)) {
            starters.add(new Timing.Starter(windowsAt(at + 1), key.getInt(at) == LINGERS, key.getInt(at) == NEVER_DUE));
        }
        int kind = key.getInt(1);
        return timings.add(
                new Timing(timings.nextId(), sets, layout, kind == INSTANT ? null : starters, kind == EVERY_MOMENT));
    }

    private Action internAction(Timing timing) {
        Action known = actions.find(key);
        if (known != null) {
            return known;
        }
        List<Timing.Window> guard = windowsAt(2);
        int start = 3 + WINDOW_WORDS * guard.size();
        long[] stops = new long[(key.size() - start) / 2];
        int[] sources = new int[stops.length];
        for (int clock = 0; clock < stops.length; clock++) {
            stops[clock] = unsigned(start + 2 * clock);
            sources[clock] = key.getInt(start + 2 * clock + 1);
        }
        Action.Effect effect = new Action.Effect(stops, sources, key.getInt(1) == 1);
        return actions.add(new Action(actions.nextId(), sets, layouts, timing, timing.boxOf(guard), effect));
    }

    /** Reads how many windows there are, and then each. */
    private List<Timing.Window> windowsAt(int start) {
        List<Timing.Window> windows = new ArrayList<>();
        for (int at = start + 1; windows.size() < key.getInt(start); at += WINDOW_WORDS) {
            windows.add(new Timing.Window(key.getInt(at), new Interval(unsigned(at + 1), unsigned(at + 2))));
        }
        return windows;
    }

    private long unsigned(int index) {
        return Integer.toUnsignedLong(key.getInt(index));
    }
}
