package org.reachline.compose;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.reachline.model.task.ClaimSharing;
import org.reachline.model.task.Verdict;

/**
 * What an attempt leaves when one claim lacks memory. An attempt that shares it judges only the claims that had given way.
 *
 * @param verdicts those from before the lack of memory, one for each claim
 */
record WaitingClaims(Set<Integer> indexes, List<Verdict> verdicts) implements ClaimSharing {
    static final WaitingClaims NONE = new WaitingClaims(Set.of(), List.of());

    @Override
    public boolean isSettled(int claim) {
        return !indexes.contains(claim) && untraced(claim).isEmpty();
    }

    @Override
    public Optional<Verdict> untraced(int claim) {
        return Optional.of(verdicts.get(claim)).filter(verdict -> !verdict.equals(Verdict.UNDECIDED));
    }
}
