package org.reachline.model.canonical;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.reachline.model.ordering.Orders;

/**
 * A renumbering of the items of a list.
 *
 * @param originals for each canonical index, the original one
 * @param canonicals for each original index, the canonical one
 */
record Permutation(int[] originals, int[] canonicals) {
    static Permutation of(int[] originals) {
        return new Permutation(originals, Orders.positions(originals));
    }

    /** Orders items by the ranks of their vertices. */
    static Permutation byRank(int[] vertices, int[] ranks) {
        return of(IntStream.range(0, vertices.length)
                .boxed()
                .sorted(Comparator.comparingInt(item -> ranks[vertices[item]]))
                .mapToInt(item -> item)
                .toArray());
    }

    int original(int canonical) {
        return originals[canonical];
    }

    int canonical(int original) {
        return canonicals[original];
    }

    /** Returns the original indexes of some items, ascending. */
    List<Integer> originalsOf(List<Integer> items) {
        Integer[] found = new Integer[items.size()];
        for (int index = 0; index < found.length; index++) {
            found[index] = originals[items.get(index)];
        }
        Arrays.sort(found);
        return List.of(found);
    }

    <T> List<T> reorder(List<T> items) {
        List<T> reordered = new ArrayList<>(originals.length);
        for (int original : originals) {
            reordered.add(items.get(original));
        }
        return reordered;
    }
}
