package org.reachline.proof.line;

import com.google.common.collect.ImmutableList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What a cover takes for granted, and so leaves out the runs that break it. Each is proved, or its proof is a part of the same circle.
 * Immutable.
 *
 * @param invariants by mode, conditions that hold in all its reachable states
 * @param arrivals the values that the observables of a station's plain {@link Boundary} can have when an input comes
 */
public record Lemmas(Map<Integer, List<LineCondition>> invariants, Map<Input, List<BitSet>> arrivals) {
    public static final Lemmas NONE = new Lemmas(Map.of(), Map.of());

    /** One of the {@link Boundary#inputs} of a station, in one mode. */
    public record Input(int mode, int station, int index) {}

    public Lemmas withInvariant(int mode, LineCondition invariant) {
        Map<Integer, List<LineCondition>> more = new HashMap<>(invariants);
        more.put(
                mode,
                ImmutableList.<LineCondition>builder()
                        .addAll(invariants.getOrDefault(mode, List.of()))
                        .add(invariant)
                        .build());
        return new Lemmas(more, arrivals);
    }

    public Lemmas withArrivals(Map<Input, List<BitSet>> others) {
        return new Lemmas(invariants, Map.copyOf(others));
    }

    /** Returns the lemmas of two sets of modes that have none in common. */
    public Lemmas and(Lemmas other) {
        Map<Integer, List<LineCondition>> allInvariants = new HashMap<>(invariants);
        allInvariants.putAll(other.invariants);
        Map<Input, List<BitSet>> allArrivals = new HashMap<>(arrivals);
        allArrivals.putAll(other.arrivals);
        return new Lemmas(allInvariants, allArrivals);
    }

    /** Keeps what speaks of one station alone. */
    public Lemmas about(int station) {
        Map<Integer, List<LineCondition>> ownInvariants = new HashMap<>();
        invariants.forEach((mode, all) -> {
            List<LineCondition> own = all.stream()
                    .filter(invariant -> Boundary.isAlone(invariant.readStations(), station))
                    .toList();
            if (!own.isEmpty()) {
                ownInvariants.put(mode, own);
            }
        });
        Map<Input, List<BitSet>> ownArrivals = new HashMap<>(arrivals);
        ownArrivals.keySet().removeIf(input -> input.station != station);
        return new Lemmas(ownInvariants, ownArrivals);
    }
}
