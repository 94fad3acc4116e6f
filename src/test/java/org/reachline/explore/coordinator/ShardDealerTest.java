package org.reachline.explore.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.explore.message.Note;
import org.reachline.explore.message.SearchParty;
import org.reachline.explore.shard.Division;
import org.reachline.explore.shard.Sample;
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

    @ParameterizedTest
    @ValueSource(ints = {200, 300, 400, 500, 1_000})
    void ownersThatAreNearlyAsManyAsTheGroupsGetEvenParts(int count) {
        Division division = even();
        double[] speeds = new double[count];
        Arrays.fill(speeds, 1.0 / count);

        assertThat(ShardDealer.makespan(
                        division.shares(),
                        speeds,
                        ShardDealer.dealAnew(division, count).owners()))
                .isLessThanOrEqualTo(1.25);
    }

    @Test
    void afterOneSurveyAnOwnerAtHalfSpeedCostsLittleMoreThanItsShare() {
        Division division = even();
        List<SearchParty> owners = IntStream.range(0, 8)
                .mapToObj(number -> new SearchParty(number, MemoryNetwork.peer("n" + number)))
                .toList();
        List<Note.Surveyed> surveys = IntStream.range(0, 8)
                .mapToObj(number -> new Note.Surveyed(
                        number, new Sample(1_000_000, new byte[0]), number == 3 ? 2_000_000 : 1_000_000))
                .toList();
        double[] trueSpeeds = IntStream.range(0, 8)
                .mapToDouble(number -> (number == 3 ? 0.5 : 1) / 7.5)
                .toArray();
        short[] before = ShardDealer.dealAnew(division, 8).owners();

        short[] after = ShardDealer.deal(division, OwnerSpeeds.of(owners, surveys, 0), before);

        assertThat(ShardDealer.makespan(division.shares(), trueSpeeds, after)).isLessThan(1.1);
        assertThat(IntStream.range(0, ShardMap.SHARDS))
                .allMatch(shard -> before[shard] == 3 || before[shard] == after[shard]);
    }

    @Test
    void evenShardsStayWhereTheyAre() {
        Division division = even();
        short[] present = ShardDealer.deal(division, SPEEDS, unowned());

        assertThat(ShardDealer.deal(division, SPEEDS, present)).isEqualTo(present);
    }

    @Test
    void everyNodeGetsAnEqualPartOfEachGroupAndANewcomerMovesOnlyItsOwn() {
        List<SearchParty> owners = Streams.mapWithIndex(
                        Stream.of("a", "a", "a", "b", "c", "d"),
                        (node, number) -> new SearchParty((int) number, MemoryNetwork.peer(node)))
                .toList();
        short[] before = ShardDealer.dealByRoom(owners.subList(0, 5), _ -> 1).owners();

        short[] after = ShardDealer.dealByRoom(owners, _ -> 1, GROUP, before);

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

    private static Division even() {
        double[] shares = new double[ShardMap.SHARDS];
        Arrays.fill(shares, 1.0 / ShardMap.SHARDS);
        return new Division(new byte[0], shares, GROUP);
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
