package org.reachline.explore.coordinator;

import java.util.Arrays;
import java.util.List;
import org.reachline.explore.message.SearchParty;
import org.reachline.explore.shard.ShardMap;
import org.reachline.explore.shard.StateSpace;

/**
 * Decides whether owners that {@link StateSpace#canLeaveRounds can leave their rounds} do so, by the function of their {@link ShardMap}.
 * Free owners do three times the work. That pays only where rounds are mostly waiting: on many machines, with little work for
 * each in a round. The figures are in {@code journal/free-owners.md}. Immutable.
 */
record RoundChoice(StateSpace space, int mostMachinesInRounds, Crowding crowding) {
    // Pending work for each owner. The two lie apart, since every marking moves when the function changes.
    private static final double MOST_WORK_TO_LEAVE = 250_000;
    private static final double LEAST_WORK_TO_RETURN = 400_000;

    /** Returns the function for some owners, who had so many predecessors. Only a group that grows leaves its rounds. */
    byte[] functionFor(List<SearchParty> owners, int formerOwners, double pendingWork, byte[] present) {
        if (!space.canLeaveRounds()) {
            return present;
        }
        double workEach = pendingWork / owners.size();
        boolean thin = Arrays.equals(present, ShardMap.functionForFreeOwners())
                ? workEach < LEAST_WORK_TO_RETURN
                : workEach < MOST_WORK_TO_LEAVE && owners.size() > formerOwners;
        long machines =
                owners.stream().map(owner -> owner.node().machine()).distinct().count();
        return thin && owners.size() > 1 && machines > mostMachinesInRounds && crowding != Crowding.NEEDS_EQUAL_PARTS
                ? ShardMap.functionForFreeOwners()
                : new byte[0];
    }
}
