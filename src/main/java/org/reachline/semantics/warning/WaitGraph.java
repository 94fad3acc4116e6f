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
    private final List<Instance> instances;
    private final Map<Integer, Integer> byPlace = new HashMap<>();
    private final Map<Integer, Integer> byTransition = new HashMap<>();

    WaitGraph(List<Instance> instances) {
        this.instances = instances;
        for (int index = 0; index < instances.size(); index++) {
            int owner = index;
            instances.get(owner).places().forEach(place -> byPlace.put(place, owner));
            instances.get(owner).transitions().forEach(transition -> byTransition.put(transition, owner));
        }
    }

    /** Returns the instances at which the chains of waiting end: all that they wait for, directly or not, waits for them. */
    static BitSet ends(List<Instance> instances, Obstacles obstacles) {
        Graph<Integer> waitsFor = new WaitGraph(instances).whole(obstacles);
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

    /** Returns the jammed instances that pass a test, and the jammed ones that they wait for, directly or not. It asks of no others whether they are jammed. */
    List<Instance> awaitedBy(Predicate<Instance> waiter, Predicate<Instance> jammed, Obstacles obstacles) {
        Map<Integer, Boolean> known = new HashMap<>();
        Predicate<Integer> isJammed = index -> known.computeIfAbsent(index, _ -> jammed.test(instances.get(index)));
        List<Integer> waiters = IntStream.range(0, instances.size())
                .filter(index -> waiter.test(instances.get(index)))
                .boxed()
                .filter(isJammed)
                .toList();
        Traverser<Integer> waits = Traverser.forGraph(
                (Integer index) -> awaited(index, obstacles).filter(isJammed).toList());
        return Streams.stream(waits.breadthFirst(waiters))
                .sorted()
                .map(instances::get)
                .toList();
    }

    int size() {
        return instances.size();
    }

    private Graph<Integer> whole(Obstacles obstacles) {
        MutableGraph<Integer> waitsFor =
                GraphBuilder.directed().allowsSelfLoops(true).build();
        IntStream.range(0, size()).forEach(waitsFor::addNode);
        IntStream.range(0, size())
                .forEach(waiter -> awaited(waiter, obstacles).forEach(awaited -> waitsFor.putEdge(waiter, awaited)));
        return waitsFor;
    }

    private Stream<Integer> awaited(int waiter, Obstacles obstacles) {
        return Stream.concat(
                obstacles
                        .awaitedPlaces(instances.get(waiter))
                        .filter(byPlace::containsKey)
                        .map(byPlace::get),
                obstacles
                        .awaitedDrivers(instances.get(waiter))
                        .filter(byTransition::containsKey)
                        .map(byTransition::get));
    }
}
