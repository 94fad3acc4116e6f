package org.reachline.explore.coordinator;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.reachline.explore.group.SearchSession;
import org.reachline.explore.shard.Division;
import org.reachline.explore.shard.Sample;
import org.reachline.explore.shard.ShardMap;
import org.reachline.explore.shard.StateSpace;
import org.reachline.explore.shard.Stretches;

/** Deals the shards to the ready workers of a search that starts. */
final class FirstMap {
    private FirstMap() {}

    /** States of unknown weight are spread evenly, since whole groups of them might not fit their owners. */
    static ShardMap of(SearchSession session, SearchController.Parts parts, Manifest from, Crowding crowding) {
        Optional<Stretches> stretches = session.space().stretches(from.encoding());
        int owners = parts.roster().ready().size();
        if (parts.spill().spilling()) {
            return ShardMap.even(new byte[0], owners);
        }
        if (stretches.isPresent()) {
            return stretches.orElseThrow().deal(owners);
        }
        if (crowding == Crowding.NEEDS_EQUAL_PARTS) {
            return ShardDealer.dealByRoom(parts.roster().ready(), parts.roster()::roomBytes);
        }
        boolean weighed = from.ranges().isEmpty() || !from.weights().isEmpty();
        StateSpace space = session.space().under(from.encoding());
        byte[] function = new RoundChoice(
                        space, session.environment().limits().mostMachinesInRounds(), crowding, from.busyNanos())
                .functionFor(
                        parts.roster().ready(),
                        from.weights().size(),
                        (double) from.pendingWork(),
                        from.shardFunction());
        if (function.length == 0 && owners > 1) {
            function = space.firstFunction(
                    from.encoding(), owners, session.environment().memory());
        }
        List<Sample> weights = Arrays.equals(function, from.shardFunction()) ? from.weights() : List.of();
        Optional<Division> division = weighed && owners > 1 ? space.divideByWeight(weights) : Optional.empty();
        return division.isPresent()
                ? new ShardMap(
                        function,
                        ShardDealer.dealAnew(division.orElseThrow(), owners).owners())
                : ShardMap.even(function, owners);
    }
}
