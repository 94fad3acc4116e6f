package org.reachline.model.canonical;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class LabelledGraphTest {
    @Test
    void ringsOfDifferentSizesAreOrderedAlikeThoughRefinementCannotTellThemApart() {
        assertOneForm(rings(3, 3, 6, 4, 8, 12));
        assertThat(form(rings(3, 3, 6), 0)).isNotEqualTo(form(rings(6, 6), 0));
    }

    @Test
    void randomRegularGraphsAreOrderedAlike() {
        Random random = new Random(1);
        for (int graph = 0; graph < 30; graph++) {
            int size = 6 + graph;
            List<List<Integer>> edges = new ArrayList<>();
            for (int round = 0; round < 2; round++) {
                List<Integer> targets = shuffled(size, random);
                IntStream.range(0, size).forEach(vertex -> edges.add(List.of(vertex, targets.get(vertex))));
            }
            assertOneForm(edges);
        }
    }

    @Test
    void thousandsOfInterchangeableCopiesAreOrderedAlikePastTheSearchBudget() {
        assertOneForm(rings(IntStream.generate(() -> 3).limit(3_000).toArray()));
    }

    @Test
    void anEmptyGraphHasNoRanks() {
        assertThat(new LabelledGraph().canonicalRanks()).isEmpty();
    }

    private static void assertOneForm(List<List<Integer>> edges) {
        assertThat(IntStream.range(0, 6)
                        .mapToObj(seed -> form(edges, seed))
                        .distinct()
                        .count())
                .isEqualTo(1);
    }

    private static List<List<Integer>> rings(int... sizes) {
        List<List<Integer>> edges = new ArrayList<>();
        for (int size : sizes) {
            int first = edges.size();
            IntStream.range(0, size).forEach(index -> edges.add(List.of(first + index, first + (index + 1) % size)));
        }
        return edges;
    }

    /** Returns the edges under the canonical ranks of a randomly renumbered copy. */
    private static List<String> form(List<List<Integer>> edges, long seed) {
        int size = edges.stream().mapToInt(List::getFirst).max().orElseThrow() + 1;
        List<Integer> numbers = shuffled(size, new Random(seed));
        LabelledGraph graph = new LabelledGraph();
        numbers.forEach(_ -> graph.addVertex(0));
        edges.forEach(edge -> graph.addEdge(numbers.get(edge.getFirst()), numbers.get(edge.getLast()), 0));
        int[] ranks = graph.canonicalRanks();
        assertThat(Arrays.stream(ranks).sorted().toArray())
                .isEqualTo(IntStream.range(0, size).toArray());
        return edges.stream()
                .map(edge -> ranks[numbers.get(edge.getFirst())] + ">" + ranks[numbers.get(edge.getLast())])
                .sorted()
                .toList();
    }

    private static List<Integer> shuffled(int size, Random random) {
        List<Integer> numbers = new ArrayList<>(IntStream.range(0, size).boxed().toList());
        Collections.shuffle(numbers, random);
        return numbers;
    }
}
