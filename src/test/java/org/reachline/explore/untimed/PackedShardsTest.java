package org.reachline.explore.untimed;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.explore.shard.Sample;
import org.reachline.explore.shard.ShardMap;
import org.reachline.explore.shard.Shards;
import org.reachline.model.task.Task;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.states.graph.Tally;
import org.reachline.testing.Models;

class PackedShardsTest {
    private static final int SEATS = 4;
    private static final int RING_STATES = 10;
    private static final int RING_EDGES = 18;

    private final MemoryPool memory = new MemoryPool(1 << 28);
    private final List<Shards> owners = new ArrayList<>();
    private final List<Shards> seats = new ArrayList<>();
    private final List<List<byte[]>> logs = new ArrayList<>();
    private final Random random = new Random(1);
    private long nextSeed;

    /** Each ring has three tokens on three places. A switch leads from the one marking with all of them in front. */
    private static PackedSpace rings(int count) {
        StringBuilder instances = new StringBuilder();
        IntStream.range(0, count).forEach(index -> instances.append(" instance r" + index + " : Ring"));
        return new PackedSpace(Task.of(Models.parse("""
                module Ring { place a = 3, b, c  transition ab : a -> b  transition bc : b -> c  transition ca : c -> a }
                configuration First { %1$s }
                configuration Second { %1$s }
                initial First
                switch over : First -> Second when r0.a == 3
                """.formatted(instances))));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void movesAndRestoresKeepEveryStateAndEdge(int seed) {
        random.setSeed(seed);
        PackedSpace space = rings(5);
        byte[] encoding = space.chooseEncoding();
        open(space, encoding);
        owners.getFirst().addEntries();
        settle();
        while (owners.stream().anyMatch(owner -> owner.pendingMarkings() > 0)) {
            owners.get(random.nextInt(owners.size())).expand();
            settle();
            long[] before = states();
            if (random.nextInt(3) == 0) {
                deal();
            } else if (random.nextInt(3) == 0) {
                List<byte[]> checkpoint = checkpoint();
                open(space, encoding);
                checkpoint.forEach(
                        batch -> owners.get(random.nextInt(owners.size())).absorb(batch));
            }
            settle();
            assertThat(states()).isEqualTo(before);
        }
        long all = (long) Math.pow(RING_STATES, 5);
        long steps = 5 * RING_EDGES * all / RING_STATES;
        assertThat(states()).containsExactly(all, all);
        assertThat(List.of(tally(0).states(), tally(0).edges(), tally(1).states(), tally(1).edges()))
                .map(BigInteger::longValueExact)
                .containsExactly(all, steps + all / RING_STATES, all, steps);
        seats.forEach(Shards::close);
        assertThat(memory.usedBytes()).isZero();
    }

    @Test
    void aSnapshotHoldsNoStateThatWasExpanded() {
        PackedSpace space = rings(5);
        try (Shards shards = alone(space)) {
            while (shards.expand()) {
                shards.takeLogged(false);
            }
            assertThat(shards.snapshot()).toIterable().singleElement().matches(batch -> batch.length < 200);
        }
    }

    @Test
    void theChosenBitsKeepMostSuccessorsWithTheirOwner() {
        PackedSpace space = rings(12);
        Sample sample;
        try (Shards shards = alone(space)) {
            while (shards.pendingMarkings() < 200_000) {
                shards.expand();
            }
            sample = shards.takeSample(5_000);
        }
        byte[] chosen = space.divide(List.of(sample), 2, new byte[0]).function();
        assertThat(space.divide(List.of(sample), 3, chosen).function()).isEqualTo(chosen);
        assertThat(bytesSent(space, chosen)).isLessThan(bytesSent(space, new byte[0]) * 3 / 4);
    }

    @Test
    void aLargeSearchBeginsWithSuchBitsAndASmallOneWithAll() {
        PackedSpace large = rings(12);
        PackedSpace small = rings(3);
        byte[] first = large.firstFunction(large.chooseEncoding(), 2, memory);

        assertThat(small.firstFunction(small.chooseEncoding(), 2, memory)).isEmpty();
        assertThat(memory.usedBytes()).isZero();
        assertThat(bytesSent(large, first)).isLessThan(bytesSent(large, new byte[0]) * 3 / 4);
    }

    private long bytesSent(PackedSpace space, byte[] function) {
        open(space, space.chooseEncoding());
        owners.clear();
        owners.addAll(seats.subList(0, 2));
        assign(ShardMap.even(function, 2));
        owners.getFirst().addEntries();
        long bytes = 0;
        while (LongStream.of(states()).sum() < 500_000) {
            owners.forEach(Shards::expand);
            bytes += settle();
        }
        seats.forEach(Shards::close);
        return bytes;
    }

    private Shards alone(PackedSpace space) {
        Shards shards = space.newShards(space.chooseEncoding(), memory, 0);
        shards.assign(ShardMap.even(new byte[0], 1), 0);
        shards.addEntries();
        return shards;
    }

    private void open(PackedSpace space, byte[] encoding) {
        seats.forEach(Shards::close);
        seats.clear();
        logs.clear();
        for (int seat = 0; seat < SEATS; seat++) {
            seats.add(space.newShards(encoding, memory, nextSeed++));
            logs.add(new ArrayList<>());
        }
        deal();
    }

    private void deal() {
        owners.clear();
        owners.addAll(seats);
        Collections.shuffle(owners, random);
        owners.subList(1 + random.nextInt(SEATS), SEATS).clear();
        byte[] function = random.nextBoolean() ? new byte[0] : LowBitsHash.function(4 + 8 * random.nextInt(2));
        assign(ShardMap.even(function, owners.size()));
    }

    private void assign(ShardMap map) {
        seats.forEach(seat -> seat.assign(map, owners.indexOf(seat)));
    }

    /** Delivers batches until none is left, and returns their bytes. */
    private long settle() {
        long[] bytes = {0};
        while (seats.stream().anyMatch(Shards::hasOutgoing)) {
            seats.get(random.nextInt(SEATS)).drain((owner, batch) -> {
                bytes[0] += batch.length;
                owners.get(owner).absorb(batch);
            });
        }
        return bytes[0];
    }

    private List<byte[]> checkpoint() {
        List<byte[]> batches = new ArrayList<>();
        for (Shards owner : owners) {
            List<byte[]> log = logs.get(seats.indexOf(owner));
            owner.takeLogged(true).ifPresent(log::add);
            batches.addAll(log);
            owner.snapshot().forEachRemaining(batches::add);
        }
        Collections.shuffle(batches, random);
        return batches;
    }

    private long[] states() {
        long[] sums = new long[2];
        seats.forEach(seat -> Arrays.setAll(sums, index -> sums[index] + seat.states()[index]));
        return sums;
    }

    private Tally tally(int configuration) {
        return owners.stream()
                .map(owner -> owner.countSome().orElseThrow().get(configuration))
                .reduce(Tally::plus)
                .orElseThrow();
    }
}
