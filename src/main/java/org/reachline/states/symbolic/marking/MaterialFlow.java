package org.reachline.states.symbolic.marking;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.reachline.model.Transition;
import org.reachline.semantics.step.IndexedNet;

/**
 * Tells how far down a line each instance stands. Material flows from one instance to another where the events of the first
 * fill a place that starts empty, such as a buffer's, and the events of the second empty it.
 */
final class MaterialFlow {
    private static final int UNREACHED = 0;

    /** Its vertices are the instances, and after those the places through which material flows. */
    private final SetMultimap<Integer, Integer> successors = LinkedHashMultimap.create();

    private int vertices;

    /** The numbers of all instances lie below a limit. */
    MaterialFlow(int instanceLimit) {
        vertices = instanceLimit;
    }

    /** Adds the flows of a configuration. Instances are numbered by a function of their places. */
    void add(IndexedNet net, IntUnaryOperator instanceOfPlace) {
        SetMultimap<Integer, Integer> fillers = LinkedHashMultimap.create();
        SetMultimap<Integer, Integer> emptiers = LinkedHashMultimap.create();
        for (Transition transition : net.configuration().transitions()) {
            List<Integer> drivers = transition.triggers().stream()
                    .flatMap(List::stream)
                    .flatMap(driver ->
                            net.transition(driver).touchedPlaces().limit(1).boxed())
                    .map(instanceOfPlace::applyAsInt)
                    .toList();
            transition.puts().forEach(put -> fillers.putAll(put.place(), drivers));
            transition.takes().forEach(take -> emptiers.putAll(take.place(), drivers));
        }
        for (int place : fillers.keySet()) {
            Set<Integer> receivers = Sets.difference(emptiers.get(place), fillers.get(place));
            if (net.configuration().places().get(place).tokens() == 0 && !receivers.isEmpty()) {
                int buffer = vertices++;
                fillers.get(place).forEach(filler -> successors.put(filler, buffer));
                successors.putAll(buffer, receivers);
            }
        }
    }

    /**
     * Returns each instance's stage, which grows from 1 where material enters. One outside the flow has that of the nearest inside it, or
     * 0 if there is none, as in a closed loop.
     *
     * @param groups the instances that are neighbours of each other
     */
    int[] stages(int[][] groups) {
        int[] stages = new int[vertices];
        Set<Integer> fed = Set.copyOf(successors.values());
        successors.keySet().stream().filter(instance -> !fed.contains(instance)).forEach(source -> stages[source] = 1);
        spread(stages, successors, 1);
        SetMultimap<Integer, Integer> neighbours = LinkedHashMultimap.create();
        for (int[] group : groups) {
            for (int index = 1; index < group.length; index++) {
                neighbours.put(group[index - 1], group[index]);
                neighbours.put(group[index], group[index - 1]);
            }
        }
        spread(stages, neighbours, 0);
        return stages;
    }

    private static void spread(int[] stages, SetMultimap<Integer, Integer> edges, int step) {
        Queue<Integer> pending = new ArrayDeque<>();
        IntStream.range(0, stages.length)
                .filter(instance -> stages[instance] != UNREACHED)
                .forEach(pending::add);
        while (!pending.isEmpty()) {
            int instance = pending.remove();
            for (int next : edges.get(instance)) {
                if (stages[next] == UNREACHED) {
                    stages[next] = stages[instance] + step;
                    pending.add(next);
                }
            }
        }
    }
}
