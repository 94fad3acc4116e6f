package org.reachline.model;

import java.util.List;

/**
 * One flat net. Places, transitions and invariants carry their full paths as names, and everything else refers to them
 * by index in these lists. Every place and transition belongs to exactly one basic instance below {@code instances}.
 */
public record Configuration(
        String name,
        List<Place> places,
        List<Transition> transitions,
        List<Invariant> invariants,
        List<Instance> instances,
        Location location) {
    public Configuration {
        places = List.copyOf(places);
        transitions = List.copyOf(transitions);
        invariants = List.copyOf(invariants);
        instances = List.copyOf(instances);
    }

    public Configuration withInvariants(List<Invariant> others) {
        return new Configuration(name, places, transitions, others, instances, location);
    }

    /** Whether the window of an {@code anytime} transition closes, so that a wait can pass it by. */
    public boolean canMissSteps() {
        return transitions.stream()
                .filter(Transition::anytime)
                .flatMap(transition -> transition.takes().stream())
                .anyMatch(Transition.Take::hasDeadline);
    }

    public Configuration withTransitions(List<Transition> others) {
        return new Configuration(name, places, others, invariants, instances, location);
    }

    /** Returns, for each place, the value at which its clock stops. */
    public long[] clockStops() {
        long[] stops = new long[places.size()];
        for (Transition transition : transitions) {
            for (Transition.Take take : transition.takes()) {
                stops[take.place()] =
                        Math.max(stops[take.place()], take.hasDeadline() ? take.latest() + 1 : take.earliest());
            }
        }
        return stops;
    }
}
