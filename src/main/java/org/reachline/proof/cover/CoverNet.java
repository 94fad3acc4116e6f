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

    int placeCount() {
        return tokenLimits.size();
    }
}
