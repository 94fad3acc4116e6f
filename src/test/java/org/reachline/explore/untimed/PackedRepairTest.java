package org.reachline.explore.untimed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.reachline.explore.forward.Owners.deliverAll;
import static org.reachline.explore.forward.Owners.takeTurn;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.explore.forward.Owners;
import org.reachline.explore.shard.MemoryShards;
import org.reachline.explore.shard.ShardMap;
import org.reachline.explore.shard.ShardRepair;
import org.reachline.explore.shard.Shards;
import org.reachline.explore.shard.WorkLimits;
import org.reachline.model.task.Share;
import org.reachline.model.task.Task;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.Store;
import org.reachline.states.encoding.PackedGraphs;
import org.reachline.states.graph.Tally;
import org.reachline.testing.Models;
import org.reachline.testing.PlainExplorer;

class PackedRepairTest {
    private static final int OWNERS = 3;

    /** The bytes by which the tables may grow in a few turns. */
    private static final int ROOM_FOR_TABLES = 12 << 10;

    private static final Task COUNTERS = Task.of(Models.markedCounters());
    private static final Share EXPECTED =
            PlainExplorer.explore(COUNTERS).shares().getFirst();

    private final PackedGraphs graphs = new PackedGraphs(COUNTERS, Store.NONE);
    private final byte[] encoding = graphs.chooseEncoding();
    private final PackedSpace space = new PackedSpace(COUNTERS, graphs, new WorkLimits(4, 1 << 8));

    /** A lost state is often found again from its own successor. If it then used its hint, each would leave a step to the other. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noStepIsLeftOutWheneverAnOwnerIsLost(boolean withHistories) {
        assertThat(graphs.open(encoding).hintBits()).isPositive();
        for (long seed = 0; seed < 400; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            Group group = new Group(drawMap(random, new byte[0]), withHistories);
            group.takeTurns(random.nextInt(1, 12));
            group.lose(0, group.map);

            assertThat(group.finish()).as("seed %d", seed).isEqualTo(EXPECTED);
        }
    }

    /** A move leaves owners with states that others have counted, and whose successors others have sent. */
    @Test
    void everyCountIsExactAfterMovesAndLossesInAnyOrder() {
        for (long seed = 0; seed < 600; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            Group group = new Group(drawMap(random, new byte[0]), true);
            for (int event = 0; event < 6; event++) {
                group.takeTurns(random.nextInt(0, 5));
                int owner = random.nextInt(OWNERS);
                switch (random.nextInt(5)) {
                    case 0 -> group.move(drawMap(random, LowBitsHash.function(random.nextInt(3, 9))));
                    case 1 ->
                        group.move(group.dealing(owner, () -> random.nextBoolean() ? owner : (owner + 1) % OWNERS));
                    default -> group.lose(owner, group.dealing(owner, () -> random.nextInt(OWNERS)));
                }
            }

            assertThat(group.finish()).as("seed %d", seed).isEqualTo(EXPECTED);
        }
    }

    /** Each owner keeps its numbers of shards, though most of its states leave. */
    @Test
    void aNewShardFunctionEndsEveryHistory() {
        for (long seed = 0; seed < 20; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            Group group = new Group(drawMap(random, new byte[0]), true);
            group.takeTurns(random.nextInt(2, 12));
            group.move(new ShardMap(LowBitsHash.function(random.nextInt(3, 9)), group.map.owners()));
            group.takeTurns(random.nextInt(0, 3));
            group.lose(random.nextInt(OWNERS), group.map);

            assertThat(group.finish()).as("seed %d", seed).isEqualTo(EXPECTED);
        }
    }

    /** Other work fills the memory for a while, so that a history is given up, or cannot begin after a move. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aHistoryWithoutRoomIsNotReliedOn(boolean afterMove) {
        for (long seed = 0; seed < 20; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            Group group = new Group(drawMap(random, new byte[0]), true);
            group.takeTurns(random.nextInt(4, 12));
            if (afterMove) {
                group.move(drawMap(random, new byte[0]));
            }
            group.takeTurnsWithoutRoom(3);
            group.takeTurns(random.nextInt(0, 3));
            group.lose(random.nextInt(OWNERS), group.map);

            assertThat(group.finish()).as("seed %d", seed).isEqualTo(EXPECTED);
        }
    }

    /** A step that only an earlier repair has taken may be the only one of some transition. */
    @Test
    void aLaterRepairForgetsCountsButNoTransitionThatHasFired() {
        Expansion counts = new Expansion(graphs.open(encoding));
        counts.inherit(List.of(Tally.of(3, 4, new long[] {1}, false)));
        counts.inheritFired(List.of(Tally.of(5, 6, new long[] {2}, false)));

        counts.countSince(counts.ownTallies());

        assertThat(counts.tallies().getFirst().fired()).containsExactly(3);
        assertThat(counts.tallies().getFirst().edges()).isZero();
        assertThat(counts.tallies().getFirst().weight()).isZero();
    }

    @Test
    void anOwnerWithTooManyStatesToCopyGetsNoBase() {
        try (PackedHistory history = new PackedHistory(new MemoryPool(1L << 40), () -> 0)) {
            assertThat(history.hasRoomForBase(0)).isTrue();
            assertThat(history.hasRoomForBase(1L << 30)).isFalse();
        }
    }

    /** The survivors keep all that they have found since. Some of that was found from lost states, which the checkpoint lacks. */
    @Test
    void everyCountIsExactIfLostShardsComeFromACheckpoint() {
        int restored = 0;
        for (long seed = 0; seed < 1_000; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            Group group = new Group(drawMap(random, LowBitsHash.function(random.nextInt(3, 10))), true);
            for (int event = 0; event < 8; event++) {
                group.takeTurns(random.nextInt(0, 5));
                int owner = random.nextInt(OWNERS);
                ShardMap next = group.dealing(owner, () -> random.nextInt(OWNERS));
                switch (random.nextInt(8)) {
                    case 0 -> group.move(next);
                    case 1 -> group.lose(owner, next);
                    case 2, 3, 4 -> group.save();
                    default -> restored += group.loseAndRestore(owner, next) ? 1 : 0;
                }
            }

            assertThat(group.finish()).as("seed %d", seed).isEqualTo(EXPECTED);
        }
        assertThat(restored).isGreaterThan(1_000);
    }

    @Test
    void survivorsWithAHistorySendOnlyWhatTheyHaveSentBefore() {
        ShardMap map = ShardMap.even(new byte[0], OWNERS);
        Group with = new Group(map, true);
        Group without = new Group(map, false);
        with.takeTurns(1_000);
        without.takeTurns(1_000);

        assertThat(with.lose(0, map)).isPositive().isLessThan(without.lose(0, map) * 2 / 3);
        assertThat(with.finish()).isEqualTo(without.finish());
    }

    private static ShardMap drawMap(SplittableRandom random, byte[] function) {
        short[] owners = new short[ShardMap.SHARDS];
        for (int shard = 0; shard < owners.length; shard++) {
            owners[shard] = (short) Math.max(0, random.nextInt(-2, OWNERS));
        }
        return new ShardMap(function, owners);
    }

    private final class Group {
        private final List<Shards> owners = new ArrayList<>();
        private final MemoryPool memory = new MemoryPool(64 << 20);
        private final boolean withHistories;
        private ShardMap map;

        /** The batches of the last checkpoint, as long as the owners contain it. */
        private List<byte[]> checkpoint = List.of();

        Group(ShardMap map, boolean withHistories) {
            this.map = map;
            this.withHistories = withHistories;
            for (int self = 0; self < OWNERS; self++) {
                owners.add(newOwner(self));
            }
            move(map);
            owners.getFirst().addEntries();
            deliverAll(owners);
        }

        void takeTurns(int turns) {
            for (int turn = 0; turn < turns; turn++) {
                takeTurn(owners);
            }
        }

        void takeTurnsWithoutRoom(int turns) {
            long otherBytes = memory.limitBytes() - memory.usedBytes() - ROOM_FOR_TABLES;
            memory.reserve(otherBytes);
            takeTurns(turns);
            memory.release(otherBytes);
        }

        /** Returns the map in which one owner's shards are dealt anew. */
        ShardMap dealing(int owner, IntSupplier takers) {
            short[] dealt = map.owners().clone();
            map.shardsOf(owner).stream().forEach(shard -> dealt[shard] = (short) takers.getAsInt());
            return new ShardMap(map.function(), dealt);
        }

        void move(ShardMap next) {
            map = next;
            for (int self = 0; self < OWNERS; self++) {
                owners.get(self).assign(next, self);
            }
            deliverAll(owners);
        }

        void save() {
            checkpoint = new ArrayList<>();
            for (Shards owner : owners) {
                ((MemoryShards) owner).noteCheckpoint();
                owner.inPlaceOfLog().forEachRemaining(checkpoint::add);
                owner.snapshot().forEachRemaining(checkpoint::add);
            }
        }

        /** Returns whether the checkpoint could be used. */
        boolean loseAndRestore(int victim, ShardMap next) {
            if (checkpoint.isEmpty() || !all().allMatch(owner -> owner.canRefire(1))) {
                lose(victim, next);
                return false;
            }
            BitSet lost = replace(victim, next);
            MemoryShards newcomer = (MemoryShards) owners.get(victim);
            all().filter(owner -> !owner.equals(newcomer)).forEach(owner -> owner.beginRestoring(1));
            checkpoint.forEach(batch -> newcomer.restoreLost(lost, batch));
            deliverAll(owners);
            newcomer.noteCheckpoint();
            all().forEach(owner -> owner.refire(1, lost, new BitSet()));
            endRepair();
            return true;
        }

        /** Returns the bytes that the survivors send before anything reaches them. */
        long lose(int victim, ShardMap next) {
            BitSet lost = replace(victim, next);
            checkpoint = List.of();
            all().forEach(owner -> owner.refire(ShardRepair.NO_CHECKPOINT, new BitSet(), lost));
            List<Map.Entry<Integer, byte[]>> sent = new ArrayList<>();
            for (Shards owner : owners) {
                while (owner.settle()) {}
                owner.drain((receiver, batch) -> sent.add(Map.entry(receiver, batch)));
            }
            sent.forEach(batch -> owners.get(batch.getKey()).absorb(batch.getValue()));
            endRepair();
            return sent.stream().mapToLong(batch -> batch.getValue().length).sum();
        }

        /** An empty owner takes the lost one's place. Returns the lost shards. */
        private BitSet replace(int victim, ShardMap next) {
            BitSet lost = map.shardsOf(victim);
            owners.set(victim, newOwner(victim)).close();
            all().forEach(MemoryShards::resume);
            move(next);
            all().forEach(owner -> owner.beginRepair(lost));
            return lost;
        }

        private void endRepair() {
            settle();
            owners.getFirst().addEntries();
            settle();
            assertThat(all().mapToLong(MemoryShards::uncountedStates).sum()).isZero();
        }

        private Stream<MemoryShards> all() {
            return owners.stream().map(MemoryShards.class::cast);
        }

        Share finish() {
            while (takeTurn(owners)) {}
            Share share = Owners.tally(owners)
                    .toShare(COUNTERS.model()
                            .configurations()
                            .getFirst()
                            .transitions()
                            .size());
            owners.forEach(Shards::close);
            assertThat(memory.usedBytes()).isZero();
            return share;
        }

        private Shards newOwner(int self) {
            MemoryShards owner = space.newShards(encoding, memory, self);
            if (withHistories) {
                owner.expectRepairs();
            }
            return owner;
        }

        private void settle() {
            do {
                owners.forEach(Shards::settle);
                deliverAll(owners);
            } while (!owners.stream().allMatch(Shards::settled));
        }
    }
}
