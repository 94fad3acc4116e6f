package org.reachline.states.encoding.structure;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.reachline.model.Transition;

/** Covers the safe places with groups in which no two are marked at once, grown along the ways that a token moves. */
final class ExclusiveGroups {
    /** Keeps the table of a group small. */
    private static final int MAX_SIZE = 1023;

    /** The members of a larger group are not each tried as a seed. */
    private static final int MAX_RESEEDED_SIZE = 64;

    private final PlaceConcurrency concurrency;
    private final Flow flow;
    private final int[][] links;
    private final ListMultimap<Integer, Flow.Arcs> takers = ArrayListMultimap.create();

    private ExclusiveGroups(Flow flow, PlaceConcurrency concurrency) {
        this.concurrency = concurrency;
        this.flow = flow;
        List<Set<Integer>> neighbours = new ArrayList<>();
        for (int place = 0; place < flow.placeCount(); place++) {
            neighbours.add(new TreeSet<>());
        }
        for (Flow.Arcs transition : flow.transitions()) {
            for (Transition.Take take : transition.takes()) {
                takers.put(take.place(), transition);
                for (Transition.Put put : transition.puts()) {
                    neighbours.get(take.place()).add(put.place());
                    neighbours.get(put.place()).add(take.place());
                }
            }
        }
        links = neighbours.stream().map(Ints::toArray).toArray(int[][]::new);
    }

    static List<Structure.Group> find(Flow flow, PlaceConcurrency concurrency) {
        return new ExclusiveGroups(flow, concurrency).cover();
    }

    /** Takes the largest group first. A seed's group rarely grows as others are taken, so old sizes serve as bounds. */
    private List<Structure.Group> cover() {
        BitSet uncovered = new BitSet();
        IntStream.range(0, flow.placeCount())
                .filter(place -> concurrency.isMarkable(place) && concurrency.isSafe(place))
                .forEach(uncovered::set);
        Queue<Candidate> candidates = new PriorityQueue<>(
                Comparator.comparingInt(Candidate::size).reversed().thenComparingInt(Candidate::seed));
        BitSet unsized = (BitSet) uncovered.clone();
        for (int seed = unsized.nextSetBit(0); seed >= 0; seed = unsized.nextSetBit(seed)) {
            List<Integer> places = grow(seed, uncovered);
            for (int place : places.size() > MAX_RESEEDED_SIZE ? places : List.of(seed)) {
                if (unsized.get(place)) {
                    unsized.clear(place);
                    candidates.add(new Candidate(place, places.size()));
                }
            }
        }
        List<Structure.Group> groups = new ArrayList<>();
        while (!candidates.isEmpty()) {
            Candidate candidate = candidates.remove();
            if (uncovered.get(candidate.seed())) {
                List<Integer> places = grow(candidate.seed(), uncovered);
                if (places.size() < candidate.size()) {
                    candidates.add(new Candidate(candidate.seed(), places.size()));
                } else {
                    places.forEach(uncovered::clear);
                    groups.add(new Structure.Group(Ints.toArray(places), !alwaysMarked(places), false));
                }
            }
        }
        return groups;
    }

    private record Candidate(int seed, int size) {}

    private List<Integer> grow(int seed, BitSet uncovered) {
        BitSet fitting = (BitSet) uncovered.clone();
        BitSet linked = new BitSet();
        List<Integer> places = new ArrayList<>();
        for (int next = seed; next >= 0 && places.size() < MAX_SIZE; ) {
            places.add(next);
            fitting.clear(next);
            fitting.andNot(concurrency.with(next));
            for (int neighbour : links[next]) {
                linked.set(neighbour);
            }
            linked.and(fitting);
            next = linked.isEmpty() ? fitting.nextSetBit(0) : linked.nextSetBit(0);
        }
        return places;
    }

    private boolean alwaysMarked(List<Integer> places) {
        Set<Integer> members = Set.copyOf(places);
        return places.stream().anyMatch(place -> flow.declared()[place] > 0)
                && places.stream()
                        .flatMap(place -> takers.get(place).stream())
                        .allMatch(transition ->
                                transition.puts().stream().anyMatch(put -> members.contains(put.place())));
    }
}
