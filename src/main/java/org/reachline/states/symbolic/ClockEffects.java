package org.reachline.states.symbolic;

import static org.reachline.states.clocks.Sets.INFINITY;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Switch;
import org.reachline.model.Transition.Take;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.semantics.step.IndexedNet;
import org.reachline.states.clocks.ClockSets;
import org.reachline.states.clocks.Interval;
import org.reachline.states.clocks.Prefetch;
import org.reachline.states.symbolic.marking.MarkingCodec;
import org.reachline.states.symbolic.marking.PackedWords;

/**
 * Finds the <i>timing</i> of a layout and a shape, which says how time passes, and the <i>actions</i> of effects under it. Each {@link SetKind} has its own types for them. One thread uses it at a time.
 *
 * <p>Each is found by a key that speaks of levels and bounds, not of places, so many shapes share one. It is built from
 * that key alone. Bounds stand in keys as unsigned ints.
 */
final class ClockEffects<T, A> {
    private static final int WINDOW_WORDS = 3;
    private static final int INSTANT = 0;
    private static final int WAITING = 1;
    private static final int EAGER = 0;
    private static final int LINGERS = 1;
    private static final int NEVER_DUE = 2;
    private static final int KEY_WORDS = 3;

    /** Stands for the effect in the key of a timing. */
    private static final int NO_EFFECT = 0;

    private final ClockSets sets;
    private final Builder<T, A> builder;
    private final ClockLayouts layouts;
    private final MarkingCodec codec;
    private final Effects effects;
    private final MemoryAccount memory;
    private final Instances<T> timings;
    private final Instances<A> actions;
    private final InstanceKey description = new InstanceKey();

    /** The number of the action or timing for a layout, a shape and an effect. */
    private KeyTable numbers;

    private final int[] key = new int[KEY_WORDS];
    private final int[] found = new int[Prefetch.AT_ONCE];
    private final KeySearches searches = new KeySearches(KEY_WORDS);
    private final Prefetch prefetch = new Prefetch();

    /** One of those, whose source is a place or a level. */
    private record Clock(long stop, int source) {}

    /** Makes the timings and actions of one kind of set. They are immutable, since threads share them. */
    interface Builder<T, A> {
        /** Returns how time passes under a layout.
         *
         * @param starters is null if no time passes
         * @param watched the windows in which switches lead elsewhere at each moment
         */
        T newTiming(ClockLayout layout, @Nullable List<Timing.Starter> starters, List<Timing.Window> watched);

        A newAction(T timing, List<Timing.Window> guard, ClockAction.Target target);

        /** Reads what every use of an action will. See {@link Prefetch}. */
        int touch(A action);
    }

    ClockEffects(
            ClockSets sets,
            SetKind.Setting setting,
            Builder<T, A> builder,
            Instances<T> timings,
            Instances<A> actions) {
        this.sets = sets;
        this.builder = builder;
        this.timings = timings;
        this.actions = actions;
        layouts = setting.layouts();
        codec = setting.codec();
        effects = setting.effects();
        memory = setting.memory();
        numbers = new KeyTable(KEY_WORDS, 1, memory);
    }

    /** See {@link LabelledSets#forgetPlans}. */
    void forgetPlans() {
        timings.clear();
        actions.clear();
        memory.free(numbers.cells);
        numbers = new KeyTable(KEY_WORDS, 1, memory);
    }

    T timing(int layout, TimingShape shape) {
        return timings.get(timingNumber(layout, shape));
    }

    private int timingNumber(int layout, TimingShape shape) {
        int timing = numbers.value(find(layout, shape.id, NO_EFFECT));
        if (timing == 0) {
            timing = shape.instant ? instant(layouts.get(layout)) : waiting(layouts.get(layout), shape);
            numbers.add(find(layout, shape.id, NO_EFFECT), key, 0, timing);
        }
        return timing;
    }

    A action(int layout, TimingShape shape, int effect) {
        int known = numbers.value(find(layout, shape.id, effect));
        return known != 0 ? actions.get(known) : addAction(layout, shape, effect);
    }

    /** Fetches what {@link #action} will read for some moves. See {@link Prefetch}. */
    void prefetch(StateSets from, Moves moves, int[] indexes, int count) {
        if (count < 2) {
            return;
        }
        for (int index = 0; index < count; index++) {
            writeKey(from, moves, indexes[index]);
            searches.set(index, numbers, key[0], PackedWords.hash(key, 0, KEY_WORDS));
        }
        searches.fetch(count);
        int known = 0;
        for (int index = 0; index < count; index++) {
            writeKey(from, moves, indexes[index]);
            found[known] = numbers.value(searches.find(index, numbers, key, 0));
            known += -found[known] >>> 31;
        }
        searches.end(count);
        int read = 0;
        for (int index = 0; index < known; index++) {
            read += builder.touch(actions.get(found[index]));
        }
        prefetch.use(read);
    }

    private void writeKey(StateSets from, Moves moves, int move) {
        writeKey(sets.labelOf(from.sets[moves.sources[move]]), from.shapeIds[moves.sources[move]], moves.effects[move]);
    }

    private void writeKey(int layout, int shape, int effect) {
        key[0] = layout;
        key[1] = shape;
        key[2] = effect;
    }

    private int find(int layout, int shape, int effect) {
        writeKey(layout, shape, effect);
        return numbers.find(key, 0);
    }

    private A addAction(int layout, TimingShape shape, int effect) {
        Interruption.poll();
        Effect wanted = effects.get(effect);
        int action = wanted.kind() == Effect.Kind.SWITCH
                ? ofSwitch(timingNumber(layout, shape), layouts.get(layout), shape, wanted)
                : ofStep(timingNumber(layout, shape), layouts.get(layout), shape, wanted);
        numbers.add(find(layout, shape.id, effect), key, 0, action);
        return actions.get(action);
    }

    /** Returns the number of the timing under which no time passes. */
    private int instant(ClockLayout layout) {
        description.clear();
        description.write(layout.id);
        description.write(INSTANT);
        description.write(0);
        return internTiming(layout);
    }

    private int waiting(ClockLayout layout, TimingShape shape) {
        IndexedNet net = codec.nets().get(shape.configuration);
        description.clear();
        description.write(layout.id);
        description.write(WAITING);
        description.write(shape.keptClocks.length);
        for (int place : shape.keptClocks) {
            addWindow(layout.levels[clocksBefore(shape, place)], 0, net.stop(place) - 1);
        }
        for (int starter : shape.starters) {
            Take[] takes = net.timedTakes(starter);
            description.write(net.anytime(starter) ? NEVER_DUE : net.lingers(starter) ? LINGERS : EAGER);
            description.write(takes.length);
            for (Take take : takes) {
                addWindow(layout.levels[clocksBefore(shape, take.place())], take.earliest(), take.latest());
            }
        }
        return internTiming(layout);
    }

    /** The key names only the clocks that the step ends or starts, so its length does not grow with the plant. */
    private int ofStep(int timing, ClockLayout layout, TimingShape shape, Effect effect) {
        beginAction(timing, effect.kind(), effect.guard().length);
        for (Effect.Window window : effect.guard()) {
            int level = layout.levels[clocksBefore(shape, window.place())];
            addWindow(level, window.interval().low(), window.interval().high());
        }
        for (Effect.Reset reset : effect.resets()) {
            description.write(clocksBefore(shape, reset.place()) << 1 | (shape.isMarked(reset.place()) ? 1 : 0));
            description.write(
                    reset.marked() ? (int) codec.nets().get(shape.configuration).stop(reset.place()) : 0);
        }
        return internAction(timing, layout);
    }

    /** A switch that keeps no running clock leads to the same state at every moment, so it needs no wait. */
    private int ofSwitch(int own, ClockLayout layout, TimingShape shape, Effect effect) {
        TargetClocks targets = targetsOf(shape, effect);
        boolean keeps = Arrays.stream(targets.places()).anyMatch(place -> place != ClockAction.RESET);
        int timing = keeps ? own : instant(layout);
        beginAction(timing, Effect.Kind.SWITCH, 0);
        for (int clock = 0; clock < targets.stops().length; clock++) {
            int place = targets.places()[clock];
            description.write((int) targets.stops()[clock]);
            description.write(place == ClockAction.RESET ? place : layout.levels[clocksBefore(shape, place)]);
        }
        return internAction(timing, layout);
    }

    TargetClocks targetsOf(TimingShape shape, Effect effect) {
        List<Clock> clocks = effect.kind() == Effect.Kind.SWITCH
                ? clocksAfterSwitch(shape, codec.nets().switchAt(effect.switchIndex()))
                : clocksAfterStep(shape, effect);
        return new TargetClocks(
                clocks.stream().mapToLong(Clock::stop).toArray(),
                clocks.stream().mapToInt(Clock::source).toArray());
    }

    private List<Clock> clocksAfterStep(TimingShape shape, Effect effect) {
        IndexedNet net = codec.nets().get(shape.configuration);
        List<Clock> clocks = new ArrayList<>();
        for (int place : shape.clocks) {
            clocks.add(new Clock(net.stop(place), place));
        }
        for (Effect.Reset reset : List.of(effect.resets()).reversed()) {
            int place = reset.place();
            edit(clocks, clocksBefore(shape, place), shape.isMarked(place), reset.marked() ? net.stop(place) : 0);
        }
        return clocks;
    }

    private List<Clock> clocksAfterSwitch(TimingShape shape, Switch change) {
        IndexedNet source = codec.nets().get(change.source());
        IndexedNet target = codec.nets().get(change.target());
        Switch.KeptPlace[] kept = new Switch.KeptPlace[target.placeCount()];
        change.kept().forEach(place -> kept[place.target()] = place);
        List<Clock> clocks = new ArrayList<>();
        for (int place : codec.order().places(change.target())) {
            Switch.KeptPlace from = kept[place];
            boolean marked = from == null
                    ? target.configuration().places().get(place).tokens() > 0
                    : shape.isMarked(from.source());
            if (marked && target.stop(place) > 0) {
                boolean runsOn = from != null && from.keepsClock() && source.stop(from.source()) > 0;
                clocks.add(new Clock(target.stop(place), runsOn ? from.source() : ClockAction.RESET));
            }
        }
        return clocks;
    }

    /** Ends the clock at an index if that is asked for, and starts one there unless its stop is 0. */
    private static void edit(List<Clock> clocks, int index, boolean ends, long stop) {
        if (ends) {
            clocks.remove(index);
        }
        if (stop != 0) {
            clocks.add(index, new Clock(stop, ClockAction.RESET));
        }
    }

    private void beginAction(int timing, Effect.Kind kind, int windows) {
        description.clear();
        description.write(timing);
        description.write(kind.code());
        description.write(windows);
    }

    /** Returns how many of a shape's clocks stand before that of a timed place. */
    private int clocksBefore(TimingShape shape, int place) {
        int[] positions = codec.order().positions(shape.configuration);
        int index = IntArrays.binarySearch(
                shape.clocks, place, (one, other) -> Integer.compare(positions[one], positions[other]));
        return index >= 0 ? index : ~index;
    }

    private void addWindow(int level, long low, long high) {
        description.write(level);
        description.write((int) low);
        description.write((int) Math.min(high, INFINITY));
    }

    private int internTiming(ClockLayout layout) {
        return timings.intern(description, _ -> newTiming(layout));
    }

    private T newTiming(ClockLayout layout) {
        List<Timing.Starter> starters = new ArrayList<>();
        List<Timing.Window> watched = windowsAt(2);
        int first = 3 + WINDOW_WORDS * watched.size();
        for (int at = first; at < description.length(); at += 2 + WINDOW_WORDS * description.word(at + 1)) {
            starters.add(new Timing.Starter(
                    windowsAt(at + 1), description.word(at) == LINGERS, description.word(at) == NEVER_DUE));
        }
        int kind = description.word(1);
        return builder.newTiming(layout, kind == INSTANT ? null : starters, watched);
    }

    private int internAction(int timing, ClockLayout layout) {
        return actions.intern(
                description, layout.levels.length, Integer.BYTES, _ -> newAction(timings.get(timing), layout));
    }

    private A newAction(T timing, ClockLayout layout) {
        List<Timing.Window> guard = windowsAt(2);
        Effect.Kind kind = Effect.Kind.of(description.word(1));
        int start = 3 + WINDOW_WORDS * guard.size();
        List<Clock> clocks = kind == Effect.Kind.STEP ? editedClocks(layout, start) : listedClocks(start);
        long[] stops = new long[clocks.size()];
        int[] sources = new int[stops.length];
        for (int clock = 0; clock < stops.length; clock++) {
            stops[clock] = clocks.get(clock).stop();
            sources[clock] = clocks.get(clock).source();
        }
        ClockAction.Target target = new ClockAction.Target(stops, sources, kind);
        return builder.newAction(timing, guard, target);
    }

    /** Each edit is the index of a clock and whether that one ends, and then the stop of one that starts there, or 0. */
    private List<Clock> editedClocks(ClockLayout layout, int start) {
        List<Clock> clocks = new ArrayList<>();
        for (int clock = 0; clock < layout.levels.length; clock++) {
            clocks.add(new Clock(layout.stops[clock], layout.levels[clock]));
        }
        for (int at = description.length() - 2; at >= start; at -= 2) {
            edit(clocks, description.word(at) >>> 1, (description.word(at) & 1) == 1, unsigned(at + 1));
        }
        return clocks;
    }

    private List<Clock> listedClocks(int start) {
        List<Clock> clocks = new ArrayList<>();
        for (int at = start; at < description.length(); at += 2) {
            clocks.add(new Clock(unsigned(at), description.word(at + 1)));
        }
        return clocks;
    }

    /** Reads how many windows there are, and then each. */
    private List<Timing.Window> windowsAt(int start) {
        List<Timing.Window> windows = new ArrayList<>();
        for (int at = start + 1; windows.size() < description.word(start); at += WINDOW_WORDS) {
            windows.add(new Timing.Window(description.word(at), new Interval(unsigned(at + 1), unsigned(at + 2))));
        }
        return windows;
    }

    private long unsigned(int index) {
        return Integer.toUnsignedLong(description.word(index));
    }
}
