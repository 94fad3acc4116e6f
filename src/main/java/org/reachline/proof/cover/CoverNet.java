package org.reachline.proof.cover;

import java.util.BitSet;
import java.util.List;
import org.reachline.model.Rules;

/**
 * A net that can follow every real run. All its modes have the same places. Immutable: nobody changes a bit set in it.
 *
 * @param tokenLimits for each place, the most tokens that a search holds. It gives up if there are more.
 * @param entries the modes in whose declared marking a run may begin
 */
public record CoverNet(
        Rules rules,
        List<Integer> tokenLimits,
        List<CoverMode> modes,
        BitSet entries,
        List<CoverSwitch> switches,
        List<SurePath> surePaths) {
    /** No window, cap or measured time is longer, so that sums of bounds fit an int. */
    public static final int LONGEST_TIME = 1 << 27;

    /** For a transition or a switch, with its arcs and its guard. */
    private static final int BYTES_PER_PART = 400;

    /** Returns about what it takes. */
    long heapBytes() {
        long bytes = (long) BYTES_PER_PART * switches.size();
        for (CoverMode mode : modes) {
            bytes += (long) BYTES_PER_PART * mode.transitions().size()
                    + SearchMeter.bytesOfInts((long) placeCount() + mode.facts().size());
        }
        return bytes;
    }

    int placeCount() {
        return tokenLimits.size();
    }
}
