package org.reachline.model;

import java.util.List;

/** Configurations, the switches between them, and the index of the configuration that the line starts in. */
public record Model(List<Configuration> configurations, List<Switch> switches, Rules rules, int initial) {
    public Model {
        configurations = List.copyOf(configurations);
        switches = List.copyOf(switches);
    }
}
