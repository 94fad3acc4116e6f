package org.reachline.states.symbolic;

import static java.util.Objects.requireNonNull;
import static org.reachline.states.clocks.Sets.EMPTY;
import static org.reachline.states.clocks.Sets.INFINITY;

import org.reachline.states.clocks.BackwardSets;
import org.reachline.states.clocks.Box;
import org.reachline.states.clocks.DiagramSets;
import org.reachline.states.clocks.Interval;
import org.reachline.states.clocks.Projection;
import org.reachline.states.clocks.WaitEffect;
import org.reachline.states.symbolic.MovePreimages.Delay;

/** Steps back on diagrams: it undoes a move's projections, and then finds the states that can wait until those moments. */
final class DiagramSources implements SourceFinder {
    private final DiagramKind kind;
    private final DiagramSets sets;
    private final BackwardSets backward;

    DiagramSources(DiagramKind kind) {
        this.kind = kind;
        sets = kind.sets;
        backward = sets.backward();
    }

    @Override
    public int sources(int set, TimingShape shape, int effect, int targets, Delay delay, WaitEffect waits) {
        ClockAction action = actionOf(set, shape, effect);
        if (action.guard == null) {
            return EMPTY;
        }
        int goal = targets == MovePreimages.EVERYTHING
                ? backward.setOf(action.guard)
                : momentsLeadingInto(targets, action);
        return waitingFor(set, shape, action, goal, delay, waits);
    }

    @Override
    public int timedSources(int set, TimingShape shape, int effect, long time, WaitEffect waits) {
        ClockAction action = actionOf(set, shape, effect);
        return action.guard == null
                ? EMPTY
                : waitingFor(set, shape, action, backward.setOf(action.guard, time), Delay.ANY, waits);
    }

    private ClockAction actionOf(int set, TimingShape shape, int effect) {
        return kind.actions.action(sets.labelOf(set), shape, effect);
    }

    /** Returns the states of a set that can wait until some of the moments of an action. */
    private int waitingFor(int set, TimingShape shape, ClockAction action, int moments, Delay delay, WaitEffect waits) {
        Timing timing = timingOf(set, shape);
        int goal = timing.waits() && !action.waits
                ? backward.preimage(moments, dropping(timing.positionOf[ClockLayout.ZERO], Interval.ALL))
                : moments;
        return reaching(set, goal, timing, delay, waits);
    }

    private int momentsLeadingInto(int targets, ClockAction action) {
        int own = action.normalisation.joined();
        LayoutConversions layouts = kind.conversions;
        int fitted = layouts.convert(sets.unlabel(targets), layouts.join(sets.labelOf(targets), own));
        int images = undo(fitted, layouts.join(own, sets.labelOf(targets)));
        return backward.preimage(undo(images, action.normalisation), action.projection);
    }

    private int undo(int set, LayoutConversions.Conversion conversion) {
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

    @Override
    public int atRest(int set, TimingShape shape) {

        Timing timing = timingOf(set, shape);
        Box stopped = timing.everything();
        for (int position = 0; position < timing.stops.length; position++) {
            stopped = stopped.meet(position, Interval.from(timing.stops[position]));
        }
        return timing.rule == null
                ? set
                : reaching(set, backward.intersection(backward.setOf(stopped), notDue(timing)), timing, Delay.ANY);
    }

    @Override
    public int notDue(int set, TimingShape shape) {
        Timing timing = timingOf(set, shape);
        return timing.waits() ? reaching(set, notDue(timing), timing, Delay.NONE) : shape.mayRest ? set : EMPTY;
    }

    private int notDue(Timing timing) {
        return backward.earlier(backward.setOf(timing.everything()), requireNonNull(timing.rule));
    }

    @Override
    public int withTime(int set, long time, WaitEffect waits) {
        ClockLayout layout = kind.layouts.get(sets.labelOf(set));
        return backward.intersection(sets.label(backward.setOf(Box.all(layout.levelCount()), time), layout.id), set);
    }

    @Override
    public int timedNews(int offered, int fresh) {
        return backward.intersection(offered, lasting(fresh, 0));
    }

    @Override
    public int lasting(int set, long time) {

        return sets.project(
                set, dropping(1 + kind.layouts.get(sets.labelOf(set)).levelCount(), Interval.from(time)));
    }

    @Override
    public long longestTime(int set) {

        Projection onlyTimes = Projection.IDENTITY;
        for (int level = kind.layouts.get(sets.labelOf(set)).levelCount(); level > 0; level--) {
            onlyTimes = sets.drop(Interval.ALL, onlyTimes);
        }
        return sets.size(sets.project(sets.unlabel(set), onlyTimes)) - 1;
    }

    private Timing timingOf(int set, TimingShape shape) {
        return kind.actions.timing(sets.labelOf(set), shape);
    }

    @Override
    public int capped(int set, long time) {
        Projection lowering = sets.keep(Interval.ALL, time, Projection.IDENTITY);
        for (int level = kind.layouts.get(sets.labelOf(set)).levelCount(); level >= 0; level--) {
            lowering = sets.keep(Interval.ALL, INFINITY, lowering);
        }
        return sets.project(set, lowering);
    }
}
