package org.reachline.explore.coordinator;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.reachline.explore.message.SearchParty;
import org.reachline.explore.shard.ShardMap;
import org.reachline.explore.shard.StateSpace;
import org.reachline.explore.shard.Tuning;
import org.reachline.platform.transport.Peer;

/**
 * Decides whether owners that {@link Tuning#canLeaveRounds can leave their rounds} do so, by the function of their {@link ShardMap}.
 * Free owners do three times the work. That pays only where rounds are mostly waiting: on many machines, with little work for
 * each in a round. The figures are in {@code journal/free-owners.md} and {@code journal/what-a-group-loses.md}. Immutable.
 *
 * @param busyNanos the processor time that the search has taken so far
 */
record RoundChoice(StateSpace space, int mostMachinesInRounds, Crowding crowding, long busyNanos) {
    // Pending work for each owner. The two lie apart, since every marking moves when the function changes, and
    // one late owner's backlog can double the pending work.
    private static final double MOST_WORK_TO_LEAVE = 250_000;
    private static final double LEAST_WORK_TO_RETURN = 1_000_000;

    /** Sorting all markings again takes half as long as finding them did, so only a search this young leaves its rounds. */
    private static final long MOST_NANOS_TO_LEAVE = TimeUnit.SECONDS.toNanos(60);

    /** A search whose rounds suit fewer owners is over before many machines could help. */
    private static final int LEAST_WIDTH_TO_ASK = 16;

    /** Returns the function for some owners, who had so many predecessors. Only a group that grows leaves its rounds. */
    byte[] functionFor(List<SearchParty> owners, int formerOwners, double pendingWork, byte[] present) {
        if (!space.tuning().canLeaveRounds()) {
            return present;
        }
        double workEach = pendingWork / owners.size();
        boolean thin = Arrays.equals(present, ShardMap.functionForFreeOwners())
                ? workEach < LEAST_WORK_TO_RETURN
                : workEach < MOST_WORK_TO_LEAVE && owners.size() > formerOwners && busyNanos < MOST_NANOS_TO_LEAVE;
        long machines = machinesOf(owners.stream().map(SearchParty::node));
        return thin && owners.size() > 1 && machines > mostMachinesInRounds && crowding != Crowding.NEEDS_EQUAL_PARTS
                ? ShardMap.functionForFreeOwners()
                : new byte[0];
    }

    /**
     * Returns how many owners a search could use, whose rounds suit {@code width} of them. Free owners can be twice as many. A young
     * search that has been given half its width in machines takes them for plentiful, and asks for enough to run freely at once.
     */
    int usefulOwners(int width, boolean free, long machines) {
        boolean asks = width >= LEAST_WIDTH_TO_ASK && 2 * machines >= width && busyNanos < MOST_NANOS_TO_LEAVE;
        return space.tuning().canLeaveRounds() && width > 1 && (free || asks)
                ? Math.clamp(
                        Math.max(2L * width, 4L * mostMachinesInRounds / 3), width, Math.max(width, ShardMap.SHARDS))
                : width;
    }

    static long machinesOf(Stream<Peer> nodes) {
        return nodes.map(Peer::machine).distinct().count();
    }
}
