package org.reachline.states.graph;

import java.util.List;
import org.reachline.model.State;
import org.reachline.states.markings.PackedField;

/**
 * A task's states under one lossless encoding. Immutable and thread-safe.
 *
 * <p>A packed state is {@link #words()} longs, least significant first, with unused high bits at 0. Its lowest {@link
 * #hintBits()} bits are a hint and no part of its identity; {@link #stateBits()} bits follow. The engine keeps the hint
 * of whichever copy of a state reaches it first and hands that back for expansion. A hint lets the expander count, but
 * not emit, successors that are sure to be emitted from another state. The hint 0 skips nothing.
 *
 * <p>The parts of a state that emitted successors change least often lie in the lowest bits, so that an owner chosen by
 * those bits keeps most successors at home.
 */
public interface StateGraph {
    /** At least 1. */
    int stateBits();

    /** From 0 to 16. */
    int hintBits();

    default int words() {
        return Math.ceilDiv(stateBits() + hintBits(), Long.SIZE);
    }

    /** Packs the declared marking of an entry configuration, with the hint 0. */
    long[] entry(int configuration);

    /** Unpacks the state of this index, which starts at {@code states[index * words()]}. */
    State unpack(long[] states, int index);

    /** Returns the configuration of the state with this first word. */
    int configurationOf(long firstWord);

    /** Returns the fields that hold the markings of a configuration. */
    List<PackedField> fields(int configuration);

    StateExpander newExpander();
}
