package org.reachline.explore.forward;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.explore.shard.SenderLog;
import org.reachline.explore.shard.ShardMap;
import org.reachline.explore.shard.ShardRepair;
import org.reachline.explore.shard.Shards;
import org.reachline.explore.shard.WorkLimits;
import org.reachline.explore.tables.ShardFunction;
import org.reachline.model.task.Share;
import org.reachline.model.task.Task;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.testing.Models;
import org.reachline.testing.PlainExplorer;

class SenderLogTest {
    private static final Task LOOP = Task.of(Models.parse(Models.PALLET_LOOP));
    private static final Share EXPECTED =
            PlainExplorer.explore(LOOP, 1_000_000).shares().getFirst();
    private static final ClockSetSpace SPACE = new ClockSetSpace(LOOP, new WorkLimits(1 << 11, 1 << 8));
    private static final int OWNERS = 4;
    private static final ShardMap EVEN = ShardMap.even(new byte[0], OWNERS);

    private final MemoryPool pool = new MemoryPool(1 << 20);
    private final SenderLog log = logOn(new MemoryAccount(pool));

    @Test
    void itGivesWhatWasSentToSomeShardsSinceACheckpoint() {
        byte[][] batches = {{1}, {2}, {3}, {4}};
        log.assign(EVEN, false, true);
        log.add(1, batches[0]);
        log.noteCheckpoint();
        log.add(1, batches[1]);
        log.noteCheckpoint();
        log.add(1, batches[2]);
        log.add(2, batches[3]);

        assertThat(log.since(1, EVEN.shardsOf(1)).orElseThrow()).containsExactly(batches[2]);
        assertThat(log.since(2, EVEN.shardsOf(1)).orElseThrow()).containsExactlyInAnyOrder(batches[1], batches[2]);
        assertThat(log.since(3, EVEN.shardsOf(1))).isEmpty();
    }

    @Test
    void itDoesNotVouchForACheckpointAfterWhichAMoveGaveItShards() {
        log.noteCheckpoint();
        log.assign(EVEN, false, true);
        log.noteCheckpoint();

        assertThat(log.since(1, EVEN.shardsOf(1))).isPresent();
        assertThat(log.since(2, EVEN.shardsOf(1))).isEmpty();
    }

    @Test
    void aReturnToACheckpointThatItHasForgottenLeavesItVouchingForNone() {
        for (int checkpoint = 0; checkpoint < 3; checkpoint++) {
            log.noteCheckpoint();
        }

        log.returnTo(3);

        assertThat(log.since(1, EVEN.shardsOf(1))).isEmpty();
    }

    @Test
    void itKnowsABatchByTheShardsThatItsReceiverThenHad() {
        byte[][] batches = {{1}, {2}};
        short[] shifted = EVEN.owners().clone();
        EVEN.shardsOf(2).stream().forEach(shard -> shifted[shard] = 1);
        log.assign(EVEN, false, true);
        log.noteCheckpoint();
        log.add(1, batches[0]);
        log.assign(new ShardMap(new byte[0], shifted), false, false);
        log.add(1, batches[1]);

        assertThat(log.since(1, EVEN.shardsOf(2)).orElseThrow()).containsExactly(batches[1]);
    }

    @Test
    void itForgetsTheOldestPeriodFirstWhenMemoryGetsShort() {
        log.assign(EVEN, false, true);
        for (int period = 0; period < 2; period++) {
            log.noteCheckpoint();
            log.add(1, new byte[80_000]);
        }
        assertThat(log.since(2, EVEN.shardsOf(1))).isEmpty();
        assertThat(log.since(1, EVEN.shardsOf(1))).isPresent();

        log.add(1, new byte[80_000]);
        assertThat(log.since(1, EVEN.shardsOf(1))).isEmpty();
        assertThat(pool.usedBytes()).isZero();
    }

    @Test
    void theLogsOfAllOwnersOnANodeTogetherLeaveMostOfItsFreeMemory() {
        List<SenderLog> logs = new ArrayList<>();
        for (int owner = 0; owner < 32; owner++) {
            MemoryAccount tables = new MemoryAccount(pool);
            tables.take(1 << 14);
            logs.add(logOn(tables));
            logs.getLast().noteCheckpoint();
        }
        long tableBytes = pool.usedBytes();
        long mostBytes = 0;
        for (int batch = 0; batch < 1_000; batch++) {
            logs.forEach(one -> one.add(0, new byte[100]));
            mostBytes = Math.max(mostBytes, pool.usedBytes() - tableBytes);
        }

        assertThat(mostBytes).isBetween(tableBytes / 16, tableBytes / 8);
    }

    static LongStream seeds() {
        return LongStream.range(0, Integer.getInteger("reachline.seeds", 16));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void countsStayExactThroughCheckpointsMovesAndRepairsInAnyOrder(long seed) {
        Group group = new Group(new SplittableRandom(seed));
        group.save();
        while (group.searchSome()) {
            switch (group.random.nextInt(5)) {
                case 0 -> group.save();
                case 1 -> group.moveSome();
                default -> group.loseOne();
            }
        }

        assertThat(group.share()).isEqualTo(EXPECTED);
    }

    /** To fire all steps again can take longer than the time to the next fault, and the search would then never end. */
    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2})
    void theLogsOutlastFaultsThatCutCheckpointsAndRepairsShort(long seed) {
        Group group = new Group(new SplittableRandom(seed));
        group.save();
        for (int fault = 0; fault < 4 && group.searchSome(); fault++) {
            group.save();
            group.searchSome();
            group.loseOne(group.random.nextInt(OWNERS), 1, true);

            assertThat(group.owners).allMatch(owner -> ((ClockSetShards) owner).router.log.isWhole());
        }
        while (group.searchSome()) {}

        assertThat(group.share()).isEqualTo(EXPECTED);
    }

    /** Each owner's tables keep changing between checkpoints that are never committed, and it has no log. */
    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2})
    void whatChangedBeforeACheckpointThatWasCutShortIsStillFiredAgain(long seed) {
        Group group = new Group(new SplittableRandom(seed));
        group.save();
        for (int fault = 0; fault < 4 && group.searchSome(); fault++) {
            group.save();
            group.owners.forEach(owner -> ((ClockSetShards) owner).router.log.keepLatest(0));
            group.loseOne(group.random.nextInt(OWNERS), 1, false);
        }
        while (group.searchSome()) {}

        assertThat(group.share()).isEqualTo(EXPECTED);
    }

    /** Some owners, which are driven as a coordinator and its workers would. */
    private static final class Group {
        final SplittableRandom random;
        final List<Shards> owners = new ArrayList<>();
        private final short[] deal = new short[ShardMap.SHARDS];

        /** The files of the checkpoints that all tables contain, the latest first. */
        private final List<List<byte[]>> checkpoints = new ArrayList<>();

        /** By owner: the checkpoints that it has noted, the latest first. */
        private final List<List<List<byte[]>>> noted = new ArrayList<>();

        Group(SplittableRandom random) {
            this.random = random;
            for (int owner = 0; owner < OWNERS; owner++) {
                owners.add(newOwner());
                noted.add(new ArrayList<>());
            }
            IntStream.range(0, ShardFunction.GROUPS).forEach(group -> give(group, random.nextInt(OWNERS)));
            assign();
            owners.getFirst().addEntries();
            deliver();
        }

        boolean searchSome() {
            boolean any = true;
            for (int turn = random.nextInt(1, 40); turn > 0 && any; turn--) {
                any = !owners.stream().filter(Shards::expand).toList().isEmpty();
                deliver();
            }
            return any;
        }

        void save() {
            List<byte[]> files = new ArrayList<>();
            checkpoints.addFirst(files);
            for (int owner = 0; owner < OWNERS; owner++) {
                note(owner, files);
                owners.get(owner).snapshot().forEachRemaining(files::add);
            }
        }

        /** One owner only loses shards, one only gains some, and the others keep theirs. */
        void moveSome() {
            int giver = random.nextInt(OWNERS);
            int taker = (giver + random.nextInt(1, OWNERS)) % OWNERS;
            groupsOf(giver).filter(_ -> random.nextBoolean()).forEach(group -> give(group, taker));
            assign();
        }

        /** The lost shards go to a new owner, or also to the others. They come from one of the last two checkpoints. */
        void loseOne() {
            loseOne(random.nextInt(OWNERS), random.nextInt(Math.min(2, checkpoints.size())), false);
        }

        /** The last {@code uncommitted} checkpoints are given up. A repair that is {@code cutShort} first gives the others some of the lost shards. */
        void loseOne(int victim, int uncommitted, boolean cutShort) {
            BitSet lost = map().shardsOf(victim);
            checkpoints.subList(0, uncommitted).clear();
            List<byte[]> files = checkpoints.getFirst();
            owners.set(victim, newOwner()).close();
            noted.get(victim).clear();
            if (cutShort) {
                beginRepairInVain(victim, files);
            }
            if (random.nextBoolean()) {
                groupsOf(victim).forEach(group -> give(group, random.nextInt(OWNERS)));
            }
            Shards newcomer = owners.get(victim);
            renumber();
            assign();
            IntStream.range(0, OWNERS).forEach(owner -> repair(owner).beginRepair(lost));
            files.forEach(file -> repair(random.nextInt(OWNERS)).restoreLost(lost, file));
            deliver();
            note(owners.indexOf(newcomer), files);
            for (int owner = 0; owner < OWNERS; owner++) {
                int index = noted.get(owner).indexOf(files);
                repair(owner).refire(index < 0 ? ShardRepair.NO_CHECKPOINT : index + 1, lost, new BitSet());
                noted.set(owner, new ArrayList<>(index < 0 ? List.of() : List.of(files)));
            }
            while (!owners.stream().filter(Shards::settle).toList().isEmpty()) {
                // The rest of a log refers to sets that a collection must keep.
                ((ClockSetShards) owners.get(random.nextInt(OWNERS))).collectIfOver(Double.NEGATIVE_INFINITY);
                deliver();
            }
            deliver();
        }

        /** The owners load the lost shards, and then drop them as at a further fault. */
        private void beginRepairInVain(int victim, List<byte[]> files) {
            ShardMap before = map();
            short[] shared = deal.clone();
            before.shardsOf(victim).stream()
                    .forEach(shard -> shared[shard] = (short) (ShardFunction.groupOf(shard) % OWNERS));
            for (int owner = 0; owner < OWNERS; owner++) {
                owners.get(owner).assign(new ShardMap(new byte[0], shared), owner);
                repair(owner).beginRepair(before.shardsOf(victim));
            }
            files.forEach(file -> repair(victim).restoreLost(before.shardsOf(victim), file));
            deliver();
            owners.set(victim, newOwner()).close();
            for (int owner = 0; owner < OWNERS; owner++) {
                repair(owner).resume();
                owners.get(owner).assign(before, owner);
                while (owners.get(owner).hasOutgoing()) {
                    owners.get(owner).drain((_, _) -> {});
                }
            }
        }

        Share share() {
            return Owners.tally(owners)
                    .toShare(LOOP.model()
                            .configurations()
                            .getFirst()
                            .transitions()
                            .size());
        }

        /** Each owner takes the index by which another's logged batches name their sender. */
        private void renumber() {
            Collections.rotate(owners, 1);
            Collections.rotate(noted, 1);
            for (int shard = 0; shard < deal.length; shard++) {
                deal[shard] = (short) ((deal[shard] + 1) % OWNERS);
            }
        }

        private void note(int owner, List<byte[]> files) {
            repair(owner).noteCheckpoint();
            noted.get(owner).addFirst(files);
        }

        private IntStream groupsOf(int owner) {
            return IntStream.range(0, ShardFunction.GROUPS)
                    .filter(group -> deal[group * ShardFunction.SHARDS_PER_GROUP] == owner);
        }

        private void give(int group, int owner) {
            int first = group * ShardFunction.SHARDS_PER_GROUP;
            Arrays.fill(deal, first, first + ShardFunction.SHARDS_PER_GROUP, (short) owner);
        }

        private void assign() {
            IntStream.range(0, OWNERS).forEach(self -> owners.get(self).assign(map(), self));
            deliver();
        }

        private ShardMap map() {
            return new ShardMap(new byte[0], deal.clone());
        }

        private ShardRepair repair(int owner) {
            return (ShardRepair) owners.get(owner);
        }

        private void deliver() {
            Owners.deliverAll(owners, true);
        }

        private Shards newOwner() {
            return SPACE.newShards(new byte[0], new MemoryPool(256 << 20), random.nextLong());
        }
    }

    private static SenderLog logOn(MemoryAccount memory) {
        return new SenderLog(memory, memory::shareOfRoomBytes);
    }
}
