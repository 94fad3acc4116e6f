package org.reachline.states.encoding.hint;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.reachline.model.ordering.Lineup;
import org.reachline.semantics.step.IndexedNet;

/**
 * An order of a configuration's places and spontaneous transitions. Those that belong together stand close, low ranks
 * go with low places, and tokens flow mostly towards high ranks, since hints cannot skip a step that a higher one
 * enabled. Transitions with the same effect are mostly neighbours. Immutable.
 */
public final class Ranking {
    private final int[] positions;
    private final List<Ranked> ranked;

    private record Ranked(int starter, StepFootprint footprint, double centre, int effect) {}

    public Ranking(IndexedNet net) {
        int[] starters = net.spontaneous();
        List<StepFootprint> footprints = Arrays.stream(starters)
                .mapToObj(starter -> new StepFootprint(net, starter))
                .toList();
        int[][] touched = footprints.stream()
                .map(footprint -> Ints.toArray(footprint.uses().keySet()))
                .toArray(int[][]::new);
        positions = Lineup.positions(net.placeCount(), touched);
        ranked = new ArrayList<>();
        for (int index = 0; index < starters.length; index++) {
            Map<Integer, Long> changes = footprints.get(index).changes();
            double centre = centre(Ints.toArray(changes.keySet()));
            ranked.add(new Ranked(
                    starters[index],
                    footprints.get(index),
                    centre,
                    List.copyOf(changes.entrySet()).hashCode()));
        }
        ranked.sort(Comparator.comparingDouble(Ranked::centre).thenComparingInt(Ranked::effect));
        if (flowsBackwards()) {
            Collections.reverse(ranked);
            Arrays.setAll(positions, place -> positions.length - 1 - positions[place]);
        }
    }

    /** Returns the mean position of some places. What stores them belongs in low bits if this is low. */
    public double centre(int[] places) {
        return Arrays.stream(places).map(place -> positions[place]).average().orElse(0);
    }

    /** Returns the number of spontaneous transitions. */
    public int size() {
        return ranked.size();
    }

    /** Returns the number of longs that hold one bit for each rank. */
    public int maskWords() {
        return Math.ceilDiv(size(), Long.SIZE);
    }

    /** Returns the spontaneous transition of a rank. */
    public int starter(int rank) {
        return ranked.get(rank).starter();
    }

    /** Returns the transitions of a set of ranks, which is given as masks. */
    public BitSet starters(long[] ranks) {
        BitSet transitions = new BitSet();
        BitSet.valueOf(ranks).stream().forEach(rank -> transitions.set(starter(rank)));
        return transitions;
    }

    public StepFootprint footprint(int rank) {
        return ranked.get(rank).footprint();
    }

    /** Whether a step more often feeds one of a lower rank than one of a higher. */
    private boolean flowsBackwards() {
        long[] lowerProducers = new long[positions.length];
        long[] lowerConsumers = new long[positions.length];
        long forwards = 0;
        for (Ranked next : ranked) {
            for (Map.Entry<Integer, StepFootprint.Use> entry :
                    next.footprint().uses().entrySet()) {
                int place = entry.getKey();
                int feeds = entry.getValue().change() > 0 ? 1 : 0;
                int needs = entry.getValue().least() > 0 ? 1 : 0;
                forwards += needs * lowerProducers[place] - feeds * lowerConsumers[place];
                lowerProducers[place] += feeds;
                lowerConsumers[place] += needs;
            }
        }
        return forwards < 0;
    }
}
