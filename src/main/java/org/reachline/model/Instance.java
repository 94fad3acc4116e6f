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

    /** Returns its module's name as it is declared: {@code Belt} for {@code Belt(slots=3)}, which is that module in one size. */
    public String declaredModule() {
        return withoutSizes(module);
    }

    public static String withoutSizes(String module) {
        int sizes = module.indexOf('(');
        return sizes > 0 ? module.substring(0, sizes) : module;
    }
}
