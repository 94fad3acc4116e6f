package org.reachline.states.symbolic;

import static java.util.Objects.requireNonNull;
import static org.reachline.states.clocks.Sets.EMPTY;
import static org.reachline.states.clocks.Sets.UNIT;

import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.List;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.states.clocks.Box;
import org.reachline.states.clocks.ClockSets;
import org.reachline.states.clocks.Interval;
import org.reachline.states.clocks.WaitEffect;
import org.reachline.states.symbolic.loop.FreeLoop;
import org.reachline.states.symbolic.loop.ScanCycle;

/**
 * Selects states of a marking by what they can do: which moves they have, where those lead, and whether time passes. Every
 * result is a part of the set that it was given, in the same layout. One thread uses it at a time.
 *
 * <p>A marking's shape and a move's effect are named by numbers, which last as long as the graph.
 */
public final class MovePreimages {
    /** Stands for all the states of a move's target. */
    public static final int EVERYTHING = UNIT;

    /** Stands in the memo for a question about times. */
    private static final int NO_SHAPE = 0;

    private final LabelledSets labelled;
    private final ClockSets sets;
    private final SourceFinder finder;
    private final ScanCycle scan;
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
        sets = labelled.store();
        scan = labelled.kind.scan();
        finder = labelled.kind.newSourceFinder();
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

    /** Does the same for targets that are {@link ClockSets timed}. So is the result. */
    public int sources(int set, int shape, int effect, int targets, WaitEffect waits) {
        return sources(set, shape, effect, targets, Delay.ANY, waits);
    }

    /** Does the same as if all the target's states had one time. The set is not empty. */
    public int timedSources(int set, int shape, int effect, long time, WaitEffect waits) {
        return finder.timedSources(set, shapes.get(shape - 1), effect, time, waits);
    }

    private int sources(int set, int shape, int effect, int targets, Delay delay, WaitEffect waits) {
        if (set == EMPTY || targets == EMPTY) {
            return EMPTY;
        }
        if (delay != Delay.ANY || !ClockSets.isInterned(set) || !ClockSets.isInterned(targets)) {
            return finder.sources(set, shapes.get(shape - 1), effect, targets, delay, waits);
        }
        int question = waits == WaitEffect.ADDS ? effect : -effect;
        int sources = memo.get(set, targets, shape, question);
        if (sources == PreimageMemo.UNKNOWN) {
            sources = sets.intern(finder.sources(set, shapes.get(shape - 1), effect, targets, delay, waits));
            memo.put(set, targets, shape, question, sources);
        }
        return sources;
    }

    /** Returns the transitions of the {@link ScanCycle} in their order, if the sets are products and a turn can begin under a shape. Else it is empty. */
    public List<Integer> scanFrom(int shape) {
        FreeLoop loop = scan.loopOf(shapes.get(shape - 1).configuration);
        return loop != null && loop.beginsAmong(shapes.get(shape - 1).clocks) ? loop.transitions() : List.of();
    }

    /** Whether an effect is that of a step which resets no clock but those of the {@link #scanFrom} a shape. */
    public boolean resetsOnlyScan(int shape, int effect) {
        return effects.get(effect)
                .resetsOnly(requireNonNull(scan.loopOf(shapes.get(shape - 1).configuration))
                        .places());
    }

    /**
     * Returns states of a set that begin a turn of the {@link #scanFrom} their shape, and that are in another set some periods later, if their
     * other clocks all run on. They are in the first set after each period until then. Only the other set may be timed, and so is the result.
     */
    public int beforeIdleScans(int set, int shape, int later) {
        if (set == EMPTY || later == EMPTY) {
            return EMPTY;
        }
        TimingShape timing = shapes.get(shape - 1);
        int place = requireNonNull(scan.loopOf(timing.configuration)).places().getFirst();
        return ((ZoneSources) finder).beforeIdleScans(set, Ints.indexOf(timing.clocks, place), later);
    }

    /** Is called when interned sets have moved. */
    public void forgetSets() {
        memo.clear();
    }

    /** Is false if no state of a shape is {@link #atRest}. */
    public boolean mayRest(int shape) {
        return shapes.get(shape - 1).mayRest;
    }

    /** Returns the states of a set, which is not empty, in which time passes and nothing ever falls due. */
    public int atRest(int set, int shape) {
        return mayRest(shape) ? finder.atRest(set, shapes.get(shape - 1)) : EMPTY;
    }

    /** Returns the states of an interned set, which is not empty, in which time can pass or all clocks have stopped. */
    public int waitingOrStopped(int set, int shape) {
        int states = memo.get(set, EMPTY, shape, 0);
        if (states == PreimageMemo.UNKNOWN) {
            states = sets.intern(sets.union(finder.notDue(set, shapes.get(shape - 1)), stopped(set)));
            memo.put(set, EMPTY, shape, 0, states);
        }
        return states;
    }

    /** Returns the states of a set, which is not empty, in which no time can pass, given that no urgent switch is open. */
    public int dueAtOnce(int set, int shape) {
        return sets.difference(set, finder.notDue(set, shapes.get(shape - 1)));
    }

    private int stopped(int set) {
        ClockLayout layout = labelled.layoutOf(set);
        Interval[] clocks = new Interval[layout.stops.length];
        Arrays.setAll(clocks, clock -> Interval.from(layout.stops[clock]));
        Box box = layout.boxOf(clocks);
        return box == null ? EMPTY : labelled.kind.restrict(set, box);
    }

    /** Returns the states that two sets of a marking have in common, whatever their layouts. Neither is empty. */
    public int common(int one, int other) {
        return sets.intersection(labelled.kind.fit(one, other), labelled.kind.fit(other, one));
    }

    /** Returns the states of a set, which is not empty, each with a time on which waits will have some effect. */
    public int withTime(int set, long time, WaitEffect waits) {
        return finder.withTime(set, time, waits);
    }

    /** Takes a timed set that was {@link ClockSets#addNew added}, and the fresh set. Returns the states whose times have grown, with all their times. */
    public int timedNews(int offered, int fresh) {
        return fresh == EMPTY ? EMPTY : finder.timedNews(offered, fresh);
    }

    /** Returns the states of a timed set that have at least some time, without their times. */
    public int lasting(int set, long time) {
        if (set == EMPTY || !ClockSets.isInterned(set)) {
            return set == EMPTY ? EMPTY : finder.lasting(set, time);
        }
        int states = memo.get(set, (int) time, NO_SHAPE, (int) (time >>> Integer.SIZE));
        if (states == PreimageMemo.UNKNOWN) {
            states = sets.intern(finder.lasting(set, time));
            memo.put(set, (int) time, NO_SHAPE, (int) (time >>> Integer.SIZE), states);
        }
        return states;
    }

    /** Returns a timed set, which is not empty and to which waits add, with its longer times lowered to one. */
    public int capped(int set, long time) {
        return finder.capped(set, time);
    }

    /** Returns the longest time in a timed set, or 0 if it is empty. */
    public long longestTime(int set) {
        return set == EMPTY ? 0 : finder.longestTime(set);
    }
}
