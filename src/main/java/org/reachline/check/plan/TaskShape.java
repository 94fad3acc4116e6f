package org.reachline.check.plan;

import java.util.Arrays;
import java.util.List;
import org.reachline.canonical.Hashes;
import org.reachline.model.Configuration;
import org.reachline.model.Instance;
import org.reachline.task.Task;

/** What similar tasks have in common. */
final class TaskShape {
    private TaskShape() {}

    /** Whether the task's places are spread over several instances. */
    static boolean isModular(Task task) {
        return task.model().configurations().stream()
                .map(Configuration::instances)
                .anyMatch(instances -> instances.size() > 1
                        || instances.stream().anyMatch(only -> !only.children().isEmpty()));
    }

    /** Returns a hash that survives new transitions, rewiring and all but drastic edits of timing. */
    static long of(Task task) {
        long hash = 0;
        for (Configuration configuration : task.model().configurations()) {
            long clockRange = Arrays.stream(configuration.clockStops()).sum();
            int magnitude = (Long.SIZE - Long.numberOfLeadingZeros(clockRange)) / 2;
            hash += Hashes.of(magnitude, of(configuration.instances(), configuration));
        }
        return hash;
    }

    private static long of(List<Instance> instances, Configuration configuration) {
        long hash = 0;
        for (Instance instance : instances) {
            long tokens = instance.places().stream()
                    .mapToLong(place -> configuration.places().get(place).tokens())
                    .sum();
            hash += Hashes.of(instance.places().size(), tokens, of(instance.children(), configuration));
        }
        return hash;
    }
}
