package org.reachline.generate.plant;

import java.util.List;

/**
 * A route from a feeder to a packer. The first mode is the normal one; if there are more, switches that keep the parts
 * join them in a cycle.
 */
public record Line(String name, LineClass lineClass, Pace pace, List<Stage> route, List<Mode> modes) {
    public Line {
        route = List.copyOf(route);
        modes = List.copyOf(modes);
    }

    public Line withRoute(List<Stage> changed) {
        return new Line(name, lineClass, pace, changed, modes);
    }

    /** Returns the names of the modules that its modes instantiate directly. */
    public List<String> modules() {
        return modes.stream()
                .flatMap(mode -> mode.applyTo(route).stream())
                .map(Stage::module)
                .distinct()
                .toList();
    }
}
