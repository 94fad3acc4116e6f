package org.reachline.encoding.hint;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntUnaryOperator;
import org.reachline.encoding.step.Net;

/**
 * An order of the units that a state is stored in, and of the spontaneous transitions, in which those that belong
 * together stand close and low ranks go with low units. Immutable; callers do not change its arrays.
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
        Arrays.setAll(centres, index -> centre(declared[index], place -> positions[unitOfPlace[place]]));
        int[] order = Arrangement.sortedBy(centres);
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

    private static double centre(Footprint footprint, IntUnaryOperator position) {
        return footprint.uses().entrySet().stream()
                .filter(use -> use.getValue().writes()
                        && (!use.getValue().exact() || use.getValue().change() != 0))
                .mapToInt(use -> position.applyAsInt(use.getKey()))
                .average()
                .orElse(0);
    }
}
