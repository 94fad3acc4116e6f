package org.reachline.states.symbolic;

import static org.reachline.states.clocks.Sets.EMPTY;

import com.google.common.primitives.Ints;
import java.util.Arrays;
import org.reachline.states.clocks.ClockSets;
import org.reachline.states.clocks.Interval;
import org.reachline.states.zones.ZoneSet;
import org.reachline.states.zones.ZoneStore;
import org.reachline.states.zones.ZoneUnion;
import org.reachline.states.zones.ZoneUnion.Merging;

/** What a search that drives a {@link SetGraph} of zones by itself may ask beyond that. The graph's thread uses it. */
public final class ZoneProbe {
    private final ZoneKind kind;
    private final ZoneStore store;

    /** The graph holds {@link ClockSetKind#ZONES} or {@link ClockSetKind#HULLS}. */
    public ZoneProbe(SetGraph graph) {
        kind = (ZoneKind) graph.sets().kind;
        store = kind.store;
    }

    /**
     * Does as {@link LabelledSets#addNew}, but the union is one zone, the hull of both sets, and so is the fresh set unless it is empty.
     * The known set may be empty.
     */
    public long addToHull(int known, int offered) {
        int fitted = known == EMPTY ? offered : kind.fit(offered, known);
        int before = known == EMPTY ? EMPTY : kind.fit(known, fitted);
        if (store.weight(known) == 1 && store.difference(fitted, before) == EMPTY) {
            return ClockSets.pair(store.intern(known), EMPTY);
        }
        int hull = store.intern(hull(store.union(before, fitted)));
        return ClockSets.pair(hull, hull);
    }

    private int hull(int set) {
        ZoneSet states = store.get(set);
        ZoneUnion hull = new ZoneUnion().clear(states.rows);
        Arrays.stream(states.zones()).forEach(zone -> hull.add(zone, Merging.HULL));
        return store.make(states.label, null, hull);
    }

    /** Returns the least and the greatest value of a place's clock in a source, whose moves have been found. The place is timed and marked. */
    public Interval clockIn(StateSets from, int source, int place) {
        ZoneSet states = store.get(from.sets[source]);
        ClockLayout layout = kind.layouts.get(states.label);
        int clock = Ints.indexOf(from.shapes[source].clocks, place);
        return stopped(ZoneKind.rangeOf(states, layout.levels[clock]), layout.stops[clock]);
    }

    /** Does the same for the moments at which a move fires, just before it. The interval is empty if it never does. */
    public Interval clockAt(StateSets from, Moves moves, int move, int place) {
        int set = from.sets[moves.sources[move]];
        TimingShape shape = from.shapes[moves.sources[move]];
        ClockLayout layout = kind.layouts.get(store.labelOf(set));
        ZoneTiming timing = kind.actions.timing(layout.id, shape);
        int firing = store.restrict(
                kind.moments(set, timing, timing.momentRows),
                kind.actions.action(layout.id, shape, moves.effects[move]).guard);
        int clock = Ints.indexOf(shape.clocks, place);
        return firing == EMPTY
                ? new Interval(1, 0)
                : stopped(ZoneKind.rangeOf(store.get(firing), timing.rowOf(layout.levels[clock])), layout.stops[clock]);
    }

    private static Interval stopped(Interval values, long stop) {
        return new Interval(Math.min(values.low(), stop), Math.min(values.high(), stop));
    }
}
