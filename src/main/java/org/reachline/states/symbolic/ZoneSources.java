package org.reachline.states.symbolic;

import static org.reachline.states.clocks.Sets.EMPTY;
import static org.reachline.states.clocks.Sets.INFINITY;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.reachline.states.clocks.Interval;
import org.reachline.states.clocks.WaitEffect;
import org.reachline.states.symbolic.MovePreimages.Delay;
import org.reachline.states.zones.EarlierTurns;
import org.reachline.states.zones.RowBounds;
import org.reachline.states.zones.RowMap;
import org.reachline.states.zones.TargetBounds;
import org.reachline.states.zones.Waiting;
import org.reachline.states.zones.Zone;
import org.reachline.states.zones.ZoneForm;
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
    private final ZoneForm form;
    private final Waiting waiting;
    private final TargetBounds targetBounds;
    private final EarlierTurns earlierTurns;
    private final Zone zone = new Zone();
    private final Zone starts = new Zone();
    private final ZoneUnion found;
    private final Consumer<Zone> addFound;

    /** The row of the wait in the moments at hand. */
    private int waitRow;

    /** The times that the states at hand may have. */
    private RowBounds times = RowBounds.NONE;

    /** Chooses among the moments of one part of a zone. See {@link Waiting.Receiver}. */
    @FunctionalInterface
    private interface Choice {
        void accept(Zone moments, boolean ends);
    }

    ZoneSources(ZoneKind kind) {
        this.kind = kind;
        store = kind.store;
        form = kind.form.another();
        waiting = new Waiting(form);
        targetBounds = new TargetBounds(form, this::addStarts);
        earlierTurns = new EarlierTurns(form);
        found = form.newUnion();
        addFound = states -> found.add(states, Merging.COVER);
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
        targetBounds.aim(wanted, mapInto(wanted, action));
        return moving(set, shape, action, delay, wanted.timed, targetBounds::impose);
    }

    /** Every successor of the action's moments fits the layout of its target's sets, so one clock stands for each level. */
    private RowMap mapInto(ZoneSet targets, ZoneAction action) {
        ClockLayout layout = kind.layouts.get(targets.label);
        int[] rows = new int[form.rowsOf(targets.rows)];
        for (int clock = 0; clock < layout.levels.length; clock++) {
            int level = layout.levels[clock];
            if (level != ClockLayout.ZERO && layout.stops[clock] == layout.levelStops[level]) {
                rows[level] = action.rowOfClock[clock];
            }
        }
        if (targets.timed != null) {
            rows[rows.length - 1] = action.timing.waitRow + 1;
        }
        return kind.mapInto(layout, rows);
    }

    @Override
    public int timedSources(int set, TimingShape shape, int effect, long time, WaitEffect waits) {
        return moving(set, shape, kind.actions.action(store.labelOf(set), shape, effect), Delay.ANY, waits, moments -> {
            boolean adds = waits == WaitEffect.ADDS;
            form.forEachBounded(moments, adds ? 0 : waitRow + 1, adds ? waitRow + 1 : 0, time, this::addStarts);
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
        RowBounds guard = switch (delay) {
            case ANY -> action.guard;
            case NONE -> action.guard.and(timing.waitRow, 0, 0);
            case POSITIVE -> action.guard.and(timing.waitRow, 1, RowBounds.OPEN);
        };
        Consumer<Zone> endless = timed == null && delay != Delay.POSITIVE
                ? receiver
                : open -> form.forEachRunning(open, timing.stops, receiver);
        return select(
                set, timing, timed, (moments, ends) -> form.forEachWithin(moments, guard, ends ? receiver : endless));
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
                : select(
                        set,
                        timing,
                        null,
                        (moments, _) -> form.forEachBounded(moments, 0, waitRow, -1, this::addStarts));
    }

    /** Returns the starts that a choice adds. If they are all of the set, it is that very set. */
    private int select(int set, ZoneTiming timing, @Nullable WaitEffect timed, Choice choice) {
        ZoneSet states = store.get(set);
        int rows = states.rows;
        long longest = timed == WaitEffect.ADDS ? INFINITY : LONGEST_TIME;
        begin(states, timed, longest);
        int sizeWithWait = form.sizeOf(form.rowsOf(found.rows()) + 1);
        long before = found.comparisons() + targetBounds.work();
        Waiting.Receiver receiver = (_, moments, ends) -> choice.accept(moments, ends);
        for (long[] stored : states.zones()) {
            zone.loadWithZeros(stored, rows, sizeWithWait);
            if (timed != null) {
                assignTime(states, waitRow + 1, longest, timed);
            }
            waiting.forEachPart(zone, timing.due, receiver);
        }
        boolean all = timed == null && found.count() > 0;
        for (int index = 0; all && index < states.count; index++) {
            all = found.covers(states.zones()[index]);
        }

        store.addWork(found.comparisons() + targetBounds.work() - before + 2L * states.count * rows);
        return all ? set : makeFound(states.label, timed);
    }

    private int makeFound(int label, @Nullable WaitEffect timed) {
        int selected = store.make(label, timed, found);
        if (timed == WaitEffect.ADDS
                && selected != EMPTY
                && -store.rangeOf(selected, waitRow).low() > LONGEST_TIME) {
            store.noteCutTime();
        }
        return selected;
    }

    /** See {@link MovePreimages#beforeIdleScans}. The scan has the clock with this index. */
    int beforeIdleScans(int set, int scanClock, int later) {
        ZoneSet states = store.get(set);
        ZoneSet targets = store.get(later);
        ClockLayout layout = kind.layouts.get(states.label);
        begin(states, targets.timed, targets.timed == WaitEffect.ADDS ? INFINITY : LONGEST_TIME);
        long before = found.comparisons() + earlierTurns.work();
        earlierTurns.find(
                states,
                targets,
                layout.levels[scanClock],
                layout.levelStops,
                kind.phaseOf(layout),
                earlier -> form.forEachWithin(earlier, times, addFound));
        store.addWork(found.comparisons() + earlierTurns.work() - before);
        return makeFound(states.label, targets.timed);
    }

    /** Begins to collect some of a set's states. If they are timed, their time has the row that the wait has in their moments. */
    private void begin(ZoneSet states, @Nullable WaitEffect timed, long longest) {
        waitRow = form.rowsOf(states.rows);
        found.clear(timed == null ? states.rows : form.sizeOf(waitRow + 1));
        times = timed == null
                ? RowBounds.NONE
                : timed == WaitEffect.ADDS
                        ? RowBounds.NONE.and(waitRow, -longest, 0)
                        : RowBounds.NONE.and(waitRow, 0, longest);
    }

    private void assignTime(ZoneSet states, int row, long longest, WaitEffect waits) {
        boolean adds = waits == WaitEffect.ADDS;
        form.assignAtLeast(
                zone, row, adds ? -longest : 0, adds ? 0 : longest, kind.phaseOf(kind.layouts.get(states.label)));
    }

    private void addStarts(Zone moments) {
        form.loadStarts(starts, moments, waitRow);
        form.forEachWithin(starts, times, addFound);
    }

    @Override
    public int withTime(int set, long time, WaitEffect waits) {
        ZoneSet states = store.get(set);
        begin(states, waits, time);
        for (long[] stored : states.zones()) {
            zone.loadWithZeros(stored, states.rows, found.rows());
            assignTime(states, waitRow, time, waits);
            form.forEachWithin(zone, times, timed -> found.append(timed.store()));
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
        Interval range = store.rangeOf(set, form.rowsOf(timed.rows) - 1);
        return Math.min(LONGEST_TIME, timed.timed == WaitEffect.ADDS ? -range.low() : range.high());
    }

    @Override
    public int capped(int set, long time) {
        return store.restrict(set, RowBounds.NONE.and(form.rowsOf(store.get(set).rows) - 1, -time, 0));
    }
}
