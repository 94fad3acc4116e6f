package org.reachline.symbolic;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;
import org.reachline.clocks.ClockSets;
import org.reachline.clocks.Sets;
import org.reachline.semantics.Net;
import org.reachline.semantics.Nets;

/**
 * Answers questions about small sets of very many clocks as {@link FewStates}. One thread uses it at a time.
 *
 * <p>A {@link Timing} and its actions take time and memory in the product of clocks and starters, and with so many clocks
 * most are used only once. So they are built only after single states have cost as much under the same layout and shape.
 */
final class ManyClocks {
    /** Is returned if the question is better asked of the whole set. */
    static final int DECLINED = -1;

    private static final int LEAST_CLOCKS = 48;
    /** What a timing and its actions cost for each clock and starter, in values of single states. */
    private static final int WORK_PER_PAIR = 16;

    private static final int LEAST_STARTERS = 8;
    private static final long MOST_VALUES_OF_A_SET = 1 << 18;
    private static final long MOST_HELD_VALUES = 1 << 19;
    private static final int MOST_TALLIES = 1 << 14;

    private final ClockSets diagrams;
    private final SingleStates singles;
    private final Effects effects;
    private final ClockEffects actions;
    private final Nets nets;
    /** By layout and shape. */
    private final Long2LongOpenHashMap spentWork = new Long2LongOpenHashMap();
    /** By interned set and shape. */
    private final Long2ObjectOpenHashMap<FewStates> held = new Long2ObjectOpenHashMap<>();

    private long heldValues;

    ManyClocks(LabelledSets sets, Effects effects, ClockEffects actions, Nets nets) {
        this.effects = effects;
        this.actions = actions;
        this.nets = nets;
        diagrams = sets.diagrams();
        singles = new SingleStates(sets);
    }

    /** Is called when interned sets have moved. */
    void forgetSets() {
        held.clear();
        heldValues = 0;
    }

    int image(int set, Shape shape, int effect) {
        FewStates states = statesOf(set, shape);
        if (states == null) {
            return DECLINED;
        }
        long edges = states.edges(effects.get(effect), actions);
        if (edges == 0) {
            return Sets.EMPTY;
        }
        return effects.get(effect).kind() == Effect.Kind.TEST
                ? Sets.UNIT
                : afford(set, shape, edges * shape.clocks.length)
                        ? states.image(effects.get(effect), actions, singles)
                        : DECLINED;
    }

    long edges(int set, Shape shape, int effect) {
        FewStates states = statesOf(set, shape);
        return states == null ? DECLINED : states.edges(effects.get(effect), actions);
    }

    /** Returns null if the set is better taken as a whole. */
    @Nullable
    FewStates statesOf(int set, Shape shape) {
        if (shape.clocks.length < LEAST_CLOCKS) {
            return null;
        }
        long key = (long) diagrams.intern(set) << Integer.SIZE | shape.id;
        FewStates known = held.get(key);
        if (known != null) {
            return known;
        }
        Net net = nets.get(shape.configuration);
        long values = Math.min(diagrams.size(set), MOST_VALUES_OF_A_SET) * net.placeCount();
        if (values > MOST_VALUES_OF_A_SET || !afford(set, shape, values)) {
            return null;
        }
        if (heldValues + values > MOST_HELD_VALUES) {
            forgetSets();
        }
        heldValues += values;
        FewStates states = new FewStates(singles, set, shape, net);
        held.put(key, states);
        return states;
    }

    private boolean afford(int set, Shape shape, long work) {
        if (spentWork.size() > MOST_TALLIES) {
            spentWork.clear();
        }
        long key = (long) diagrams.labelOf(set) << Integer.SIZE | shape.id;
        long limit = (long) WORK_PER_PAIR * shape.clocks.length * Math.max(LEAST_STARTERS, shape.starters.length);
        return spentWork.get(key) <= limit && spentWork.addTo(key, work) + work <= limit;
    }
}
