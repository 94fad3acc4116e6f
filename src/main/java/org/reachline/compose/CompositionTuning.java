package org.reachline.compose;

import org.reachline.compose.layout.Grain;

/**
 * The thresholds at which a composition changes its ways. None can change a count or a verdict; tests lower them so
 * that small models take the paths of large ones. Work is in the units of the meter.
 *
 * @param tidyBytes the size of the diagrams below which none are dropped
 * @param challengeWork when other layouts of components are first tried; those of a plain net come sooner
 * @param nearWitnessWork how long the shortest paths to goals are sought before any path will do
 * @param guidedWitnessWork how long a path to one goal is sought state by state before sets get their first turn
 * @param tracesOnSets whether paths are also sought on sets
 * @param timeLocksFirst whether time locks are judged before far paths are sought
 */
record CompositionTuning(
        Grain grain,
        long tidyBytes,
        long challengeWork,
        long nearWitnessWork,
        long guidedWitnessWork,
        boolean tracesOnSets,
        boolean timeLocksFirst) {
    static final CompositionTuning DEFAULT =
            new CompositionTuning(new Grain(500, 4_000), 32 << 20, 24_000_000, 500_000, 20_000_000);

    CompositionTuning(Grain grain, long tidyBytes, long challengeWork, long nearWitnessWork, long guidedWitnessWork) {
        this(grain, tidyBytes, challengeWork, nearWitnessWork, guidedWitnessWork, true, true);
    }

    /** Leaves paths to the searches that go state by state, which keep within the memory but may find none. */
    CompositionTuning withoutTracingOnSets() {
        return new CompositionTuning(
                grain, tidyBytes, challengeWork, nearWitnessWork, guidedWitnessWork, false, timeLocksFirst);
    }

    /** Leaves time locks until the paths are found, so that a lack of memory for them costs none. */
    CompositionTuning withTimeLocksLast() {
        return new CompositionTuning(
                grain, tidyBytes, challengeWork, nearWitnessWork, guidedWitnessWork, tracesOnSets, false);
    }
}
