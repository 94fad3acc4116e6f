package org.reachline.encoding;

import java.util.List;
import java.util.function.UnaryOperator;
import org.reachline.graph.Expander;
import org.reachline.graph.OutgrownException;
import org.reachline.graph.StateBuffer;
import org.reachline.graph.StateGraph;
import org.reachline.graph.Tally;
import org.reachline.model.State;

/** A graph whose states are translated wherever they are unpacked. Immutable. */
record TranslatedGraph(StateGraph graph, UnaryOperator<State> translation) implements StateGraph {
    @Override
    public int stateBits() {
        return graph.stateBits();
    }

    @Override
    public int hintBits() {
        return graph.hintBits();
    }

    @Override
    public long[] entry(int configuration) {
        return graph.entry(configuration);
    }

    @Override
    public State unpack(long[] states, int index) {
        return translation.apply(graph.unpack(states, index));
    }

    @Override
    public int configurationOf(long firstWord) {
        return graph.configurationOf(firstWord);
    }

    @Override
    public Expander newExpander() {
        Expander expander = graph.newExpander();
        return new Expander() {
            @Override
            public int expand(long[] states, int from, int to, StateBuffer out) {
                try {
                    return expander.expand(states, from, to, out);
                } catch (OutgrownException e) {
                    throw new OutgrownException(translation.apply(e.source()));
                }
            }

            @Override
            public List<Sighting> sightings() {
                return expander.sightings();
            }

            @Override
            public List<Tally> tallies() {
                return expander.tallies();
            }
        };
    }
}
