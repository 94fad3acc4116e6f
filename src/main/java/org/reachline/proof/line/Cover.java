package org.reachline.proof.line;

import static java.util.Objects.requireNonNull;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.reachline.proof.cover.CoverNet;

/**
 * A cover of some modes of a line, with what its numbers stand for.
 *
 * @param modeOf for each of those modes, the net's
 * @param ports for each of the net's ports, its station's input
 */
public record Cover(CoverNet net, Map<Integer, Integer> modeOf, List<Port> ports) {
    /** One of a station's {@link Boundary#inputs}. */
    public record Port(int station, int input) {}

    /** Returns the line's modes that some of the net's stand for. */
    public BitSet lineModesOf(BitSet some) {
        BitSet modes = new BitSet();
        modeOf.forEach((lineMode, own) -> modes.set(lineMode, some.get(own)));
        return modes;
    }

    public int modeOf(int lineMode) {
        return requireNonNull(modeOf.get(lineMode));
    }
}
