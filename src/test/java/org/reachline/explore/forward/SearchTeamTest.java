package org.reachline.explore.forward;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.reflect.Reflection;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.explore.node.LocalExplorer;
import org.reachline.explore.shard.MemoryShards;
import org.reachline.explore.shard.ShardMap;
import org.reachline.explore.shard.Shards;
import org.reachline.explore.shard.StateSpace;
import org.reachline.explore.shard.WorkLimits;
import org.reachline.model.State;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Share;
import org.reachline.model.task.Task;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.states.graph.Tally;
import org.reachline.testing.DenseModels;
import org.reachline.testing.Models;
import org.reachline.testing.Outcomes;
import org.reachline.testing.PartStates;
import org.reachline.testing.PlainExplorer;

/** Owners with teams of threads, against the interpreter. For a long run, set {@code -Dreachline.seeds=COUNT}. */
class SearchTeamTest {
    private static final long SEEDS = Long.getLong("reachline.seeds", 150);
    private static final Task LOOP = Task.of(Models.parse(Models.PALLET_LOOP));
    private static final long AMPLE_BYTES = 512 << 20;
    private static final WorkLimits SMALL = new WorkLimits(1 << 8, 1 << 12);
    private static final CheckOptions EXPLORE =
            new CheckOptions(false, CheckOptions.Method.EXPLORE, 0, Long.MAX_VALUE, false, 5_000);

    private static List<Long> expected;

    @BeforeAll
    static void interpret() {
        Share share = PlainExplorer.explore(LOOP, 1_000_000).shares().getFirst();
        expected = List.of(share.states().longValue(), share.edges().longValue());
    }

    @Test
    void aTeamOfChangingSizeAnswersLikeTheInterpreter(@TempDir Path folder) {
        MemoryPool memory = new MemoryPool(AMPLE_BYTES);
        try (LocalExplorer explorer = new LocalExplorer(folder, memory, SearchTeamTest::spaceWithTeams)) {
            for (long seed = 0; seed < SEEDS; seed++) {
                DenseModels.Sample sample = DenseModels.sampleOfWholeLanguage(seed);
                CanonicalTask canonical = CanonicalTask.of(sample.task());
                Outcome outcome =
                        explorer.start(canonical.bytes(), EXPLORE, 1).outcome().join();

                Outcomes.assertAgree(sample.task(), sample.expected(), canonical.restore(outcome), "seed " + seed);
            }
        }
        assertThat(memory.usedBytes()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 8})
    void nodesAreCollectedBetweenAnyTwoBursts(int threads) {
        try (ClockSetShards shards = newOwner(new MemoryPool(AMPLE_BYTES), 0)) {
            shards.addEntries();
            shards.useThreads(threads);
            for (int burst = 0; shards.expand(); burst++) {
                if (burst % 4 == 0) {
                    shards.graph.sets().collect(shards.store);
                }
            }
            assertThat(shards.takeHelpedNanos()).isPositive();
            assertThat(count(List.of(shards))).isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 20_000, 100_000})
    void anownerOfJobGoesOnFromATeamsSnapshot(long statesBefore) {
        MemoryPool memory = new MemoryPool(AMPLE_BYTES);
        try (Shards saved = teamAfter(statesBefore, memory);
                Shards restored = newOwner(memory, 0)) {
            Lists.newArrayList(saved.snapshot()).forEach(restored::absorb);
            assertThat(restored.states()).isEqualTo(saved.states());
            for (Shards shards : List.of(saved, restored)) {
                shards.useThreads(3);
                while (shards.expand()) {}
                assertThat(count(List.of(shards))).isEqualTo(expected);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 20_000, 100_000})
    void aTeamsShardsMoveToOtherOwners(long statesBefore) {
        MemoryPool memory = new MemoryPool(AMPLE_BYTES);
        List<Shards> owners = List.of(teamAfter(statesBefore, memory), newOwner(memory, -1), newOwner(memory, -1));
        for (int self = 0; self < owners.size(); self++) {
            owners.get(self).assign(ShardMap.even(new byte[0], owners.size()), self);
        }
        Owners.deliverAll(owners);
        while (Owners.takeTurn(owners)) {}
        assertThat(count(owners)).isEqualTo(expected);
        owners.forEach(Shards::close);
        assertThat(memory.usedBytes()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 8})
    void aTeamsPartsHoldEachStateOnce(int threads) {
        MemoryPool memory = new MemoryPool(AMPLE_BYTES);
        int[] places = IntStream.range(
                        0, LOOP.model().configurations().getFirst().places().size())
                .toArray();
        List<State> states = new ArrayList<>();
        try (Shards shards = teamAfter(Long.MAX_VALUE, memory)) {
            shards.useThreads(threads);
            shards.listWhileCounting(Long.MAX_VALUE, Integer.MAX_VALUE);
            assertThat(count(List.of(shards))).isEqualTo(expected);
            assertThat(shards.markingLists()).isPresent();
            shards.parts()
                    .forEachRemaining(
                            part -> states.addAll(PartStates.of(part.unpack().orElseThrow(), LOOP.model(), 0, places)));
        }
        assertThat(states.size()).isEqualTo(expected.getFirst().intValue());
        assertThat(new HashSet<>(states).size()).isEqualTo(states.size());
        assertThat(memory.usedBytes()).isZero();
    }

    /** Another task takes all the memory but some. */
    @Test
    void aTeamThatLosesItsRoomEndsWithTheRightCountOrWithNone() {
        List<Long> answered = new ArrayList<>();
        for (long room = 0; room < 64 << 20; room = 2 * room + (64 << 10)) {
            MemoryPool memory = new MemoryPool(AMPLE_BYTES);
            try (Shards shards = teamAfter(1_000, memory);
                    MemoryAccount other = new MemoryAccount(memory)) {
                other.take(other.roomBytes() - room);
                while (shards.expand()) {}
                assertThat(count(List.of(shards))).isEqualTo(expected);
                answered.add(room);
            } catch (NoVerdictException refusal) {
                assertThat(refusal).hasMessageContaining("out of memory");
            }
            assertThat(memory.usedBytes()).isZero();
        }
        assertThat(answered).isNotEmpty();
    }

    private static Shards teamAfter(long states, MemoryPool memory) {
        Shards shards = newOwner(memory, 0);
        shards.addEntries();
        shards.useThreads(4);
        while (shards.expand() && shards.states()[0] < states) {}
        return shards;
    }

    private static ClockSetShards newOwner(MemoryPool memory, int self) {
        Shards shards = new ClockSetSpace(LOOP, SMALL).newShards(new byte[0], memory, self + 2);
        shards.assign(ShardMap.even(new byte[0], 1), self);
        return (ClockSetShards) shards;
    }

    private static List<Long> count(List<Shards> owners) {
        Tally sum = Owners.tally(owners);
        return List.of(sum.states().longValueExact(), sum.edges().longValueExact());
    }

    /** Its owners draw the size of their team before each step, whatever they are told. */
    private static StateSpace spaceWithTeams(byte[] task) {
        StateSpace real = new ClockSetSpace(CanonicalTask.decode(task), SMALL);
        return Reflection.newProxy(StateSpace.class, (_, method, arguments) -> {
            Object result = call(real, method, arguments);
            return result instanceof MemoryShards shards ? withTeam(shards, new SplittableRandom(task.length)) : result;
        });
    }

    private static MemoryShards withTeam(MemoryShards real, SplittableRandom random) {
        int[] threads = {2};
        return Reflection.newProxy(MemoryShards.class, (_, method, arguments) -> {
            if (Set.of("expand", "countSome").contains(method.getName())) {
                threads[0] = random.nextInt(4) == 0 ? random.nextInt(1, 6) : threads[0];
                real.useThreads(threads[0]);
            }
            return call(real, method, arguments);
        });
    }

    private static Object call(Object target, Method method, Object[] arguments) throws Throwable {
        try {
            return method.invoke(target, arguments);
        } catch (InvocationTargetException failure) {
            throw failure.getCause();
        }
    }
}
