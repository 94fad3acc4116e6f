package org.reachline.model;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.model.ordering.DisjointSets;

/**
 * Splits an instance that was made from function blocks into its independent parts, and a common one that starts and stops them.
 * No arc joins two of these, so any engine may take them for instances. Use once.
 */
public final class ControllerParts {
    /** Stands for the common part in {@link #sets}. */
    private static final int COMMON = 0;

    private final Configuration net;
    private final Instance controller;

    /** The numbers in {@link #sets} of the controller's places and transitions, by their indexes. Any other gives {@link #COMMON}. */
    private final Int2IntMap places = new Int2IntLinkedOpenHashMap();

    private final Int2IntMap transitions = new Int2IntLinkedOpenHashMap();
    private final DisjointSets sets;

    private ControllerParts(Configuration net, Instance controller) {
        this.net = net;
        this.controller = controller;
        controller.places().forEach(place -> places.put((int) place, 1 + places.size()));
        controller.transitions().forEach(index -> transitions.put((int) index, 1 + places.size() + transitions.size()));
        sets = new DisjointSets(1 + places.size() + transitions.size());
    }

    /** Returns a configuration's instances, in which a controller with several parts has them as children of its own path. */
    public static List<Instance> instancesOf(Configuration net) {
        return divided(net, net.instances());
    }

    private static List<Instance> divided(Configuration net, List<Instance> instances) {
        return instances.isEmpty()
                ? instances
                : instances.stream().map(instance -> divided(net, instance)).toList();
    }

    private static Instance divided(Configuration net, Instance instance) {
        boolean isController = !instance.path().isEmpty()
                && !instance.places().isEmpty()
                && net.places().get(instance.places().getFirst()).name().endsWith("." + ReactionNames.READY);
        List<Instance> children =
                isController ? new ControllerParts(net, instance).split() : divided(net, instance.children());
        return children.equals(instance.children())
                ? instance
                : new Instance(instance.path(), instance.module(), List.of(), List.of(), children, instance.location());
    }

    private List<Instance> split() {
        sets.join(COMMON, places.applyAsInt(controller.places().getFirst()));
        controller.places().stream()
                .filter(place -> ReactionNames.isFault(net.places().get(place).name()))
                .forEach(place -> sets.join(COMMON, places.applyAsInt(place)));
        transitions.forEach((index, own) -> net.transitions()
                .get(index)
                .touchedPlaces()
                .forEach(place -> sets.join(own, places.applyAsInt(place))));
        transitions.forEach((index, own) -> signalsOf(net.transitions().get(index))
                .filter(source -> sets.leastWith(source) != COMMON && sets.leastWith(own) != COMMON)
                .forEach(source -> sets.join(own, source)));
        // Only what has both a state and a move is worth a part of its own.
        Set<Integer> worthy =
                Sets.intersection(groupsOf(places), groupsOf(transitions)).immutableCopy();
        IntStream.rangeClosed(1, places.size() + transitions.size())
                .filter(member -> !worthy.contains(sets.leastWith(member)))
                .forEach(member -> sets.join(COMMON, member));
        ListMultimap<Integer, Integer> ownPlaces =
                Multimaps.index(controller.places(), place -> sets.leastWith(places.applyAsInt(place)));
        ListMultimap<Integer, Integer> ownTransitions =
                Multimaps.index(controller.transitions(), index -> sets.leastWith(transitions.applyAsInt(index)));
        return ownPlaces.keySet().size() <= 2
                ? List.of()
                : ownPlaces.keySet().stream()
                        .map(part -> new Instance(
                                controller.path(),
                                controller.module(),
                                ownPlaces.get(part),
                                ownTransitions.get(part),
                                List.of(),
                                controller.location()))
                        .toList();
    }

    /** Returns the controller's own places that a transition tests, and transitions that drive it. */
    private Stream<Integer> signalsOf(Transition transition) {
        return Stream.concat(
                        transition.testedPlaces().mapToObj(places::applyAsInt),
                        transition.triggers().stream().flatMap(List::stream).map(transitions::applyAsInt))
                .filter(member -> member != COMMON);
    }

    private Set<Integer> groupsOf(Int2IntMap members) {
        return members.values().intStream().mapToObj(sets::leastWith).collect(Collectors.toSet());
    }
}
