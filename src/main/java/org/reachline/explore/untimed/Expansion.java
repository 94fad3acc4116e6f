package org.reachline.explore.untimed;

import com.google.common.collect.Streams;
import java.util.List;
import org.reachline.explore.shard.Sighting;
import org.reachline.explore.shard.SightingLog;
import org.reachline.states.graph.StateBuffer;
import org.reachline.states.graph.StateExpander;
import org.reachline.states.graph.StateGraph;
import org.reachline.states.graph.Tally;

/**
 * Expands one owner's states, and keeps what that shows: goals and counts. Each state of a run is expanded once, so the
 * counts are right in their sum, wherever the states move afterwards. One thread uses it.
 */
final class Expansion {
    private final StateGraph graph;
    private final SightingLog sightings = new SightingLog();
    private StateExpander expander;
    private List<Tally> inherited;

    Expansion(StateGraph graph) {
        this.graph = graph;
        expander = graph.newExpander();
        inherited = expander.tallies();
    }

    /** As {@link StateExpander#expand}. */
    int expand(long[] states, int from, int to, StateBuffer out) {
        try {
            return expander.expand(states, from, to, out);
        } finally {
            for (StateExpander.Sighting met : expander.sightings()) {
                sightings.add(
                        met.goal(), () -> graph.unpack(states, met.index()).marking());
            }
        }
    }

    List<Sighting> takeSightings() {
        return sightings.take();
    }

    List<Tally> tallies() {
        return sum(inherited, expander.tallies());
    }

    /** Adds the counts of a checkpoint, or of an owner that leaves. */
    void inherit(List<Tally> tallies) {
        inherited = sum(inherited, tallies);
    }

    /** Adds only what some counts say of the transitions that fire. */
    void inheritFired(List<Tally> tallies) {
        inherit(tallies);
        subtract(tallies);
    }

    /** Returns the counts of the states that it has itself expanded. */
    List<Tally> ownTallies() {
        return expander.tallies();
    }

    /** Keeps only the counts of what it has itself expanded since {@link #ownTallies} were these. What is known to fire stays known. */
    void countSince(List<Tally> earlier) {
        subtract(inherited);
        subtract(earlier);
    }

    /** Takes away the counts of some states that are to be expanded again. */
    void subtract(List<Tally> tallies) {
        inherit(tallies.stream()
                .map(tally -> new Tally(
                        -tally.weight(), tally.states().negate(), tally.edges().negate(), new long[0], false))
                .toList());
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
