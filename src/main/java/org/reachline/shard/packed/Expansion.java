package org.reachline.shard.packed;

import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.reachline.graph.Expander;
import org.reachline.graph.StateBuffer;
import org.reachline.graph.StateGraph;
import org.reachline.graph.Tally;
import org.reachline.shard.Sighting;
import org.reachline.task.Goal;

/**
 * Expands one owner's states, and keeps what that shows: goals and counts. Each state of a run is expanded once, so the
 * counts are right in their sum, wherever the states move afterwards. One thread uses it.
 */
final class Expansion {
    private final StateGraph graph;
    private final Set<Goal> goalsMet = new HashSet<>();
    private final List<Sighting> sightings = new ArrayList<>();
    private Expander expander;
    private List<Tally> inherited;

    Expansion(StateGraph graph) {
        this.graph = graph;
        expander = graph.newExpander();
        inherited = expander.tallies();
    }

    /** As {@link Expander#expand}. */
    int expand(long[] states, int from, int to, StateBuffer out) {
        try {
            return expander.expand(states, from, to, out);
        } finally {
            for (Expander.Sighting met : expander.sightings()) {
                if (goalsMet.add(met.goal())) {
                    sightings.add(new Sighting(
                            met.goal(), graph.unpack(states, met.index()).marking()));
                }
            }
        }
    }

    List<Sighting> takeSightings() {
        List<Sighting> taken = List.copyOf(sightings);
        sightings.clear();
        return taken;
    }

    List<Tally> tallies() {
        return sum(inherited, expander.tallies());
    }

    /** Adds the counts of a checkpoint, or of an owner that leaves. */
    void inherit(List<Tally> tallies) {
        inherited = sum(inherited, tallies);
    }

    /** Returns the counts, and starts again from 0. */
    List<Tally> takeTallies() {
        List<Tally> taken = tallies();
        expander = graph.newExpander();
        inherited = expander.tallies();
        return taken;
    }

    private static List<Tally> sum(List<Tally> some, List<Tally> others) {
        return Streams.zip(some.stream(), others.stream(), Tally::plus).toList();
    }
}
