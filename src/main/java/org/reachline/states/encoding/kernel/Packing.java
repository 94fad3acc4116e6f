package org.reachline.states.encoding.kernel;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.reachline.model.State;
import org.reachline.semantics.step.Nets;
import org.reachline.states.graph.StateBuffer;

/** One encoding of a task's states: a frame and a layout for each configuration. Immutable. */
public final class Packing {
    private final Nets nets;
    private final StatePrefix frame;
    private final List<BitLayout> layouts;
    private final int bits;

    /** The declared marking of each configuration. */
    private final int[][] declared;

    public Packing(Nets nets, StatePrefix frame, List<? extends BitLayout> layouts) {
        this.nets = nets;
        this.frame = frame;
        this.layouts = List.copyOf(layouts);
        int endBit = frame.hintBits() + 1;
        for (BitLayout layout : layouts) {
            endBit = Math.max(endBit, layout.endBit());
        }
        bits = endBit;
        declared = IntStream.range(0, nets.size())
                .mapToObj(configuration -> nets.declared(configuration).marking())
                .toArray(int[][]::new);
    }

    public Nets nets() {
        return nets;
    }

    public StatePrefix frame() {
        return frame;
    }

    public BitLayout layout(int configuration) {
        return layouts.get(configuration);
    }

    /** Returns the size of a state with its hint. */
    public int bits() {
        return bits;
    }

    public int words() {
        return Math.ceilDiv(bits, Long.SIZE);
    }

    /** Appends a state with a hint, unless it does not fit, and returns whether it did. */
    public boolean append(State state, int hint, StateBuffer out) {
        int start = out.length();
        long[] states = out.reserve(words());
        Arrays.fill(states, start, start + words(), 0);
        states[start] = frame.blank(state.configuration()) | hint;
        boolean fits = layout(state.configuration()).pack(state, states, start);
        if (fits) {
            out.setLength(start + words());
        }
        return fits;
    }

    public State unpack(long[] states, int index) {
        int start = index * words();
        int configuration = frame.configurationOf(states[start]);
        int[] tokens = declared[configuration].clone();
        State state = new State(configuration, tokens, new long[tokens.length]);
        layout(state.configuration()).unpack(states, start, state);
        return state;
    }

    public State unpack(StateBlock block, int index) {
        long[] words = new long[words()];
        block.copy(index, words, 0);
        return unpack(words, 0);
    }
}
