package org.reachline.compose;

import java.util.List;
import java.util.Optional;
import org.reachline.model.Claim;
import org.reachline.model.task.ClaimSharing;
import org.reachline.model.task.TimeScale;
import org.reachline.model.task.Verdict;

/** Gives a composition the verdicts of other runs in its own unit of time. */
record ScaledSharing(ClaimSharing others, TimeScale scale, List<Claim> claims) implements ClaimSharing {
    @Override
    public boolean isSettled(int claim) {
        return others.isSettled(claim);
    }

    @Override
    public Optional<Verdict> untraced(int claim) {
        return others.untraced(claim).map(verdict -> scale.shrinkUntraced(claims.get(claim), verdict));
    }

    @Override
    public <T> List<T> inOrder(List<T> properties) {
        return others.inOrder(properties);
    }
}
