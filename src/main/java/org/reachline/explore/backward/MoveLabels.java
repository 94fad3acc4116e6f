package org.reachline.explore.backward;

import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.property.MoveFilter;
import org.reachline.states.symbolic.MovePreimages;
import org.reachline.states.symbolic.Moves;
import org.reachline.states.symbolic.SetGraph;

/**
 * Numbers the kinds of move of one owner. A <i>label</i> stands for a configuration, a step or a switch, and its effect on the
 * clocks, so that a listed move needs one number for all three. One thread uses it at a time.
 */
final class MoveLabels {
    /** The guard of the moves that every state of their marking can take at once. */
    static final int NO_GUARD = 0;

    private static final int NONE = -1;

    private static final int EFFECT = 0;
    private static final int STEP = 1;
    private static final int CONFIGURATION = 2;
    /** Configurations share the numbers of steps and effects. Their labels for the same two form a chain. */
    private static final int NEXT = 3;

    private static final int GUARD = 4;
    private static final int LABEL_INTS = 5;

    /** What the hash map takes for an entry, when it is emptiest. */
    private static final int BYTES_OF_A_KEY = 32;

    private static final int BYTES_OF_A_GUARD = 80;

    private final SetGraph graph;
    private final MovePreimages preimages;
    private final MemoryAccount memory;
    private final IntArrayList labels = new IntArrayList();
    private final Long2IntMap chains = new Long2IntOpenHashMap();
    private final Map<List<?>, Integer> guards = new HashMap<>(Map.of(List.of(), NO_GUARD));

    MoveLabels(SetGraph graph, MovePreimages preimages, MemoryAccount memory) {
        this.graph = graph;
        this.preimages = preimages;
        this.memory = memory;

        chains.defaultReturnValue(NONE);
    }

    int labelOf(int configuration, int step, int effect) {
        long key = (long) step << Integer.SIZE | effect;
        int first = chains.get(key);
        for (int label = first; label != NONE; label = field(label, NEXT)) {
            if (field(label, CONFIGURATION) == configuration) {
                return label;
            }
        }
        memory.take(2L * LABEL_INTS * Integer.BYTES + (first == NONE ? BYTES_OF_A_KEY : 0));
        int label = labels.size() / LABEL_INTS;
        labels.add(effect);
        labels.add(step);
        labels.add(configuration);
        labels.add(first);
        int guard = guards.computeIfAbsent(preimages.guardOf(effect), _ -> {
            memory.take(BYTES_OF_A_GUARD);
            return guards.size();
        });
        labels.add(guard);
        chains.put(key, label);
        return label;
    }

    int effectOf(int label) {
        return field(label, EFFECT);
    }

    int configurationOf(int label) {
        return field(label, CONFIGURATION);
    }

    /** The label is that of a step. */
    List<Integer> transitionsOf(int label) {
        return Ints.asList(graph.transitionsOf(field(label, STEP)));
    }

    /** Returns a number below {@link #guardCount}. Moves of a marking that have the same can be taken at the same moments. */
    int guardOf(int label) {
        return field(label, GUARD);
    }

    int guardCount() {
        return guards.size();
    }

    /** Whether some state has a move that a filter takes, whatever its wait. */
    boolean anyTakenBy(MoveFilter filter) {
        return barredBy(filter).cardinality() < labels.size() / LABEL_INTS;
    }

    /** Returns the labels of the moves that a filter does not take, whatever their waits. */
    BitSet barredBy(MoveFilter filter) {
        BitSet barred = new BitSet();
        for (int label = 0; !filter.equals(MoveFilter.ALL) && label < labels.size() / LABEL_INTS; label++) {
            barred.set(label, !takes(filter, field(label, CONFIGURATION), field(label, STEP), effectOf(label)));
        }
        return barred;
    }

    boolean takes(MoveFilter filter, int configuration, int step, int effect) {
        return step == Moves.SWITCH
                ? filter.takesSwitch(preimages.switchOf(effect))
                : filter.takesStep(configuration, Ints.asList(graph.transitionsOf(step)));
    }

    private int field(int label, int field) {
        return labels.getInt(label * LABEL_INTS + field);
    }
}
