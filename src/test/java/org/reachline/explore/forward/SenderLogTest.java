package org.reachline.explore.forward;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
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
    private final SenderLog log = new SenderLog(new MemoryAccount(pool));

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

        assertThat(Owners.tally(group.owners)
                        .toShare(LOOP.model()
                                .configurations()
                                .getFirst()
                                .transitions()
                                .size()))
                .isEqualTo(EXPECTED);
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
            int victim = random.nextInt(OWNERS);
            BitSet lost = map().shardsOf(victim);
            List<byte[]> files = checkpoints.get(random.nextInt(Math.min(2, checkpoints.size())));
            checkpoints.clear();
            checkpoints.add(files);
            owners.set(victim, newOwner()).close();
            noted.get(victim).clear();
            if (random.nextBoolean()) {
                groupsOf(victim).forEach(group -> give(group, random.nextInt(OWNERS)));
            }
            assign();
            IntStream.range(0, OWNERS).forEach(owner -> repair(owner).beginRepair(lost));
            files.forEach(file -> repair(random.nextInt(OWNERS)).restoreLost(file));
            deliver();
            note(victim, files);
            for (int owner = 0; owner < OWNERS; owner++) {
                repair(owner).refire(1 + noted.get(owner).indexOf(files));
            }
            while (!owners.stream().filter(Shards::settle).toList().isEmpty()) {
                deliver();
            }
            deliver();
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
}
