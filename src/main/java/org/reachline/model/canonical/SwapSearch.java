package org.reachline.model.canonical;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.reachline.model.ordering.DisjointSets;

/**
 * Guesses automorphisms that exchange two parts of a graph, such as two copies of a module. It singles out two vertices that refinement
 * cannot tell apart, in both orders, and pairs the vertices whose cells then differ. One instance serves one search.
 */
final class SwapSearch {
    private static final int MOST_MISSES = 32;
    private static final long MOST_STEPS = 5_000_000;

    private final Refiner refiner;
    private final Partition partition;

    SwapSearch(Adjacency graph, long[] colours) {
        refiner = new Refiner(graph);
        partition = refiner.refine(colours);
    }

    /** Returns the guesses that pass a test. Each exchanges one of the first vertices with the nearest before it that it can. */
    List<int[]> swapsOfFirst(int count, Predicate<int[]> isSwap) {
        List<int[]> swaps = new ArrayList<>();
        DisjointSets orbits = new DisjointSets(count);
        int misses = 0;
        for (int later = 1; later < count; later++) {
            for (int earlier = later - 1; earlier >= 0 && orbits.leastWith(later) == later; earlier--) {
                if (partition.cells()[earlier] != partition.cells()[later]) {
                    continue;
                }
                if (misses == MOST_MISSES || refiner.steps() > MOST_STEPS) {
                    return swaps;
                }
                int[] images = guess(earlier, later);
                if (isSwap.test(images)) {
                    swaps.add(images);
                    IntStream.range(0, count).forEach(vertex -> orbits.join(vertex, images[vertex]));
                } else {
                    misses++;
                }
            }
        }
        return swaps;
    }

    /** Within one cell, it pairs the vertices in the order in which they were added. */
    private int[] guess(int one, int other) {
        int[] cells = cellsAfter(one, other);
        int[] mirrored = cellsAfter(other, one);
        int[] images = IntStream.range(0, cells.length).toArray();
        List<Integer> moved = IntStream.range(0, cells.length)
                .filter(vertex -> cells[vertex] != mirrored[vertex])
                .boxed()
                .toList();
        List<Integer> sources = byCell(moved, cells);
        List<Integer> targets = byCell(moved, mirrored);
        for (int index = 0; index < moved.size(); index++) {
            images[sources.get(index)] = targets.get(index);
        }
        return images;
    }

    private static List<Integer> byCell(List<Integer> vertices, int[] cells) {
        return vertices.stream()
                .sorted(Comparator.comparingInt(vertex -> cells[vertex]))
                .toList();
    }

    private int[] cellsAfter(int first, int second) {
        int splits = partition.splits().size();
        refiner.individualise(partition, first);
        refiner.individualise(partition, second);
        int[] cells = partition.cells().clone();
        partition.undoSplits(splits);
        return cells;
    }
}
