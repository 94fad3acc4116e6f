package org.reachline.states.symbolic;

import static org.reachline.states.clocks.Sets.EMPTY;
import static org.reachline.states.clocks.Sets.UNIT;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.math.BigInteger;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.states.clocks.Box;
import org.reachline.states.clocks.ClockSets;
import org.reachline.states.clocks.Interval;
import org.reachline.states.symbolic.ZoneAction.LayoutMap;
import org.reachline.states.symbolic.loop.ScanCycle;
import org.reachline.states.zones.Phase;
import org.reachline.states.zones.RowBounds;
import org.reachline.states.zones.RowMap;
import org.reachline.states.zones.Waiting;
import org.reachline.states.zones.Zone;
import org.reachline.states.zones.ZoneCounts;
import org.reachline.states.zones.ZoneForm;
import org.reachline.states.zones.ZoneSet;
import org.reachline.states.zones.ZoneStore;
import org.reachline.states.zones.ZoneUnion;
import org.reachline.states.zones.ZoneUnion.Merging;

/** Holds sets as unions of zones, with a row for each level of their layout. It goes forwards here, and backwards in {@link ZoneSources}. */
final class ZoneKind implements SetKind, ClockEffects.Builder<ZoneTiming, ZoneAction> {
    private static final long BYTES_PER_FIT = 128;

    final ZoneStore store;
    final ZoneForm form;
    private final ScanCycle scan;
    final ClockLayouts layouts;
    final ClockEffects<ZoneTiming, ZoneAction> actions;
    private final MemoryAccount memory;
    private final Instances<ZoneTiming> sharedTimings;
    private final Instances<ZoneAction> sharedActions;

    /** By a layout and another, the way from the first into the coarsest that can hold both. */
    private final Long2ObjectOpenHashMap<LayoutMap> fits = new Long2ObjectOpenHashMap<>();

    private final Waiting waiting;
    private final Zone zone = new Zone();
    private final Zone later = new Zone();
    private final ZoneUnion result;
    private final Consumer<Zone> addToResult;

    /** Zones that did not merge in one layout hardly do in a finer one. */
    private final Consumer<Zone> addFitted;

    private final Waiting.Receiver listMoments;

    ZoneKind(Setting setting) {
        this(
                setting,
                new ZoneStore(ZoneForm.of(setting.codec().scan().period()), setting.memory()),
                new Instances<>(setting.memory()),
                new Instances<>(setting.memory()));
    }

    private ZoneKind(Setting setting, ZoneStore store, Instances<ZoneTiming> timings, Instances<ZoneAction> actions) {
        this.store = store;
        scan = setting.codec().scan();
        form = ZoneForm.of(scan.period());
        waiting = new Waiting(form);
        result = form.newUnion();
        listMoments = (_, moments, _) -> result.append(moments.store());
        layouts = setting.layouts();
        memory = setting.memory();
        sharedTimings = timings;
        sharedActions = actions;
        this.actions = new ClockEffects<>(store, setting, this, timings, actions);
        addToResult = stopped -> result.add(stopped, Merging.COVER);
        addFitted = stopped -> result.append(stopped.store());
    }

    @Override
    public ClockSets store() {
        return store;
    }

    @Override
    public ScanCycle scan() {
        return scan;
    }

    @Override
    public SetKind newSibling(Setting setting) {
        return new ZoneKind(setting, store.newSibling(setting.memory()), sharedTimings, sharedActions);
    }

    @Override
    public int zeros(ClockLayout layout) {
        return single(layout.stops, new long[layout.stops.length]);
    }

    @Override
    public int single(long[] stops, long[] clocks) {
        ClockLayout layout = layouts.sharing(stops, clocks);
        zone.clear(form.sizeOf(layout.levelCount() + 1));
        for (int clock = 0; clock < clocks.length; clock++) {
            form.assign(zone, layout.levels[clock], clocks[clock]);
        }
        result.clear(zone.size());
        form.forEachImage(zone, mapInto(layout, layout.ownLevels()), addFitted);
        return store.make(layout.id, null, result);
    }

    /** Returns a set that another graph of the task has spelled out. That may have had its clocks in another order, and so another phase. */
    int read(ClockLayout layout, byte[] spelled) {
        int set = store.read(layout.id, spelled);
        return form.period() == 0
                ? set
                : map(store.get(set), RowBounds.NONE, new LayoutMap(layout, layout.ownLevels()), addFitted);
    }

    Phase phaseOf(ClockLayout layout) {
        return scan.phaseOf(layout.stops, layout.levels);
    }

    RowMap mapInto(ClockLayout layout, int[] rows) {
        return new RowMap(rows, layout.levelStops, phaseOf(layout));
    }

    @Override
    public int fit(int set, int other) {
        int own = store.labelOf(set);
        int theirs = store.labelOf(other);
        if (own == theirs) {
            return set;
        }
        LayoutMap map = fits.get(ClockSets.pair(own, theirs));
        if (map == null) {
            memory.take(BYTES_PER_FIT);
            map = LayoutMap.of(layouts.refinement(layouts.get(own), layouts.get(theirs)), layouts.get(own).levels);
            fits.put(ClockSets.pair(own, theirs), map);
        }
        return map.layout().id == own ? set : map(store.get(set), RowBounds.NONE, map, addFitted);
    }

    /** Returns what a map makes of the points of some zones that lie in a guard. */
    private int map(ZoneSet from, RowBounds guard, LayoutMap map, Consumer<Zone> add) {
        long before = result.comparisons();
        int rows = form.sizeOf(map.rows().length);
        RowMap into = mapInto(map.layout(), map.rows());
        Consumer<Zone> addImage = open -> form.forEachImage(open, into, add);
        result.clear(rows);
        for (long[] stored : from.zones()) {
            if (guard.count() == 0) {
                form.forEachImage(stored, from.rows, into, add);
            } else if (form.mayMeet(stored, from.rows, guard)) {
                form.forEachWithin(zone.load(stored, from.rows), guard, addImage);
            }
        }
        store.addWork(result.comparisons() - before + (long) from.count * rows);
        return store.make(map.layout().id, null, result);
    }

    /** Most offers lie in one known zone, and then leave no trace. The others are united with the known set just once, when their marking is visited. */
    @Override
    public int reduce(int offer, int known) {
        if (known == EMPTY || ClockSets.isInterned(offer) || store.labelOf(offer) != store.labelOf(known)) {
            return store.intern(offer);
        }
        int rest = store.withoutHeldZones(offer, known);
        return rest == EMPTY ? known : store.intern(rest);
    }

    @Override
    public ClockEffects<?, ?> effects() {
        return actions;
    }

    @Override
    public ZoneTiming newTiming(
            ClockLayout layout, @Nullable List<Timing.Starter> starters, List<Timing.Window> watched) {
        return new ZoneTiming(layout, starters);
    }

    @Override
    public ZoneAction newAction(ZoneTiming timing, List<Timing.Window> guard, ClockAction.Target target) {
        return new ZoneAction(layouts, timing, guard, target);
    }

    @Override
    public int touch(ZoneAction action) {
        return action.timing.waitRow + action.guard.count();
    }

    @Override
    public int image(StateSets from, int source, int effect) {
        int set = from.sets[source];
        ZoneAction action = actions.action(store.labelOf(set), from.shapes[source], effect);
        if (action.timing.waits && from.moments[source] == EMPTY) {
            from.moments[source] = moments(set, action.timing);
        }
        ZoneSet moments = store.get(action.timing.waits ? from.moments[source] : set);
        if (!action.tests) {
            return map(moments, action.guard, action.image, addToResult);
        }
        store.addWork(moments.count);
        return anyWithin(moments, action.guard) ? UNIT : EMPTY;
    }

    /** Returns the states that a step with an effect leads to from a set. */
    int image(int set, TimingShape shape, int effect) {
        ZoneAction action = actions.action(store.labelOf(set), shape, effect);
        int moments = action.timing.waits ? moments(set, action.timing) : set;
        return map(store.get(moments), action.guard, action.image, addToResult);
    }

    private boolean anyWithin(ZoneSet set, RowBounds bounds) {
        boolean[] found = {false};
        long[][] zones = set.zones();
        for (int index = 0; index < zones.length && !found[0]; index++) {
            if (form.mayMeet(zones[index], set.rows, bounds)) {
                form.forEachWithin(zone.load(zones[index], set.rows), bounds, _ -> found[0] = true);
            }
        }
        return found[0];
    }

    /** Returns all the moments that a set passes. None of their rows is stopped. */
    private int moments(int set, ZoneTiming timing) {
        ZoneSet states = store.get(set);
        int rows = form.sizeOf(timing.momentRows);
        result.clear(rows);
        for (long[] stored : states.zones()) {
            waiting.forEachPart(zone.loadWithZeros(stored, states.rows, rows), timing.due, listMoments);
        }
        store.addWork((long) result.count() * rows);
        return store.make(states.label, null, result);
    }

    @Override
    public long edges(int set, TimingShape shape, int effect) {
        return ZoneCounts.saturated(exactEdges(set, shape, effect));
    }

    @Override
    public BigInteger exactEdges(int set, TimingShape shape, int effect) {
        ZoneAction action = actions.action(store.labelOf(set), shape, effect);
        return !action.timing.waits && action.guard.count() == 0
                ? store.exactSize(set)
                : store.counts.waits(store.get(set), action.timing.due, action.edges);
    }

    @Override
    public boolean any(Rest wanted, int set, TimingShape shape) {
        ZoneSet states = store.get(set);
        ZoneTiming timing = actions.timing(states.label, shape);
        boolean[] found = {false};
        Waiting.Receiver afterRest =
                (_, _, steps) -> found[0] |= wanted == Rest.ANY || steps == (wanted == Rest.WITH_STEP);
        for (int index = 0; index < states.count && !found[0]; index++) {
            waiting.forEachPart(
                    zone.loadWithZeros(states.zones()[index], states.rows, form.sizeOf(timing.momentRows)),
                    timing.due,
                    (part, _, ends) -> {
                        if (!ends) {
                            waiting.forEachPart(later.load(part), timing.possible, afterRest);
                        }
                    });
        }
        store.addWork((long) states.count * states.rows);
        return found[0];
    }

    @Override
    public long[] pick(int set, IntPredicate anyHas) {
        ClockLayout layout = layouts.get(store.labelOf(set));
        long[] member = new long[layout.levelCount()];
        int left = set;
        for (int row = 1; row <= member.length; row++) {
            Interval range = store.rangeOf(left, row);
            long low = range.low();
            for (long high = range.high(), middle = high; low < high; middle = (low + high + 1) / 2) {
                int upper = store.restrict(left, RowBounds.NONE.and(row, middle, high));
                if (upper != EMPTY && anyHas.test(upper)) {
                    low = middle;
                } else {
                    high = middle - 1;
                }
            }
            member[row - 1] = low;
            left = store.restrict(left, RowBounds.NONE.and(row, low, low));
        }
        return layout.clocksOf(member);
    }

    @Override
    public boolean contains(int set, long[] clocks) {
        ZoneSet states = store.get(set);
        long[] member = new long[form.rowsOf(states.rows) - 1];
        if (!layouts.get(states.label).findMember(clocks, member)) {
            return false;
        }
        RowBounds point = RowBounds.NONE;
        for (int level = 1; level <= member.length; level++) {
            point = point.and(level, member[level - 1], member[level - 1]);
        }
        return anyWithin(states, point);
    }

    @Override
    public int restrict(int set, Box box) {
        RowBounds bounds = RowBounds.NONE;
        for (int level = 1; level < form.rowsOf(store.get(set).rows); level++) {
            bounds = ZoneTiming.narrow(bounds, level, box.side(level - 1));
        }
        return store.restrict(set, bounds);
    }

    @Override
    public SourceFinder newSourceFinder() {
        return new ZoneSources(this);
    }

    @Override
    public long planBytes() {
        return sharedTimings.heldBytes() + sharedActions.heldBytes();
    }

    @Override
    public void forgetPlans() {
        actions.forgetPlans();
    }
}
