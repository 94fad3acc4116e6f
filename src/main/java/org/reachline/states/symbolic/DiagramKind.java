package org.reachline.states.symbolic;

import static org.reachline.states.clocks.Sets.EMPTY;
import static org.reachline.states.clocks.Sets.UNIT;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.reachline.states.clocks.Box;
import org.reachline.states.clocks.ClockSets;
import org.reachline.states.clocks.DiagramSets;
import org.reachline.states.clocks.Prefetch;

/** Holds sets as interval decision diagrams, with a level for each level of their layout. The cost of a set grows with the widths of the windows. */
final class DiagramKind implements SetKind, ClockEffects.Builder<Timing, ClockAction> {
    final DiagramSets sets;
    final ClockLayouts layouts;
    final LayoutConversions conversions;
    final ClockEffects<Timing, ClockAction> actions;
    private final ClockPlans plans;
    private final SmallSets smallSets;
    private final SingleStates singles;
    private final long[] keys = new long[Prefetch.AT_ONCE];

    DiagramKind(Setting setting) {
        this(setting, new DiagramSets(setting.memory()), new ClockPlans(setting.memory()));
    }

    private DiagramKind(Setting setting, DiagramSets sets, ClockPlans plans) {
        this.sets = sets;
        this.plans = plans;
        layouts = setting.layouts();
        conversions = new LayoutConversions(sets, layouts, plans, setting.memory());
        actions = new ClockEffects<>(sets, setting, this, plans.timings(), plans.actions());
        smallSets = new SmallSets(sets, setting, actions);
        singles = new SingleStates(sets, layouts);
    }

    @Override
    public ClockSets store() {
        return sets;
    }

    @Override
    public SetKind newSibling(Setting setting) {
        return new DiagramKind(setting, sets.newSibling(setting.memory()), plans);
    }

    @Override
    public int zeros(ClockLayout layout) {
        return sets.label(UNIT, layout.id);
    }

    @Override
    public int single(long[] stops, long[] clocks) {
        return singles.setOf(stops, (_, clock) -> clocks[clock], 1);
    }

    @Override
    public void prefetchFits(int[] fitting, int[] others, int count) {
        int wanted = 0;
        for (int index = 0; index < count; index++) {
            int own = sets.labelOf(fitting[index]);
            int theirs = others[index] == EMPTY ? own : sets.labelOf(others[index]);
            keys[wanted] = ClockSets.pair(own, theirs);
            wanted += own == theirs ? 0 : 1;
        }
        conversions.prefetchJoins(keys, wanted);
    }

    @Override
    public int fit(int set, int other) {
        int own = sets.labelOf(set);
        int theirs = sets.labelOf(other);
        if (own == theirs) {
            return set;
        }
        LayoutConversions.Conversion conversion = conversions.join(own, theirs);
        return conversion.joined() == own ? set : convert(sets.unlabel(set), conversion);
    }

    int convert(int unlabelled, LayoutConversions.Conversion conversion) {
        return sets.label(conversions.convert(unlabelled, conversion), conversion.joined());
    }

    /** An offer that must be copied anyway is united with the known set. That makes nodes only where something is new, which often is nowhere. */
    @Override
    public int reduce(int offer, int known) {
        return ClockSets.isInterned(offer) ? offer : EMPTY;
    }

    @Override
    public ClockEffects<?, ?> effects() {
        return actions;
    }

    @Override
    public Timing newTiming(ClockLayout layout, @Nullable List<Timing.Starter> starters, List<Timing.Window> watched) {
        return new Timing(sets, layout, starters, watched);
    }

    @Override
    public ClockAction newAction(Timing timing, List<Timing.Window> guard, ClockAction.Target target) {
        return new ClockAction(sets, layouts, conversions, timing, timing.narrow(timing.everything(), guard), target);
    }

    @Override
    public int touch(ClockAction action) {
        return action.timing.stops.length + action.normalisation.joined();
    }

    @Override
    public int image(StateSets from, int source, int effect) {
        int set = from.sets[source];

        int ofFew = smallSets.image(set, from.shapes[source], effect);
        if (ofFew != SmallSets.DECLINED) {
            return ofFew;
        }
        ClockAction action = actions.action(sets.labelOf(set), from.shapes[source], effect);
        if (action.guard == null) {
            return EMPTY;
        }
        if (action.waits && from.moments[source] == EMPTY) {
            from.moments[source] = action.timing.moments(sets, sets.unlabel(set));
        }
        int moments = action.waits ? from.moments[source] : sets.unlabel(set);
        if (action.tests) {
            return sets.meets(moments, action.restriction) ? UNIT : EMPTY;
        }
        int image = sets.project(moments, action.projection);
        return image == EMPTY ? EMPTY : convert(image, action.normalisation);
    }

    @Override
    public long edges(int set, TimingShape shape, int effect) {
        long edges = smallSets.edges(set, shape, effect);
        return edges != SmallSets.DECLINED
                ? edges
                : actions.action(sets.labelOf(set), shape, effect).edges(sets, sets.unlabel(set));
    }

    @Override
    public BigInteger exactEdges(int set, TimingShape shape, int effect) {
        return BigInteger.valueOf(edges(set, shape, effect));
    }

    @Override
    public boolean any(Rest wanted, int set, TimingShape shape) {
        return switch (wanted) {
            case ANY -> countAtRest(set, shape) > 0;
            case STUCK -> countStuck(set, shape) > 0;
            case WITH_STEP -> countAtRest(set, shape) > countStuck(set, shape);
        };
    }

    private long countStuck(int set, TimingShape shape) {
        FewStates few = smallSets.statesOf(set, shape);
        return few != null
                ? few.countStuck()
                : actions.timing(sets.labelOf(set), shape).countStuck(sets, sets.unlabel(set));
    }

    private long countAtRest(int set, TimingShape shape) {
        FewStates few = smallSets.statesOf(set, shape);
        return few != null
                ? few.countAtRest()
                : actions.timing(sets.labelOf(set), shape).countAtRest(sets, sets.unlabel(set));
    }

    @Override
    public long[] pick(int set, IntPredicate anyHas) {
        long[] member = sets.pick(set, anyHas);
        return layouts.get(sets.labelOf(set)).clocksOf(Arrays.copyOfRange(member, 1, member.length));
    }

    @Override
    public boolean contains(int set, long[] clocks) {
        return singles.contains(set, clocks);
    }

    @Override
    public int restrict(int set, Box box) {
        return sets.label(sets.restrict(sets.unlabel(set), box), sets.labelOf(set));
    }

    @Override
    public SourceFinder newSourceFinder() {
        return new DiagramSources(this);
    }

    @Override
    public void forgetSets() {
        smallSets.forgetSets();
    }

    @Override
    public long planBytes() {
        return plans.conversions().heldBytes()
                + plans.timings().heldBytes()
                + plans.actions().heldBytes();
    }

    @Override
    public void forgetPlans() {
        actions.forgetPlans();
        conversions.forgetConversions();
        sets.forgetInstructions();
    }
}
