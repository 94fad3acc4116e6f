package org.reachline.model;

import java.util.ArrayList;
import java.util.List;

/** Configurations, the switches between them, and the index of the configuration that the line starts in. */
public record Model(List<Configuration> configurations, List<Switch> switches, Rules rules, int initial) {
    public Model {
        configurations = List.copyOf(configurations);
        switches = List.copyOf(switches);
    }

    /** Returns, for each configuration, the indexes of the switches from it. */
    public List<List<Integer>> switchesBySource() {
        List<List<Integer>> bySource = new ArrayList<>();
        configurations.forEach(_ -> bySource.add(new ArrayList<>()));
        for (int index = 0; index < switches.size(); index++) {
            bySource.get(switches.get(index).source()).add(index);
        }
        return bySource;
    }

    /** Whether some transition is {@code anytime}, or some switch is urgent. */
    public boolean hasAnytimeOrUrgent() {
        return switches.stream().anyMatch(Switch::urgent)
                || configurations.stream()
                        .flatMap(configuration -> configuration.transitions().stream())
                        .anyMatch(Transition::anytime);
    }
}
