package org.reachline.explore.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.reachline.shard.Division;
import org.reachline.shard.ShardMap;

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
