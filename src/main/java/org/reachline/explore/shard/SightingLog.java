package org.reachline.explore.shard;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.reachline.model.task.Goal;

/**
 * The first sighting of each goal. A model can have as many goals as places, so only the first keep their markings, as far
 * as those fit into a message. One thread uses it at a time.
 */
public final class SightingLog {
    private static final int MOST_PLACES = 1 << 21;
    private static final int[] NO_MARKING = {};

    private final Set<Goal> goals = new HashSet<>();
    private final List<Sighting> sightings = new ArrayList<>();
    private long places;

    public void add(Sighting sighting) {
        add(sighting.goal(), sighting::marking);
    }

    /** Asks for the marking only if it is kept. */
    public void add(Goal goal, Supplier<int[]> marking) {
        if (goals.add(goal)) {
            sightings.add(new Sighting(goal, places < MOST_PLACES ? marking.get() : NO_MARKING));
            places += sightings.getLast().marking().length;
        }
    }

    /** Returns those that were not yet taken, in their order. */
    public List<Sighting> list() {
        return List.copyOf(sightings);
    }

    /** Does the same, and holds them no longer. */
    public List<Sighting> take() {
        List<Sighting> taken = list();
        sightings.clear();
        return taken;
    }

    /** Returns how many goals were sighted. */
    public int count() {
        return goals.size();
    }
}
