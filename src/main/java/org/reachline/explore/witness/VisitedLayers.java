package org.reachline.explore.witness;

import static org.reachline.states.clocks.Sets.EMPTY;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.IntUnaryOperator;
import org.reachline.states.clocks.ClockSets;
import org.reachline.states.symbolic.LabelledSets;
import org.reachline.states.symbolic.SingleStates;

/**
 * The visited states of a marking that gains few at a time. They lie in sets whose sizes fall geometrically, so that a gain
 * copies no wide node. One thread uses it at a time.
 */
final class VisitedLayers implements ClockSets.Roots {
    private static final int SIZE_RATIO = 3;
    private static final int MOST_STATES_ADDED_SINGLY = 64;

    private final LabelledSets sets;
    private final SingleStates singles;
    /** Are interned and disjoint. The largest is first. */
    private final IntArrayList layers;

    /** The set is interned, and not empty. */
    VisitedLayers(LabelledSets sets, SingleStates singles, int visited) {
        this.sets = sets;
        this.singles = singles;
        layers = IntArrayList.of(visited);
    }

    /** Adds an interned set that is not empty, and returns the part that was new. */
    int add(int offered) {
        if (sizeOf(offered) > MOST_STATES_ADDED_SINGLY) {
            while (layers.size() > 1) {
                mergeLast();
            }
            long added = sets.addNew(layers.popInt(), offered);
            layers.push(ClockSets.unionOf(added));
            return ClockSets.newOf(added);
        }
        int fresh = sets.store().intern(singles.filter(offered, this::lacks));
        if (fresh != EMPTY) {
            layers.push(fresh);
        }
        while (layers.size() > 1 && sizeOf(layers.topInt()) >= sizeOf(layers.peekInt(1)) / SIZE_RATIO) {
            mergeLast();
        }
        return fresh;
    }

    private boolean lacks(long[] clocks) {
        for (int index = 0; index < layers.size(); index++) {
            if (singles.contains(layers.getInt(index), clocks)) {
                return false;
            }
        }
        return true;
    }

    private void mergeLast() {
        int last = layers.popInt();
        layers.push(sets.union(layers.popInt(), last));
    }

    private long sizeOf(int set) {
        return sets.store().size(set);
    }

    @Override
    public void update(IntUnaryOperator keep) {
        layers.replaceAll(keep);
    }
}
