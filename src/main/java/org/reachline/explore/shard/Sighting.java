package org.reachline.explore.shard;

import java.util.Comparator;
import java.util.List;
import org.reachline.model.task.Goal;

/**
 * A goal that a reachable state meets.
 *
 * @param marking that of the state, to guide the search for a path; empty if a {@link SightingLog} had no room for it
 */
public record Sighting(Goal goal, int[] marking) {
    public boolean hasMarking() {
        return marking.length > 0;
    }

    /** Returns the same sightings in the order of their worth to a user, who asks for the faults. */
    public static List<Sighting> exitsLast(List<Sighting> sightings) {
        return sightings.stream()
                .sorted(Comparator.comparing(sighting -> sighting.goal.kind() == Goal.Kind.EXIT))
                .toList();
    }
}
