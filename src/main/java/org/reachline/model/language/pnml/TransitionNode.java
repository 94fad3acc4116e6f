package org.reachline.model.language.pnml;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.reachline.model.Location;
import org.reachline.model.TokenCondition;
import org.reachline.model.Transition;
import org.reachline.model.language.diagnostic.ModelException;

/** A transition that gathers its arcs. Parallel ordinary arcs add up. Not thread-safe. */
final class TransitionNode {
    private static final Set<String> ATTRIBUTES = Set.of("id", "name", "timed", "priority", "guard");

    private final Rank rank;
    private final String id;
    private final Location location;
    private final Map<Integer, Integer> takes = new LinkedHashMap<>();
    private final Map<Integer, Integer> puts = new LinkedHashMap<>();
    private final List<Transition.Test> tests = new ArrayList<>();

    TransitionNode(Element node) {
        Labels.requireOnly(node, "timed", "priority");
        if (node.label("guard").filter(guard -> !guard.equals("true")).isPresent()) {
            throw node.error(node + " has a guard on data, which a place/transition net cannot express");
        }
        List<Setting> settings = Setting.of(node, ATTRIBUTES);
        Extension.refuse(
                node,
                settings,
                Extension.DELAY,
                Extension.GUARD,
                Extension.COLOURS,
                Extension.FLUID,
                Extension.INHIBITOR_ARC);
        Extension.refuseInToolData(node, settings, Extension.PRIORITY);
        rank = Rank.of(node, settings);
        id = node.required("id");
        location = node.location();
    }

    Rank rank() {
        return rank;
    }

    void addInput(ArcNode arc, int place) {
        switch (arc.kind()) {
            case ORDINARY -> add(takes, arc, place);
            case INHIBITOR -> tests.add(new Transition.Test(place, arc.weight(), false));
            case READ -> tests.add(new Transition.Test(place, arc.weight(), true));
        }
    }

    void addOutput(ArcNode arc, int place) {
        switch (arc.kind()) {
            case ORDINARY -> add(puts, arc, place);
            case READ -> addInput(arc, place);
            case INHIBITOR ->
                throw new ModelException(arc.location(), "an inhibitor arc must lead from a place to a transition");
        }
    }

    private static void add(Map<Integer, Integer> weights, ArcNode arc, int place) {
        if (weights.getOrDefault(place, 0) > Integer.MAX_VALUE - arc.weight()) {
            throw new ModelException(
                    arc.location(), "the weights of parallel arcs add up to more than " + Integer.MAX_VALUE);
        }
        if (arc.weight() > 0) {
            weights.merge(place, arc.weight(), Integer::sum);
        }
    }

    /** A capacity becomes a test: the marking after firing must fit. */
    Transition build(List<PlaceNode> places) {
        List<TokenCondition> allTests = new ArrayList<>(tests);
        puts.forEach((place, weight) -> {
            int capacity = places.get(place).capacity();
            int gain = weight - takes.getOrDefault(place, 0);
            if (capacity > 0 && gain > 0) {
                allTests.add(new Transition.Test(place, Math.max(0, capacity - gain + 1), false));
            }
        });
        return new Transition(
                id,
                takes.entrySet().stream()
                        .map(arc -> new Transition.Take(arc.getKey(), arc.getValue(), 0, Transition.Take.INFINITY))
                        .toList(),
                puts.entrySet().stream()
                        .map(arc -> new Transition.Put(arc.getKey(), arc.getValue()))
                        .toList(),
                allTests,
                List.of(),
                false,
                false,
                location);
    }
}
