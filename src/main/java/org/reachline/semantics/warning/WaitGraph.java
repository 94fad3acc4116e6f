package org.reachline.semantics.warning;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Streams;
import com.google.common.graph.Graph;
import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import com.google.common.graph.Traverser;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.model.Instance;

/** Who waits for whom in a line that stands still. Instances are given by their index in a list. */
final class WaitGraph {
    private WaitGraph() {}

    /** Returns the instances at which the chains of waiting end: all that they wait for, directly or not, waits for them. */
    static BitSet ends(List<Instance> instances, Obstacles obstacles) {
        Graph<Integer> waitsFor = of(instances, obstacles);
        BitSet ends = new BitSet();
        BitSet explained = new BitSet();
        Traverser<Integer> waiters = Traverser.forGraph((Integer node) -> waitsFor.predecessors(node).stream()
                .filter(waiter -> !explained.get(waiter))
                .toList());
        // In this order, the first instance that leads to no known end lies in a new one.
        for (int node : ImmutableList.copyOf(waiters.depthFirstPostOrder(waitsFor.nodes()))
                .reverse()) {
            if (!explained.get(node)) {
                Graphs.reachableNodes(waitsFor, node).forEach(ends::set);
                waiters.breadthFirst(node).forEach(explained::set);
            }
        }
        return ends;
    }

    /** Returns the instances that pass a test, and all that they wait for, directly or not. */
    static List<Instance> awaitedBy(Predicate<Instance> waiter, List<Instance> instances, Obstacles obstacles) {
        List<Integer> waiters = IntStream.range(0, instances.size())
                .filter(index -> waiter.test(instances.get(index)))
                .boxed()
                .toList();
        return Streams.stream(Traverser.forGraph(of(instances, obstacles)).breadthFirst(waiters))
                .sorted()
                .map(instances::get)
                .toList();
    }

    private static Graph<Integer> of(List<Instance> instances, Obstacles obstacles) {
        MutableGraph<Integer> waitsFor =
                GraphBuilder.directed().allowsSelfLoops(true).build();
        Map<Integer, Integer> byPlace = new HashMap<>();
        Map<Integer, Integer> byTransition = new HashMap<>();
        for (int index = 0; index < instances.size(); index++) {
            int owner = index;
            waitsFor.addNode(owner);
            instances.get(owner).places().forEach(place -> byPlace.put(place, owner));
            instances.get(owner).transitions().forEach(transition -> byTransition.put(transition, owner));
        }
        for (int index = 0; index < instances.size(); index++) {
            int waiter = index;
            Stream.concat(
                            obstacles
                                    .awaitedPlaces(instances.get(waiter))
                                    .filter(byPlace::containsKey)
                                    .map(byPlace::get),
                            obstacles
                                    .awaitedDrivers(instances.get(waiter))
                                    .filter(byTransition::containsKey)
                                    .map(byTransition::get))
                    .forEach(awaited -> waitsFor.putEdge(waiter, awaited));
        }
        return waitsFor;
    }
}
