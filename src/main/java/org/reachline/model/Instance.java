package org.reachline.model;

import java.util.List;

/**
 * A module instance, named by its full path. A basic instance lists its own places and transitions; a composite one
 * lists only children. Arcs never cross instances; tests and triggers may.
 */
public record Instance(
        String path,
        String module,
        List<Integer> places,
        List<Integer> transitions,
        List<Instance> children,
        Location location) {
    public Instance {
        places = List.copyOf(places);
        transitions = List.copyOf(transitions);
        children = List.copyOf(children);
    }
}
