package org.reachline.states.symbolic;

import static org.reachline.states.clocks.Sets.EMPTY;
import static org.reachline.states.clocks.Sets.INFINITY;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.reachline.states.clocks.Interval;
import org.reachline.states.clocks.WaitEffect;
import org.reachline.states.symbolic.MovePreimages.Delay;
import org.reachline.states.zones.RowBounds;
import org.reachline.states.zones.Stopping;
import org.reachline.states.zones.Waiting;
import org.reachline.states.zones.Zone;
import org.reachline.states.zones.ZoneSet;
import org.reachline.states.zones.ZoneStore;
import org.reachline.states.zones.ZoneUnion;
import org.reachline.states.zones.ZoneUnion.Merging;

/**
 * Steps back on zones by going forwards. It lets the source's zones wait, with a row for the wait, and imposes the guard and the target's
 * bounds on those moments. Taking the wait as row 0 then gives the states in which those waits began. The time of a timed set is one more row.
 */
final class ZoneSources implements SourceFinder {
    /** Longer times count as this. */
    private static final long LONGEST_TIME = INFINITY - 1;

    private final ZoneKind kind;
    private final ZoneStore store;
    private final Waiting waiting = new Waiting();
    private final Stopping stopping = new Stopping();
    private final TargetBounds targetBounds = new TargetBounds(this::addStarts);
    private final Zone zone = new Zone();
    private final Zone starts = new Zone();
    private final ZoneUnion found = new ZoneUnion();

    /** The rows of the moments that make up the states in which their waits began. */
    private int[] startRows = {};

    /** Chooses among the moments of one part of a zone. See {@link Waiting.Receiver}. */
    @FunctionalInterface
    private interface Choice {
        void accept(Zone moments, boolean ends);
    }

    ZoneSources(ZoneKind kind) {
        this.kind = kind;
        store = kind.store;
    }

    @Override
    public int sources(int set, TimingShape shape, int effect, int targets, Delay delay, WaitEffect waits) {
        ZoneAction action = kind.actions.action(store.labelOf(set), shape, effect);
        if (targets == MovePreimages.EVERYTHING) {
            return action.guard.count() == 0 && delay != Delay.POSITIVE
                    ? set
                    : moving(set, shape, action, delay, null, this::addStarts);
        }
        ZoneSet wanted = store.get(targets);
        targetBounds.aim(wanted, kind.layouts.get(wanted.label), action);
        return moving(set, shape, action, delay, wanted.timed, targetBounds::impose);
    }

    @Override
    public int timedSources(int set, TimingShape shape, int effect, long time, WaitEffect waits) {
        return moving(set, shape, kind.actions.action(store.labelOf(set), shape, effect), Delay.ANY, waits, moments -> {
            int last = moments.size() - 1;
            if (waits == WaitEffect.ADDS ? moments.atLeast(last, -time) : moments.atMost(last, time)) {
                addStarts(moments);
            }
        });
    }

    /** Gives the moments at which a set can take an action to a receiver, which adds the starts of some. Once all clocks have stopped, no more time counts. */
    private int moving(
            int set,
            TimingShape shape,
            ZoneAction action,
            Delay delay,
            @Nullable WaitEffect timed,
            Consumer<Zone> receiver) {
        ZoneTiming timing = kind.actions.timing(store.labelOf(set), shape);
        return select(set, timing, timed, (moments, ends) -> {
            if (!action.guard.restrict(moments)
                    || (delay == Delay.NONE && !moments.atMost(timing.waitRow, 0))
                    || (delay == Delay.POSITIVE && !moments.atLeast(timing.waitRow, 1))) {
                return;
            }
            if (ends || (timed == null && delay != Delay.POSITIVE)) {
                receiver.accept(moments);
            } else {
                stopping.forEachRunning(moments, timing.stops, receiver);
            }
        });
    }

    @Override
    public int atRest(int set, TimingShape shape) {
        return select(set, kind.actions.timing(store.labelOf(set), shape), null, (moments, ends) -> {
            if (!ends) {
                addStarts(moments);
            }
        });
    }

    @Override
    public int notDue(int set, TimingShape shape) {
        ZoneTiming timing = kind.actions.timing(store.labelOf(set), shape);
        return !timing.waits
                ? EMPTY
                : select(set, timing, null, (moments, _) -> {
                    if (moments.atLeast(timing.waitRow, 1)) {
                        addStarts(moments);
                    }
                });
    }

    /** Returns the starts that a choice adds. If they are all of the set, it is that very set. */
    private int select(int set, ZoneTiming timing, @Nullable WaitEffect timed, Choice choice) {
        ZoneSet states = store.get(set);
        int rows = states.rows;
        begin(rows, timed != null);
        long before = found.comparisons() + targetBounds.work;
        Waiting.Receiver receiver = (_, moments, ends) -> choice.accept(moments, ends);
        for (long[] stored : states.zones()) {
            zone.loadWithZeros(stored, rows, found.rows() + 1);
            if (timed != null) {
                assignTime(rows + 1, timed == WaitEffect.ADDS ? INFINITY : LONGEST_TIME, timed);
            }
            waiting.forEachPart(zone, timing.due, receiver);
        }
        boolean all = timed == null && found.count() > 0;
        for (int index = 0; all && index < states.count; index++) {
            all = found.covers(states.zones()[index]);
        }

        store.addWork(found.comparisons() + targetBounds.work - before + 2L * states.count * rows);
        int selected = all ? set : store.make(states.label, timed, found);
        if (timed == WaitEffect.ADDS
                && selected != EMPTY
                && -ZoneKind.rangeOf(store.get(selected), rows).low() > LONGEST_TIME) {
            store.noteCutTime();
        }
        return selected;
    }

    private void begin(int rows, boolean timed) {
        found.clear(timed ? rows + 1 : rows);
        if (startRows.length <= rows) {
            startRows = new int[rows + 1];
        }
        for (int row = 1; row < rows; row++) {
            startRows[row] = row;
        }
        startRows[0] = rows;
        startRows[rows] = rows + 1;
    }

    private void assignTime(int row, long longest, WaitEffect waits) {
        zone.assign(row, waits == WaitEffect.ADDS ? -longest : 0, waits == WaitEffect.ADDS ? 0 : longest);
    }

    private void addStarts(Zone moments) {
        found.add(starts.project(moments, startRows, found.rows()), Merging.COVER);
    }

    @Override
    public int withTime(int set, long time, WaitEffect waits) {
        ZoneSet states = store.get(set);
        found.clear(states.rows + 1);
        for (long[] stored : states.zones()) {
            zone.loadWithZeros(stored, states.rows, states.rows + 1);
            assignTime(states.rows, time, waits);
            found.append(zone.store());
        }
        return store.make(states.label, waits, found);
    }

    @Override
    public int timedNews(int offered, int fresh) {
        return fresh;
    }

    @Override
    public int lasting(int set, long time) {
        return store.lasting(set, time);
    }

    @Override
    public long longestTime(int set) {
        ZoneSet timed = store.get(set);
        Interval range = ZoneKind.rangeOf(timed, timed.rows - 1);
        return Math.min(LONGEST_TIME, timed.timed == WaitEffect.ADDS ? -range.low() : range.high());
    }

    @Override
    public int capped(int set, long time) {
        return store.restrict(set, RowBounds.NONE.and(store.get(set).rows - 1, -time, 0));
    }
}
