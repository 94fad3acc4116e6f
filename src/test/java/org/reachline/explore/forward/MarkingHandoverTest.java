package org.reachline.explore.forward;

import static org.assertj.core.api.Assertions.assertThat;
import static org.reachline.explore.forward.Owners.deliverAll;
import static org.reachline.explore.forward.Owners.takeTurn;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.explore.shard.ShardMap;
import org.reachline.explore.shard.ShardRepair;
import org.reachline.explore.shard.Shards;
import org.reachline.explore.shard.WorkLimits;
import org.reachline.explore.tables.ShardFunction;
import org.reachline.model.Formula;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Share;
import org.reachline.model.task.Task;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.states.graph.OutgrownException;
import org.reachline.states.markings.MarkingDiagram;
import org.reachline.states.markings.MarkingDiagram.Kind;
import org.reachline.states.markings.MarkingSet;
import org.reachline.testing.DenseModels;
import org.reachline.testing.Models;
import org.reachline.testing.PlainExplorer;

class MarkingHandoverTest {
    private static final Task LOOP = Task.of(Models.parse(Models.PALLET_LOOP));
    private static final Share EXPECTED =
            PlainExplorer.explore(LOOP, 1_000_000).shares().getFirst();
    private static final Encoded LOOP_SPACE =
            new Encoded(new ClockSetSpace(LOOP, new WorkLimits(1 << 11, 1 << 8)), new byte[0]);
    private static final int OWNERS = 3;

    @SuppressWarnings("ArrayRecordComponent") // It is never changed or compared.
    private record Encoded(ClockSetSpace sets, byte[] encoding) {}

    /** The owners that restore a checkpoint never see the steps that fired only before it. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void countsStayExactThroughMovesAndCheckpointsOfWholeAndDividedGroups(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<Shards> owners = newOwners(LOOP_SPACE, deal(random, 0.1));
        owners.getFirst().addEntries();
        deliverAll(owners);
        for (boolean going = true; going; ) {
            for (int turn = random.nextInt(1, 60); turn > 0; turn--) {
                going = takeTurn(owners);
            }
            ShardMap map = deal(random, seed % 2 == 0 ? 0 : 0.1);
            if (random.nextBoolean()) {
                move(owners, map);
            } else {
                owners = restored(LOOP_SPACE, owners, map, random);
            }
        }
        assertThat(shareOf(owners)).isEqualTo(EXPECTED);
    }

    @Test
    void groupsThatStayWholeAreNotCountedAgain() {
        SplittableRandom random = new SplittableRandom(1);
        List<Shards> owners = newOwners(LOOP_SPACE, deal(random, 0));
        owners.getFirst().addEntries();
        deliverAll(owners);
        while (takeTurn(owners)) {}
        assertThat(shareOf(owners)).isEqualTo(EXPECTED);
        List<Shards> whole = restored(LOOP_SPACE, owners, deal(random, 0), random);
        move(whole, deal(random, 0));
        List<Shards> divided = restored(LOOP_SPACE, whole, deal(random, 1), random);

        assertThat(whole).allMatch(owner -> owner.countSome().isPresent());
        assertThat(divided).noneMatch(owner -> owner.countSome().isPresent());
        assertThat(shareOf(whole)).isEqualTo(EXPECTED);
        assertThat(shareOf(divided)).isEqualTo(EXPECTED);
    }

    /** Markings change hands twice. If that is by another shard function, each owner keeps the numbers of its shards throughout. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRepairFiresAgainWhatOtherOwnersHaveVisitedSinceTheCheckpoint(boolean byAnotherFunction) {
        SplittableRandom random = new SplittableRandom(1);
        ShardMap map = deal(random, 0);
        List<Shards> owners = new ArrayList<>(newOwners(LOOP_SPACE, map));
        owners.getFirst().addEntries();
        deliverAll(owners);
        takeTurn(owners);
        List<byte[]> checkpoint = new ArrayList<>();
        for (Shards owner : owners) {
            ((ShardRepair) owner).noteCheckpoint();
            owner.snapshot().forEachRemaining(checkpoint::add);
        }
        move(
                owners,
                byAnotherFunction ? new ShardMap(ShardMap.functionForFreeOwners(), map.owners()) : deal(random, 0));
        while (takeTurn(owners)) {}
        move(owners, map);

        owners.set(0, newOwners(LOOP_SPACE, map).getFirst());
        move(owners, map);
        List<ShardRepair> repairs = owners.stream().map(ShardRepair.class::cast).toList();
        repairs.forEach(owner -> owner.beginRepair(map.shardsOf(0)));
        checkpoint.forEach(file -> repairs.getFirst().restoreLost(map.shardsOf(0), file));
        repairs.forEach(owner -> owner.refire(1, map.shardsOf(0), new BitSet()));
        for (Shards owner : owners) {
            while (owner.settle()) {}
        }
        deliverAll(owners);
        while (takeTurn(owners)) {}

        assertThat(shareOf(owners)).isEqualTo(EXPECTED);
    }

    /** A group that arrives with its sums is not gone through at the end, where these are found. */
    @Test
    void noStandstillOrMarkingAtRestIsHiddenBySumsThatMoved() {
        int atRest = 0;
        for (long seed = 0; seed < Integer.getInteger("reachline.seeds", 60); seed++) {
            Task task = DenseModels.sampleOfWholeLanguage(seed).task();
            Findings calm = search(task, new SplittableRandom(seed), false);
            assertThat(search(task, new SplittableRandom(seed), true))
                    .as("seed %d", seed)
                    .isEqualTo(calm);
            atRest += calm.listed.keySet().stream().anyMatch(list -> list.contains(Kind.AT_REST)) ? 1 : 0;
        }
        assertThat(atRest).isGreaterThanOrEqualTo(10);
    }

    /** @param listed by configuration and kind, the size of the diagrams */
    private record Findings(Set<Goal> goals, Map<List<Object>, BigInteger> listed, long edges) {}

    /** Starts again with wider counters whenever one overflows, as a coordinator does. */
    private static Findings search(Task task, SplittableRandom random, boolean disturbed) {
        ClockSetSpace space = new ClockSetSpace(task, new WorkLimits(1, 1 << 6));
        for (byte[] encoding = {}; ; ) {
            try {
                return search(new Encoded(space, encoding), random, disturbed);
            } catch (OutgrownException outgrown) {
                encoding = space.widen(encoding, outgrown.source());
            }
        }
    }

    private static Findings search(Encoded space, SplittableRandom random, boolean disturbed) {
        Task task = space.sets().task();
        Set<Goal> goals = new HashSet<>();
        Consumer<Shards> hear = owner -> owner.takeSightings().forEach(sighting -> goals.add(sighting.goal()));
        List<Shards> owners = newOwners(space, deal(random, 0));
        owners.getFirst().addEntries();
        deliverAll(owners);
        for (boolean going = true; going; ) {
            going = takeTurn(owners);
            owners.forEach(hear);
            if (disturbed && (!going || random.nextInt(4) == 0)) {
                owners = restored(space, owners, deal(random, 0.1), random);
                move(owners, deal(random, 0.1));
            }
        }
        owners.forEach(owner -> owner.listWhileCounting(Long.MAX_VALUE, 1 << 20));
        long edges = Owners.tally(owners).edges().longValueExact();
        owners.forEach(hear);
        Map<List<Object>, BigInteger> listed = new HashMap<>();
        for (Shards owner : owners) {
            for (MarkingDiagram diagram : owner.markingLists().orElseThrow()) {
                int places = task.model()
                        .configurations()
                        .get(diagram.configuration())
                        .places()
                        .size();
                listed.merge(
                        List.of(diagram.configuration(), diagram.kind()),
                        new MarkingSet(diagram, IntStream.range(0, places).toArray(), _ -> {})
                                .count(new Formula.And(List.of())),
                        BigInteger::add);
            }
        }
        return new Findings(goals, listed, edges);
    }

    /** Gives each group to one owner, or by some chance each of its shards to any. */
    private static ShardMap deal(SplittableRandom random, double chanceToDivide) {
        short[] owners = new short[ShardMap.SHARDS];
        for (int group = 0; group < ShardFunction.GROUPS; group++) {
            boolean divided = random.nextDouble() < chanceToDivide;
            int owner = random.nextInt(OWNERS);
            for (int bit = 0; bit < ShardFunction.SHARDS_PER_GROUP; bit++) {
                owners[group * ShardFunction.SHARDS_PER_GROUP + bit] =
                        (short) (divided ? random.nextInt(OWNERS) : owner);
            }
        }
        return new ShardMap(new byte[0], owners);
    }

    private static List<Shards> newOwners(Encoded space, ShardMap map) {
        List<Shards> owners = IntStream.range(0, OWNERS)
                .<Shards>mapToObj(self -> space.sets().newShards(space.encoding(), new MemoryPool(256 << 20), self))
                .toList();
        move(owners, map);
        return owners;
    }

    private static void move(List<Shards> owners, ShardMap map) {
        IntStream.range(0, OWNERS).forEach(self -> owners.get(self).assign(map, self));
        deliverAll(owners);
    }

    /** Any owner reads any file, in any order. */
    private static List<Shards> restored(Encoded space, List<Shards> saving, ShardMap map, SplittableRandom random) {
        List<byte[]> files = new ArrayList<>();
        saving.forEach(owner -> owner.snapshot().forEachRemaining(files::add));
        Collections.shuffle(files, random);
        List<Shards> owners = newOwners(space, map);
        files.forEach(file -> owners.get(random.nextInt(OWNERS)).absorb(file));
        deliverAll(owners);
        return owners;
    }

    private static Share shareOf(List<Shards> owners) {
        return Owners.tally(owners)
                .toShare(LOOP.model().configurations().getFirst().transitions().size());
    }
}
