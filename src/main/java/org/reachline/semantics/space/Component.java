package org.reachline.semantics.space;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.reachline.model.Configuration;
import org.reachline.model.Instance;
import org.reachline.model.Rules;
import org.reachline.model.State;

/**
 * Some basic instances, cut out of a configuration. Its places, transitions and inputs stand in a canonical order, so
 * components that differ only in names, order or surroundings have the same space. Immutable.
 */
public final class Component {
    private final List<Integer> places;
    private final List<Integer> transitions;
    private final List<Input> inputs;
    private final LocalNet net;

    private Component(
            Configuration configuration,
            List<Integer> places,
            List<Integer> transitions,
            List<Input> knownInputs,
            Rules rules) {
        NetCutter cutter = new NetCutter(configuration, places, transitions, knownInputs);
        this.places = List.copyOf(places);
        this.transitions = List.copyOf(transitions);
        this.net = cutter.cut(rules);
        this.inputs = cutter.inputs();
    }

    /** Cuts out these instances, with all instances below them. */
    public static Component of(Configuration configuration, List<Instance> instances, Rules rules) {
        List<Integer> places = new ArrayList<>();
        List<Integer> transitions = new ArrayList<>();
        Deque<Instance> open = new ArrayDeque<>(instances);
        while (!open.isEmpty()) {
            Instance instance = open.remove();
            places.addAll(instance.places());
            transitions.addAll(instance.transitions());
            open.addAll(instance.children());
        }
        Component declared = new Component(configuration, places, transitions, List.of(), rules);
        CanonicalOrder order = new CanonicalOrder(declared.net);
        return new Component(
                configuration,
                order.ofPlaces(places),
                order.ofTransitions(transitions),
                order.ofInputs(declared.inputs),
                rules);
    }

    /** Returns the configuration's index of each local place. */
    public List<Integer> places() {
        return places;
    }

    /** Returns the configuration's index of each local transition. */
    public List<Integer> transitions() {
        return transitions;
    }

    public List<Input> inputs() {
        return inputs;
    }

    /**
     * Whether the declared state stays as it is until an input changes it: no clock runs, and nothing fires unasked.
     */
    public boolean startsAtRest() {
        State declared = net.declared();
        return net.later(declared, 1).equals(declared)
                && net.transitions().stream()
                        .noneMatch(transition -> transition.spontaneous()
                                && transition.conditions().isEmpty()
                                && transition.enabled(declared));
    }

    LocalNet net() {
        return net;
    }
}
