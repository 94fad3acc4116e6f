package org.reachline.states.symbolic;

import static org.reachline.states.clocks.Sets.EMPTY;
import static org.reachline.states.clocks.Sets.UNIT;

import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.states.clocks.Box;
import org.reachline.states.clocks.ClockSets;
import org.reachline.states.clocks.Interval;
import org.reachline.states.zones.Matrices;
import org.reachline.states.zones.RowBounds;
import org.reachline.states.zones.Stopping;
import org.reachline.states.zones.Waiting;
import org.reachline.states.zones.Zone;
import org.reachline.states.zones.ZoneCounts;
import org.reachline.states.zones.ZoneSet;
import org.reachline.states.zones.ZoneStore;
import org.reachline.states.zones.ZoneUnion;
import org.reachline.states.zones.ZoneUnion.Merging;

/** Holds sets as unions of zones, with a row for each level of their layout. It goes forwards here, and backwards in {@link ZoneSources}. */
final class ZoneKind implements SetKind, ClockEffects.Builder<ZoneTiming, ZoneAction> {
    private static final long BYTES_PER_FIT = 128;

    final ZoneStore store;
    final ClockLayouts layouts;
    final ClockEffects<ZoneTiming, ZoneAction> actions;
    private final MemoryAccount memory;
    private final Instances<ZoneTiming> sharedTimings;
    private final Instances<ZoneAction> sharedActions;

    /** By a layout and another, the way from the first into the coarsest that can hold both. */
    private final Long2ObjectOpenHashMap<ZoneAction.RowMap> fits = new Long2ObjectOpenHashMap<>();

    private final Waiting waiting = new Waiting();
    private final Waiting waitingOn = new Waiting();
    private final Stopping stopping = new Stopping();
    private final Zone zone = new Zone();
    private final Zone mapped = new Zone();
    private final ZoneUnion result = new ZoneUnion();
    private final Consumer<Zone> addToResult;

    /** Zones that did not merge in one layout hardly do in a finer one. */
    private final Consumer<Zone> addFitted;

    private final Waiting.Receiver listMoments = (_, moments, _) -> result.append(moments.store());

    ZoneKind(Setting setting) {
        this(
                setting,
                new ZoneStore(setting.memory()),
                new Instances<>(setting.memory()),
                new Instances<>(setting.memory()));
    }

    private ZoneKind(Setting setting, ZoneStore store, Instances<ZoneTiming> timings, Instances<ZoneAction> actions) {
        this.store = store;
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
        zone.clear(layout.levelCount() + 1);
        for (int clock = 0; clock < clocks.length; clock++) {
            zone.assign(layout.levels[clock], clocks[clock], clocks[clock]);
        }
        result.clear(zone.size()).append(zone.store());
        return store.make(layout.id, null, result);
    }

    @Override
    public int fit(int set, int other) {
        int own = store.labelOf(set);
        int theirs = store.labelOf(other);
        if (own == theirs) {
            return set;
        }
        ZoneAction.RowMap map = fits.get(ClockSets.pair(own, theirs));
        if (map == null) {
            memory.take(BYTES_PER_FIT);
            map = ZoneAction.RowMap.of(
                    layouts.refinement(layouts.get(own), layouts.get(theirs)), layouts.get(own).levels);
            fits.put(ClockSets.pair(own, theirs), map);
        }
        return map.layout().id == own ? set : map(store.get(set), RowBounds.NONE, map, addFitted);
    }

    /** Returns what a map makes of the points of some zones that lie in a guard. */
    private int map(ZoneSet from, RowBounds guard, ZoneAction.RowMap map, Consumer<Zone> add) {
        long before = result.comparisons();
        int rows = map.rows().length;
        result.clear(rows);
        for (long[] stored : from.zones()) {
            if (guard.count() == 0) {
                stopping.forEachStopped(
                        mapped.project(stored, from.rows, map.rows(), rows), map.layout().levelStops, add);
            } else if (guard.mayMeet(stored, from.rows) && guard.restrict(zone.load(stored, from.rows))) {
                stopping.forEachStopped(mapped.project(zone, map.rows(), rows), map.layout().levelStops, add);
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
            from.moments[source] = moments(set, action.timing, action.timing.momentRows);
        }
        ZoneSet moments = store.get(action.timing.waits ? from.moments[source] : set);
        if (!action.tests) {
            return map(moments, action.guard, action.image, addToResult);
        }
        store.addWork(moments.count);
        for (long[] stored : moments.zones()) {
            if (action.guard.mayMeet(stored, moments.rows) && action.guard.restrict(zone.load(stored, moments.rows))) {
                return UNIT;
            }
        }
        return EMPTY;
    }

    /** Returns all the moments that a set passes, with so many rows, none of which is stopped. */
    int moments(int set, ZoneTiming timing, int rows) {
        ZoneSet states = store.get(set);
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
                    zone.loadWithZeros(states.zones()[index], states.rows, timing.momentRows),
                    timing.due,
                    (part, _, ends) -> {
                        if (!ends) {
                            waitingOn.forEachPart(part, timing.possible, afterRest);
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
            Interval range = rangeOf(store.get(left), row);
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

    /** Returns the least and the greatest value of a row. */
    static Interval rangeOf(ZoneSet set, int row) {
        long low = Long.MAX_VALUE;
        long high = Long.MIN_VALUE;
        for (long[] stored : set.zones()) {
            low = Math.min(low, -stored[row]);
            high = Math.max(high, stored[row * set.rows]);
        }
        return new Interval(low, high);
    }

    @Override
    public boolean contains(int set, long[] clocks) {
        ZoneSet states = store.get(set);
        long[] member = new long[states.rows - 1];
        if (!layouts.get(states.label).findMember(clocks, member)) {
            return false;
        }
        long[] point = Longs.concat(new long[1], member);
        return Arrays.stream(states.zones()).anyMatch(stored -> Matrices.hasPoint(stored, point, states.rows));
    }

    @Override
    public int restrict(int set, Box box) {
        RowBounds bounds = RowBounds.NONE;
        for (int level = 1; level < store.get(set).rows; level++) {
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
