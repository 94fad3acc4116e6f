package org.reachline.explore.simulation;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.reachline.explore.shard.Sighting;
import org.reachline.model.State;
import org.reachline.states.graph.OutgrownException;
import org.reachline.states.graph.StateBuffer;
import org.reachline.states.graph.StateExpander;
import org.reachline.states.graph.StateGraph;
import org.reachline.states.graph.StateGraphs;
import org.reachline.states.graph.Tally;
import org.reachline.states.markings.PackedField;

/** Graphs whose first encodings are outgrown by a state picked by hash, so that any model can force a restart. */
record TightGraphs(StateGraphs real, int tightEncodings) implements StateGraphs {
    private static final int ONE_STATE_IN = 200;

    private static byte[] tagged(int tightLeft, byte[] encoding) {
        return ByteBuffer.allocate(1 + encoding.length)
                .put((byte) tightLeft)
                .put(encoding)
                .array();
    }

    private static byte[] untagged(byte[] encoding) {
        return Arrays.copyOfRange(encoding, 1, encoding.length);
    }

    @Override
    public byte[] chooseEncoding() {
        return tagged(tightEncodings, real.chooseEncoding());
    }

    @Override
    public byte[] widen(byte[] encoding, State source) {
        return encoding[0] > 0
                ? tagged(encoding[0] - 1, untagged(encoding))
                : tagged(0, real.widen(untagged(encoding), source));
    }

    @Override
    public StateGraph open(byte[] encoding) {
        StateGraph graph = real.open(untagged(encoding));
        return encoding[0] > 0 ? new TightGraph(graph) : graph;
    }

    private record TightGraph(StateGraph real) implements StateGraph {
        @Override
        public int stateBits() {
            return real.stateBits();
        }

        @Override
        public int configurationOf(long firstWord) {
            return real.configurationOf(firstWord);
        }

        @Override
        public int hintBits() {
            return real.hintBits();
        }

        @Override
        public long[] entry(int configuration) {
            return real.entry(configuration);
        }

        @Override
        public State unpack(long[] states, int index) {
            return real.unpack(states, index);
        }

        @Override
        public List<PackedField> fields(int configuration) {
            return real.fields(configuration);
        }

        @Override
        public StateExpander newExpander() {
            return new TightExpander(real, real.newExpander());
        }
    }

    private record TightExpander(StateGraph graph, StateExpander real) implements StateExpander {
        @Override
        public int expand(long[] states, int from, int to, StateBuffer out) {
            for (int index = from; index < to; index++) {
                State state = graph.unpack(states, index);
                if (new SplittableRandom(state.hashCode()).nextInt(ONE_STATE_IN) == 0) {
                    throw new OutgrownException(state);
                }
            }
            return real.expand(states, from, to, out);
        }

        @Override
        public List<Sighting> sightings() {
            return real.sightings();
        }

        @Override
        public List<Tally> tallies() {
            return real.tallies();
        }
    }
}
