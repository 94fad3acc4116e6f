package org.reachline.explore.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.reachline.explore.message.SearchParty;
import org.reachline.explore.shard.Division;
import org.reachline.explore.shard.ShardMap;
import org.reachline.platform.transport.Peer;
import org.reachline.testing.MemoryNetwork;

class ShardDealerTest {
    private static final int GROUP = 32;
    private static final double[] SPEEDS = {0.4, 0.2, 0.2, 0.2};

    @Test
    void onlyABusyGroupIsDividedAndAFastOwnerGetsMore() {
        Division division = withHalfOfTheWorkInTheFirstGroup();

        short[] owners = ShardDealer.deal(division, SPEEDS, unowned());

        assertThat(ShardDealer.makespan(division.shares(), SPEEDS, owners)).isLessThan(1.3);
        assertThat(ownersOfGroup(owners, 0)).isGreaterThan(1);
        assertThat(IntStream.range(1, ShardMap.SHARDS / GROUP)).allMatch(group -> ownersOfGroup(owners, group) == 1);
    }

    @Test
    void evenShardsStayWhereTheyAre() {
        double[] shares = new double[ShardMap.SHARDS];
        Arrays.fill(shares, 1.0 / ShardMap.SHARDS);
        Division division = new Division(new byte[0], shares, GROUP);
        short[] present = ShardDealer.deal(division, SPEEDS, unowned());

        assertThat(ShardDealer.deal(division, SPEEDS, present)).isEqualTo(present);
    }

    @Test
    void everyNodeGetsAnEqualPartOfEachGroupAndANewcomerMovesOnlyItsOwn() {
        List<SearchParty> owners = Streams.mapWithIndex(
                        Stream.of("a", "a", "a", "b", "c", "d"),
                        (node, number) -> new SearchParty((int) number, MemoryNetwork.peer(node)))
                .toList();
        short[] before = ShardDealer.dealEqually(owners.subList(0, 5)).owners();

        short[] after = ShardDealer.dealEqually(owners, GROUP, before);

        for (int first = 0; first < ShardMap.SHARDS; first += GROUP) {
            assertThat(IntStream.range(first, first + GROUP)
                            .mapToObj(shard -> owners.get(after[shard]).node())
                            .collect(Collectors.groupingBy(Peer::name, Collectors.counting()))
                            .values())
                    .containsOnly(GROUP / 4L);
        }
        assertThat(IntStream.range(0, ShardMap.SHARDS).filter(shard -> before[shard] != after[shard]))
                .hasSize(ShardMap.SHARDS / 4);
    }

    private static Division withHalfOfTheWorkInTheFirstGroup() {
        double[] shares = new double[ShardMap.SHARDS];
        Arrays.fill(shares, 0, ShardMap.SHARDS - GROUP, 0.5 / (ShardMap.SHARDS - 2 * GROUP));
        Arrays.fill(shares, 0, GROUP, 0.5 / GROUP);
        return new Division(new byte[0], shares, GROUP);
    }

    private static short[] unowned() {
        short[] owners = new short[ShardMap.SHARDS];
        Arrays.fill(owners, ShardDealer.NOBODY);
        return owners;
    }

    private static long ownersOfGroup(short[] owners, int group) {
        return IntStream.range(0, GROUP)
                .map(shard -> owners[group * GROUP + shard])
                .distinct()
                .count();
    }
}
