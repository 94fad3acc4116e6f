package org.reachline.check.plan;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.reachline.model.Configuration;
import org.reachline.model.Instance;
import org.reachline.model.canonical.Hashes;
import org.reachline.model.task.Task;

/**
 * What tells a production line from others, and its revisions from each other, when names are not known.
 *
 * @param outline a hash of the trees of instances that any of its configurations has, with their initial tokens. Edits to
 *     timers, transitions, guards and wiring leave it alone, and so does another mode of the same stations.
 * @param clockRange the sum of the values at which the clocks stop
 * @param parts hashes of the instances' nets and of their wiring; of a large task, only the smallest hashes
 * @param claims how many the task has
 */
record TaskProfile(long outline, long clockRange, List<Integer> parts, int claims) {
    private static final int MOST_PARTS = 128;

    static TaskProfile of(Task task) {
        List<Long> parts = new ArrayList<>();
        task.model().configurations().forEach(configuration -> parts.addAll(ModuleHashes.netsAndWiring(configuration)));
        return new TaskProfile(
                outlineOf(task),
                clockRangeOf(task),
                parts.stream()
                        .map(Long::intValue)
                        .distinct()
                        .sorted()
                        .limit(MOST_PARTS)
                        .toList(),
                task.claims().size());
    }

    static long outlineOf(Task task) {
        Multiset<Long> stations = HashMultiset.create();
        for (Configuration configuration : task.model().configurations()) {
            HashMultiset.create(
                            Lists.transform(configuration.instances(), top -> outlineOf(List.of(top), configuration)))
                    .forEachEntry((tree, count) -> stations.setCount(tree, Math.max(count, stations.count(tree))));
        }
        return stations.stream().mapToLong(Long::longValue).sum();
    }

    static long clockRangeOf(Task task) {
        return task.model().configurations().stream()
                .mapToLong(configuration ->
                        Arrays.stream(configuration.clockStops()).sum())
                .sum();
    }

    LineShape line(int taskBytes) {
        return new LineShape(outline, clockRange, taskBytes, claims);
    }

    /** Adds how much their numbers of claims differ, which can change the cost tenfold, and the better method. Ten times as many add 0.2. */
    double costDistanceTo(TaskProfile other) {
        return distanceTo(other) + Math.abs(Math.log10((claims + 1.0) / (other.claims + 1.0))) / 5;
    }

    /**
     * Returns 0 for the same task, about 0.1 after an edit to one instance, and a little over 0.5 after one to all. A
     * line at twice the pace is at 1.2.
     */
    double distanceTo(TaskProfile other) {
        int common =
                Sets.intersection(Set.copyOf(parts), Set.copyOf(other.parts)).size();
        double differing = 1 - 2.0 * common / Math.max(1, parts.size() + other.parts.size());
        return differing / 2 + Math.abs(Math.log((clockRange + 1.0) / (other.clockRange + 1.0)));
    }

    private static long outlineOf(List<Instance> instances, Configuration configuration) {
        long hash = 0;
        for (Instance instance : instances) {
            long tokens = instance.places().stream()
                    .mapToLong(place -> configuration.places().get(place).tokens())
                    .sum();
            hash += Hashes.of(tokens, outlineOf(instance.children(), configuration));
        }
        return hash;
    }
}
