package org.reachline.states.symbolic;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.semantics.step.IndexedNet;
import org.reachline.semantics.step.Nets;
import org.reachline.states.clocks.DiagramSets;
import org.reachline.states.clocks.Sets;

/**
 * Answers questions about small sets as {@link FewStates}, where a diagram of their moments would cost far more. One thread
 * uses it at a time.
 *
 * <p>That is so in two cases. While several clocks run through a wide window, the moments have an entry for each unit of
 * time, even if the step forgets those clocks. And with very many clocks, a {@link Timing} and its actions cost the product
 * of clocks and starters, though most are used only once. So they are built only after single states have cost as much
 * under the same layout and shape.
 */
final class SmallSets {
    /** Is returned if the question is better asked of the whole set. */
    static final int DECLINED = -1;

    private static final int LEAST_CLOCKS = 48;
    /** What a timing and its actions cost for each clock and starter, in values of single states. */
    private static final int VALUES_PER_PAIR = 16;

    private static final int LEAST_WINDOW = 1 << 12;
    /** A single state's value may stand for this many units of a window. */
    private static final int UNITS_PER_VALUE = 16;

    private static final int LEAST_STARTERS = 8;
    private static final long MOST_VALUES = 1 << 22;
    private static final long USUAL_HELD_VALUES = 1 << 21;
    private static final int MOST_TALLIES = 1 << 14;

    private final DiagramSets diagrams;
    private final SingleStates singles;
    private final Effects effects;
    private final ClockEffects<?, ?> actions;
    private final Nets nets;
    private final MemoryAccount memory;
    /** By layout and shape. */
    private final Long2LongOpenHashMap spentValues = new Long2LongOpenHashMap();
    /** By interned set and shape. */
    private final Long2ObjectOpenHashMap<FewStates> held = new Long2ObjectOpenHashMap<>();

    private long heldValues;

    SmallSets(DiagramSets diagrams, SetKind.Setting setting, ClockEffects<?, ?> actions) {
        this.diagrams = diagrams;
        this.actions = actions;
        memory = setting.memory();
        effects = setting.effects();
        nets = setting.codec().nets();
        singles = new SingleStates(diagrams, setting.layouts());
    }

    /** Is called when interned sets have moved. */
    void forgetSets() {
        held.clear();
        memory.giveBack(heldValues * Long.BYTES);
        heldValues = 0;
    }

    int image(int set, TimingShape shape, int effect) {
        FewStates states = statesOf(set, shape);
        if (states == null) {
            return DECLINED;
        }
        Effect wanted = effects.get(effect);
        if (states.edges(wanted, actions) == 0) {
            return Sets.EMPTY;
        }
        return wanted.kind() == Effect.Kind.TEST
                ? Sets.UNIT
                : states.image(wanted, actions, singles, values -> afford(set, shape, values));
    }

    long edges(int set, TimingShape shape, int effect) {
        FewStates states = statesOf(set, shape);
        return states == null ? DECLINED : states.edges(effects.get(effect), actions);
    }

    /** Returns null if the set is better taken as a whole. */
    @Nullable
    FewStates statesOf(int set, TimingShape shape) {
        if (shape.clocks.length < LEAST_CLOCKS && shape.widestWindow < LEAST_WINDOW) {
            return null;
        }
        // Each move of a marking comes by here, and may then cost a pass over all its clocks.
        Interruption.poll();
        IndexedNet net = nets.get(shape.configuration);
        long values = Math.min(diagrams.size(set), Integer.MAX_VALUE) * net.placeCount();
        if (values > Math.min(MOST_VALUES, memory.roomBytes() / (4 * Long.BYTES) + heldValues)) {
            return null;
        }
        FewStates known = held.get(keyOf(set, shape));
        if (known != null || !afford(set, shape, values)) {
            return known;
        }
        if (heldValues > USUAL_HELD_VALUES || memory.roomBytes() < 4L * Long.BYTES * values) {
            forgetSets();
        }
        memory.take(values * Long.BYTES);
        heldValues += values;
        FewStates states = new FewStates(singles, set, shape, net);
        held.put(keyOf(set, shape), states);
        return states;
    }

    private long keyOf(int set, TimingShape shape) {
        return (long) diagrams.intern(set) << Integer.SIZE | shape.id;
    }

    /** Whether so many values of single states cost less than the diagrams would. */
    private boolean afford(int set, TimingShape shape, long values) {
        if (values <= Math.min(MOST_VALUES, shape.widestWindow / UNITS_PER_VALUE)) {
            return true;
        }
        if (shape.clocks.length < LEAST_CLOCKS || values > MOST_VALUES) {
            return false;
        }
        if (spentValues.size() > MOST_TALLIES) {
            spentValues.clear();
        }
        long key = (long) diagrams.labelOf(set) << Integer.SIZE | shape.id;
        long limit = (long) VALUES_PER_PAIR * shape.clocks.length * Math.max(LEAST_STARTERS, shape.starters.length);
        return spentValues.get(key) <= limit && spentValues.addTo(key, values) + values <= limit;
    }
}
