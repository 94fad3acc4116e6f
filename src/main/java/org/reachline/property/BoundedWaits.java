package org.reachline.property;

import org.jspecify.annotations.Nullable;
import org.reachline.model.Claim;

/**
 * Shows with one search on clocks that every wait for a response ends, and finds how long it can take.
 *
 * <p>A path that counts and waits for ever takes steps for ever in no time, or ends at rest, or is trapped among switches, or takes
 * ever more time. The first is ruled out beforehand, and the search for the longest stays meets the others. To switch back and
 * forth adds no time, so it needs no care.
 *
 * <p>On a cycle that search goes round until twice the limit, and its sets grow all the while. So it is first tried briefly, and in full only if steps
 * cannot put the response off for ever.
 */
final class BoundedWaits {
    private BoundedWaits() {}

    /**
     * Returns null if it cannot show that. Some wait may then be endless, and need not be. It does not try without a limit: times
     * that grow unchecked make sets that cost many times what the other searches do.
     */
    static @Nullable WaitTimes find(
            ExploredSets sets, FormulaSets formulas, Avoidance avoidance, WaitMoves wait, long limit) {
        SetAlgebra algebra = formulas.algebra;
        int waiting = avoidance.waiting;

        if (limit == Claim.LeadsTo.NO_LIMIT
                || sets.mayStepForEver(waiting, wait.moves().inNoTime(formulas.model))) {
            return null;
        }
        int ends = avoidance.answered;
        if (!wait.moves().barredSwitches().isEmpty()) {
            ends = algebra.union(
                    ends, algebra.intersection(waiting, algebra.where(wait.endingSwitchOpen(formulas.model))));
        }
        // A bound that fails has a longest time too, and is seldom missed by much.
        long most = 2 * limit < ReachableSets.LONGEST_STAY ? 2 * limit : limit;
        ReachableSets.LongestStays stays = sets.tryLongestStays(waiting, ends, wait.moves(), most, true);
        if (stays == null && !avoidance.lastsWithoutIdleSwitches(sets)) {
            stays = sets.tryLongestStays(waiting, ends, wait.moves(), most, false);
        }
        return stays == null ? null : new WaitTimes(sets, stays, true, waiting, wait.moves());
    }
}
