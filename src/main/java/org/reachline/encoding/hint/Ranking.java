package org.reachline.encoding.hint;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.reachline.encoding.step.Net;

/**
 * An order of the units that a state is stored in, and of the spontaneous transitions, in which those that belong
 * together stand close and low ranks go with low units. Transitions with the same effect are mostly neighbours. Immutable; callers do not change its arrays.
 */
public final class Ranking {
    private final int[] unitOrder;
    private final int[] starters;
    private final Footprint[] footprints;

    /** Takes the unit that holds each place, below {@code units}. */
    public Ranking(Net net, int[] unitOfPlace, int units) {
        int[] spontaneous = net.spontaneous();
        Footprint[] declared = new Footprint[spontaneous.length];
        int[][] touched = new int[spontaneous.length][];
        for (int index = 0; index < spontaneous.length; index++) {
            declared[index] = new Footprint(net, spontaneous[index]);
            touched[index] = declared[index].uses().keySet().stream()
                    .mapToInt(place -> unitOfPlace[place])
                    .distinct()
                    .toArray();
        }
        int[] positions = Arrangement.positions(units, touched);
        unitOrder = new int[units];
        for (int unit = 0; unit < units; unit++) {
            unitOrder[positions[unit]] = unit;
        }
        double[] centres = new double[spontaneous.length];
        int[] effects = new int[spontaneous.length];
        for (int index = 0; index < spontaneous.length; index++) {
            Map<Integer, Long> changes = declared[index].changes();
            centres[index] = changes.keySet().stream()
                    .mapToInt(place -> positions[unitOfPlace[place]])
                    .average()
                    .orElse(0);
            effects[index] = List.copyOf(changes.entrySet()).hashCode();
        }
        int[] order = IntStream.range(0, spontaneous.length)
                .boxed()
                .sorted(Comparator.<Integer>comparingDouble(index -> centres[index])
                        .thenComparingInt(index -> effects[index]))
                .mapToInt(Integer::intValue)
                .toArray();
        starters = Arrays.stream(order).map(index -> spontaneous[index]).toArray();
        footprints = Arrays.stream(order).mapToObj(index -> declared[index]).toArray(Footprint[]::new);
    }

    /** Returns the units, from the lowest bits to the highest. */
    public int[] unitOrder() {
        return unitOrder;
    }

    /** Returns the number of spontaneous transitions. */
    public int size() {
        return starters.length;
    }

    /** Returns the number of longs that hold one bit for each rank. */
    public int maskWords() {
        return Math.ceilDiv(size(), Long.SIZE);
    }

    /** Returns the spontaneous transition of a rank. */
    public int starter(int rank) {
        return starters[rank];
    }

    /** Returns the transitions of a set of ranks, which is given as masks. */
    public BitSet starters(long[] ranks) {
        BitSet transitions = new BitSet();
        BitSet.valueOf(ranks).stream().forEach(rank -> transitions.set(starters[rank]));
        return transitions;
    }

    public Footprint footprint(int rank) {
        return footprints[rank];
    }
}
