package org.reachline.explore.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.explore.forward.ClockSetSpace;
import org.reachline.explore.group.SearchLimits;
import org.reachline.explore.message.Spill;
import org.reachline.explore.shard.MemoryShards;
import org.reachline.explore.shard.Scout;
import org.reachline.explore.shard.ShardMap;
import org.reachline.explore.shard.StateSpace;
import org.reachline.explore.shard.WorkLimits;
import org.reachline.explore.untimed.PackedSpace;
import org.reachline.model.task.Task;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.states.graph.OutgrownException;
import org.reachline.states.graph.Tally;
import org.reachline.testing.KnownIssue;
import org.reachline.testing.MemoryFiles;
import org.reachline.testing.Models;

/** One owner with real tables, in a pool that holds only a small part of them. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SpilledShardsTest {
    private final MemoryPool pool = new MemoryPool(2 << 20);
    private final MemoryFiles files = new MemoryFiles();
    private long neighboursBytes;
    private int turns;
    private IntConsumer beforeTurn = _ -> {};

    @AfterEach
    void nothingIsLeft() {
        assertThat(files.contents).isEmpty();
        assertThat(pool.usedBytes()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLongChainTakesFewTurns(boolean asSets) {
        Tally tally = explore(counters(1, 1_000_000, asSets));
        assertThat(tally.states()).isEqualTo(1_000_000);
        assertThat(tally.edges()).isEqualTo(999_999);
        assertThat(turns).isBetween(8, 1_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWideGraphIsCountedExactly(boolean asSets) {
        Tally tally = explore(counters(4, 32, asSets));
        assertThat(tally.states()).isEqualTo(32 * 32 * 32 * 32);
        assertThat(tally.edges()).isEqualTo(4 * 31 * 32 * 32 * 32);
        assertThat(turns).isBetween(8, 1_000);
    }

    @Test
    void slicesMakeDoWithWhatOthersLeave() {
        pool.reserve(1 << 20);
        Tally tally = explore(counters(3, 64, true));
        pool.release(1 << 20);
        assertThat(tally.states()).isEqualTo(64 * 64 * 64);
    }

    /** With no room the tables cannot be made, and with a little they cannot grow. */
    @ParameterizedTest
    @ValueSource(ints = {0, 100_000, 200_000})
    void aSliceWaitsForMemoryThatOthersHoldForAWhile(int roomBytes) {
        long heldBytes = pool.limitBytes() - roomBytes;
        beforeTurn = turn -> {
            if (turn == 1) {
                pool.reserve(heldBytes);
            } else if (turn == 40) {
                pool.release(heldBytes);
            }
        };
        assertThat(explore(counters(3, 64, true)).states()).isEqualTo(64 * 64 * 64);
    }

    @Test
    void memoryThatOthersHoldForEverEndsTheSearch() {
        beforeTurn = turn -> pool.reserve(turn == 1 ? pool.limitBytes() : 0);
        assertThatThrownBy(() -> explore(counters(3, 64, true))).hasMessageStartingWith("out of memory: the limit");
        pool.release(pool.limitBytes());
    }

    /** So it is when a checkpoint is sorted by a slice of one marking, whose tables keep the sets of all that passes. */
    @Test
    void aSliceThatCannotBeSplitTakesInFewerBatchesAtATime() {
        StateSpace space = counters(2, 8, true);
        byte[] encoding = space.chooseEncoding();
        List<byte[]> entries = new ArrayList<>();
        try (MemoryShards tables = space.newShards(encoding, pool, 0)) {
            tables.assign(ShardMap.even(new byte[0], 1), -1);
            tables.addEntries();
            tables.drain((_, batch) -> entries.add(batch));
        }
        try (SpilledShards shards = new SpilledShards(
                1,
                () -> fullAfter(3, space.newShards(encoding, pool, 0)),
                stored -> space.turnBackward(space.chooseEncoding(), stored, pool),
                files,
                budget())) {
            shards.assign(ShardMap.even(new byte[0], 1), 0);
            IntStream.range(0, 20).forEach(_ -> entries.forEach(shards::absorb));
            while (shards.expand()) {
                assertThat(shards.hasOutgoing()).isFalse();
            }

            assertThat(shards.states()).containsExactly(8 * 8);
        }
    }

    /** Returns tables that run out of memory once they have absorbed so many batches. */
    private MemoryShards fullAfter(int batches, MemoryShards tables) {
        AtomicInteger absorbed = new AtomicInteger();
        return Reflection.newProxy(MemoryShards.class, (_, method, arguments) -> {
            if (method.getName().equals("absorb") && absorbed.incrementAndGet() > batches) {
                pool.reserve(pool.limitBytes() + 1);
            }
            return method.invoke(tables, arguments);
        });
    }

    @Test
    void onlyALargeSliceIsCutFinerForASearchBackwardsThatLackedRoom() {
        SpillBudget finest = new SpillBudget(pool, new Spill(1, 36), 1, own -> own);

        assertThat(finest.piecesToJudge(1_000, 100_000, 10_000_000)).isOne();
        assertThat(finest.piecesToJudge(1_000_000, 100_000, 10_000_000)).isEqualTo(36);
    }

    /** Each lap is longer than the last, and passes through many slices. */
    @Test
    void anEndlessSearchThatKeepsChangingItsSliceSoonReachesTheLimitOnDisk() {
        StateSpace space = new ClockSetSpace(Task.of(Models.parse(Models.GROWS_BEHIND_TESTS_FOR_ZERO)));
        neighboursBytes = (4L << 30) - 8 * pool.limitBytes();
        beforeTurn = turn -> assertThat(turn).isLessThan(1_000);

        assertThatThrownBy(() -> explore(space))
                .isInstanceOf(NoVerdictException.class)
                .hasMessage("out of memory, and the limit of 4096 MiB of states on disk is reached too");
    }

    /** Ten doublings fill a wheel of 1,024, which then turns as often. No number in the model comes near that. */
    @Test
    void aFiniteSearchWhoseLoopMultipliesItsTokensIsCounted() {
        StateSpace space = new ClockSetSpace(Task.of(Models.parse("""
                module M { place rounds = 9, p = 1, q, laps, doubling = 1, returning, fill, drain
                  transition twice : p -> 2 * q + laps when doubling
                  transition turn : doubling -> returning when not p
                  transition back : q -> p when returning
                  transition again : returning + rounds -> doubling when not q
                  transition start : returning -> fill when not q and not rounds
                  transition move : p[1, inf] -> q when fill
                  transition flip : fill -> drain when not p
                  transition undo : q[1, inf] -> p when drain
                  transition flop : drain + laps -> fill when not q }
                configuration C { instance m : M }
                """)));

        assertThat(explore(space).states()).isEqualTo(3 * 1023 + 2 * 10 + 1024 * 2 * 1025);
    }

    /** Both counters run through all their values again and again, and no sum of tokens bounds them. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFiniteSearchThatKeepsChangingItsSliceIsCounted(boolean asSets) {
        Task task = Task.of(Models.parse("""
                module Wheels { place a = 4001, b = 100
                  transition turn : a + b ->
                  transition windA : -> 4001 * a when not a
                  transition windB : -> 100 * b when not b and a }
                configuration C { instance w : Wheels }
                """));
        Tally tally = explore(asSets ? new ClockSetSpace(task) : new PackedSpace(task));
        assertThat(tally.states()).isEqualTo(4001 * 100 + 4001 + 100);
        assertThat(turns).isGreaterThan(8);
    }

    /** A chain of as many states, whose one counter only falls, takes few turns. */
    @Test
    void aDeepLineWhoseCountersAllKeepChangingTakesFewTurns() {
        Task task = Task.of(Models.parse("""
                module Wheels { place a = 1001, b = 1000
                  transition turn : a + b ->
                  transition windA : -> 1001 * a when not a
                  transition windB : -> 1000 * b when not b and a }
                configuration C { instance w : Wheels }
                """));
        beforeTurn = turn -> assertThat(turn).isLessThan(1_000);

        assertThat(explore(new PackedSpace(task)).states()).isEqualTo(1001 * 1000 + 1001 + 1000);
    }

    /** Each counter runs through its values hundreds of times, and only their difference changes seldom. The scout finds it. */
    @Test
    @KnownIssue(because = "slices are cut by single bits, not by regions", failsWith = "1000 to be less than: 1000")
    void aDeepLineWithRegionsTakesFewTurns() {
        StateSpace space = new ClockSetSpace(Task.of(Models.parse("""
                module Line {
                  place filling = 1, full, labels = 101, mounted = 1, splicing, table, open = 1, placing, count, closing
                  transition fill : filling[3, 5] -> full
                  transition release : full + labels -> filling + table when table < 6
                  transition run_out : mounted -> splicing when not labels
                  transition splice : splicing[7, 9] -> mounted + 101 * labels
                  transition pick : open + table -> placing when count < 300
                  transition placed : placing[4, 6] -> open + count
                  transition close : open + 300 * count -> closing
                  transition sealed : closing[20, 24] -> open }
                configuration Plant { instance line : Line }
                """)), new WorkLimits(1 << 10, 1 << 12));
        Scout scout =
                space.scout(space.chooseEncoding(), new MemoryPool(256 << 20)).orElseThrow();
        try (scout) {
            while (scout.advance()) {
                // Each call does a part.
            }
        }
        beforeTurn = turn -> assertThat(turn).isLessThan(1_000);

        assertThat(explore(space, scout.encoding().orElseThrow()).states()).isEqualTo(4_911_248);
    }

    /** Returns counters that run down independently. As sets, their markings have one state each. */
    private static StateSpace counters(int count, int side, boolean asSets) {
        Task task = Task.of(Models.parse(
                "module Counter { place left = %d, done  transition t : left -> done }\n".formatted(side - 1)
                        + IntStream.range(0, count)
                                .mapToObj("instance c%d : Counter"::formatted)
                                .collect(Collectors.joining("\n", "configuration C { ", " }"))));
        return asSets ? new ClockSetSpace(task, new WorkLimits(1 << 15, 1 << 16)) : new PackedSpace(task);
    }

    private SpillBudget budget() {
        return new SpillBudget(pool, new Spill(1, 1), SearchLimits.DEFAULT.freeSwaps(), own -> own + neighboursBytes);
    }

    private Tally explore(StateSpace space) {
        for (byte[] encoding = space.chooseEncoding(); ; ) {
            try {
                return explore(space, encoding);
            } catch (OutgrownException e) {
                encoding = space.widen(encoding, e.source());
            }
        }
    }

    private Tally explore(StateSpace space, byte[] encoding) {
        turns = 0;
        Supplier<MemoryShards> newTables = () -> {
            beforeTurn.accept(turns);
            return space.newShards(encoding, pool, turns++);
        };
        try (SpilledShards shards = new SpilledShards(
                1, newTables, stored -> space.turnBackward(space.chooseEncoding(), stored, pool), files, budget())) {
            shards.assign(ShardMap.even(new byte[0], 1), 0);
            shards.addEntries();
            while (shards.expand()) {
                assertThat(shards.hasOutgoing()).isFalse();
            }
            Optional<List<Tally>> tallies = Optional.empty();
            while (tallies.isEmpty()) {
                tallies = shards.countSome();
            }
            assertThat(shards.states()).containsExactly(tallies.get().getFirst().weight());
            return tallies.get().getFirst();
        }
    }
}
