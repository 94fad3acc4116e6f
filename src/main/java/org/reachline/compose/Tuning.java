package org.reachline.compose;

import org.reachline.compose.layout.Grain;

/**
 * The thresholds at which a composition changes its ways. None can change an answer; tests lower them so that small
 * models take the paths of large ones. Work is in the units of the meter, about a hundred million to the second.
 *
 *
 * @param tidyBytes the size of the diagrams below which none are dropped
 * @param challengeWork when the levels are first tried the other way up
 * @param witnessHeadStartWork how long paths are sought from the start alone
 */
record Tuning(Grain grain, long tidyBytes, long challengeWork, long witnessHeadStartWork) {
    static final Tuning DEFAULT = new Tuning(
            new Grain(Integer.getInteger("grain", 500), 4_000),
            Long.getLong("tb", 32) << 20,
            Long.getLong("ch", 24_000_000),
            2_000_000);
}
