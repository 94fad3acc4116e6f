package org.reachline.compose.layout;

import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.reachline.model.ordering.Hypergraph;

/**
 * Turns an order so that components which start at rest lie above those that start busy. Time can only be saturated
 * below components at rest, so a line is best read against the flow of its parts, with free-running clocks last.
 */
final class Orientation {
    private static final int MAX_CLOCKS = 2;

    private Orientation() {}

    /**
     * Turns each connected group of vertices by itself, and puts the busiest groups lowest. Clocks, which read nothing
     * and never rest, go to the very bottom, unless they are so many that this would tear the order apart.
     */
    static int[] of(Hypergraph graph, int[] order, IntPredicate startsBusy, IntPredicate isClock) {
        return withClocksLast(order, isClock, others -> turned(graph, others, startsBusy));
    }

    /** Moves the clocks of an order to its bottom, if they are few. No time is saturated below a clock. */
    static int[] withClocksLast(int[] order, IntPredicate isClock) {
        return withClocksLast(order, isClock, others -> others);
    }

    private static int[] withClocksLast(int[] order, IntPredicate isClock, UnaryOperator<int[]> arranged) {
        int[] clocks = Arrays.stream(order).filter(isClock).toArray();
        if (clocks.length > MAX_CLOCKS) {
            return arranged.apply(order);
        }
        return Ints.concat(
                arranged.apply(Arrays.stream(order).filter(isClock.negate()).toArray()), clocks);
    }

    private static int[] turned(Hypergraph graph, int[] order, IntPredicate startsBusy) {
        int[] groupOf = graph.connectedGroups();
        return Arrays.stream(order)
                .boxed()
                .collect(Collectors.groupingBy(vertex -> groupOf[vertex], LinkedHashMap::new, Collectors.toList()))
                .values()
                .stream()
                .sorted(Comparator.comparingDouble(group ->
                        (double) group.stream().filter(startsBusy::test).count() / group.size()))
                .flatMap(group -> (lean(group, startsBusy) < 0 ? group.reversed() : group).stream())
                .mapToInt(Integer::intValue)
                .toArray();
    }

    /** Positive if the busy vertices lie low on the whole. */
    private static long lean(List<Integer> group, IntPredicate startsBusy) {
        return IntStream.range(0, group.size())
                .filter(position -> startsBusy.test(group.get(position)))
                .mapToLong(position -> 2L * position - (group.size() - 1))
                .sum();
    }
}
