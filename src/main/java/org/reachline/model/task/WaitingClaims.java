package org.reachline.model.task;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * What is left when one claim lacks memory, which leaves the sets unfit for use. A judge of new sets that shares it takes up only
 * the claims that still wait.
 *
 * @param verdicts those from before the lack of memory, one for each claim
 */
public record WaitingClaims(Set<Integer> indexes, List<Verdict> verdicts) implements ClaimSharing {
    /** Returns what a judge with some sharing leaves, if any claim waits. Each time there are fewer. */
    public static Optional<WaitingClaims> behind(ClaimAtHand failed, List<Verdict> verdicts, ClaimSharing sharing) {
        Set<Integer> open = IntStream.range(0, verdicts.size())
                .filter(claim -> verdicts.get(claim).equals(Verdict.UNDECIDED) && !sharing.isSettled(claim))
                .boxed()
                .collect(Collectors.toCollection(HashSet::new));
        return open.remove(failed.number() - 1) && !open.isEmpty()
                ? Optional.of(new WaitingClaims(Set.copyOf(open), List.copyOf(verdicts)))
                : Optional.empty();
    }

    @Override
    public boolean isSettled(int claim) {
        return !indexes.contains(claim) && untraced(claim).isEmpty();
    }

    @Override
    public Optional<Verdict> untraced(int claim) {
        return Optional.of(verdicts.get(claim)).filter(verdict -> !verdict.equals(Verdict.UNDECIDED));
    }
}
