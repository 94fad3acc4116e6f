package org.reachline.shard;

import java.util.Comparator;
import java.util.List;
import org.reachline.task.Goal;

/** The marking of a reachable state that meets a goal. */
public record Sighting(Goal goal, int[] marking) {
    /** Returns the same sightings in the order of their worth to a user, who asks for the faults. */
    public static List<Sighting> exitsLast(List<Sighting> sightings) {
        return sightings.stream()
                .sorted(Comparator.comparing(sighting -> sighting.goal.kind() == Goal.Kind.EXIT))
                .toList();
    }
}
