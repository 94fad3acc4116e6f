package org.reachline.states.graph;

import java.util.List;
import org.reachline.model.task.Goal;

/** Computes successors, and counts what it expands. One thread uses it at a time. */
public interface StateExpander {
    /**
     * Expands the states of index {@code from} up to {@code to} and appends their successors inside the task. It may
     * leave out self-loops and what the hints allow, and may stop early, after at least one state, once {@code out} is
     * {@link StateBuffer#full() full}. A state and hint always give the same successors.
     *
     * @return the index of the first state not expanded
     * @throws OutgrownException if a successor does not fit the encoding; the expander is then of no further use
     */
    int expand(long[] states, int from, int to, StateBuffer out);

    /** Returns the goals first met by the latest {@code expand}, usually none. Each goal is reported once. */
    List<Sighting> sightings();

    /** Returns a copy of the counts so far, one for each configuration. */
    List<Tally> tallies();

    /** A goal, and the index of an expanded state that meets it. */
    record Sighting(Goal goal, int index) {}
}
