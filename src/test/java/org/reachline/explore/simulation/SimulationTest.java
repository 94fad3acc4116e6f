package org.reachline.explore.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ascii;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.explore.Exploration;
import org.reachline.explore.forward.ClockSetSpace;
import org.reachline.explore.forward.WordEncodings;
import org.reachline.explore.group.SearchLimits;
import org.reachline.model.task.Task;
import org.reachline.testing.CyclingLines;
import org.reachline.testing.DenseModels;
import org.reachline.testing.LongResponses;
import org.reachline.testing.Models;
import org.reachline.testing.Outcomes;
import org.reachline.testing.PlainExplorer;
import org.reachline.testing.RandomClaims;
import org.reachline.testing.RandomModels;
import org.slf4j.LoggerFactory;

/** {@code -Dsimulation.first=SEED -Dsimulation.seeds=N} replays a failure, or tries more seeds. */
@Execution(ExecutionMode.CONCURRENT)
class SimulationTest {
    private static final long FIRST_SEED = Long.getLong("simulation.first", 0);
    private static final int SEEDS = Integer.getInteger("simulation.seeds", 1_200);
    private static final int MANY_NODES = 72;

    /** In how many of a hundred runs each feature must be reached, which is about half of what is seen. */
    private static final Map<Coverage.Feature, Integer> LEAST_PERCENT = Map.ofEntries(
            Map.entry(Coverage.Feature.WORKED_IN_ROUNDS, 10),
            Map.entry(Coverage.Feature.RESUMED, 12),
            Map.entry(Coverage.Feature.REPAIRED, 5),
            Map.entry(Coverage.Feature.GREW, 17),
            Map.entry(Coverage.Feature.SHRANK, 13),
            Map.entry(Coverage.Feature.REBALANCED, 12),
            // Only packed states have a function that changes in memory, and they are a third of the runs.
            Map.entry(Coverage.Feature.CHANGED_FUNCTION, 3),
            Map.entry(Coverage.Feature.MOVED_IN_ROUNDS, 5),
            Map.entry(Coverage.Feature.SAVED_IN_ROUNDS, 5),
            Map.entry(Coverage.Feature.MOVED_FREELY, 3),
            Map.entry(Coverage.Feature.RESUMED_FREELY, 3),
            Map.entry(Coverage.Feature.LEFT_OR_ENTERED_ROUNDS, 3),
            Map.entry(Coverage.Feature.SCOUTED, 2),
            Map.entry(Coverage.Feature.KEPT_GROUPS_WHOLE_ON_RESUMING, 9),
            Map.entry(Coverage.Feature.USED_GRID, 9),
            Map.entry(Coverage.Feature.SENT_RUNS, 5),
            Map.entry(Coverage.Feature.WITHHELD_CREDIT, 9),
            Map.entry(Coverage.Feature.LOST_A_FILE, 1),
            Map.entry(Coverage.Feature.LED_WITHOUT_THREADS, 30),
            Map.entry(Coverage.Feature.SOUGHT_TIME_LOCKS, 5),
            Map.entry(Coverage.Feature.WALKED_A_PATH, 2),
            Map.entry(Coverage.Feature.SPILLED, 6),
            Map.entry(Coverage.Feature.MOVED_SPILLED_SHARDS, 6),
            Map.entry(Coverage.Feature.DIVIDED_SPILLED_GROUP, 4),
            Map.entry(Coverage.Feature.SAVED_SPILLED_SHARDS, 6));

    @Test
    void everyAnswerIsRightWhateverFails() {
        Multiset<Coverage.Feature> reached = ConcurrentHashMultiset.create();
        List<String> failures = LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS)
                .parallel()
                .mapToObj(seed -> failureOf(seed, reached))
                .flatMap(Optional::stream)
                .toList();
        LoggerFactory.getLogger(SimulationTest.class).info("Of {} runs: {}", SEEDS, reached);
        assertThat(failures).as("%d seeds failed", failures.size()).isEmpty();
        reached.addAll(spillingOfFurtherRuns());

        if (SEEDS >= 100) {
            LEAST_PERCENT.forEach((feature, percent) ->
                    assertThat(reached.count(feature)).as("%s", feature).isGreaterThanOrEqualTo(percent * SEEDS / 100));
            // A fault seldom hits a batch on its way to a node that survives. RepairTest loses batches on purpose.
            assertThat(reached.count(Coverage.Feature.RESENT_BATCHES)).isGreaterThanOrEqualTo(SEEDS / 240);
        }
    }

    /** Only a fifth of the runs are short of memory, and a third of those spill on several nodes. So further ones count towards that. */
    private static Multiset<Coverage.Feature> spillingOfFurtherRuns() {
        Multiset<Coverage.Feature> reached = ConcurrentHashMultiset.create();
        assertThat(LongStream.range(FIRST_SEED + SEEDS, FIRST_SEED + SEEDS + SEEDS / 2)
                        .parallel()
                        .filter(seed -> seed % 5 == 4)
                        .mapToObj(seed -> failureOf(seed, reached))
                        .flatMap(Optional::stream))
                .isEmpty();
        reached.retainAll(List.of(
                Coverage.Feature.SPILLED,
                Coverage.Feature.MOVED_SPILLED_SHARDS,
                Coverage.Feature.SAVED_SPILLED_SHARDS));
        return reached;
    }

    @Test
    void aTimedSearchWhoseCountersGrowTooWideStartsAgainWhateverFails() {
        Task task = Task.of(Models.parse("""
                module Plant {
                  place raw = 2, half, part, idle = 1, busy
                  transition cut : raw[1, inf] -> 3 * half
                  transition load : idle + half -> busy
                  transition press : busy[1, 3] -> idle + 3 * part }
                module Lamp { place lit = 1, dark  transition dim : lit[1, 2] -> dark  transition shine : dark[2, 2] -> lit }
                configuration Line {
                  instance plant : Plant  instance one : Lamp  instance two : Lamp
                  invariant room : plant.part < 18 }
                """));
        Multiset<Coverage.Feature> reached = ConcurrentHashMultiset.create();
        assertThat(LongStream.range(0, 60)
                        .parallel()
                        .mapToObj(seed -> failureOf(seed, () -> simulate(seed, task, 0), reached))
                        .flatMap(Optional::stream))
                .isEmpty();
        assertThat(reached.count(Coverage.Feature.WIDENED_TIMED)).isGreaterThanOrEqualTo(8);
    }

    static Task deepLine() {
        return Task.of(Models.parse("""
                module Line {
                  place filling = 1, full, labels = 23, table, open = 1, placing, count
                  transition fill : filling[1, 2] -> full
                  transition release : full + labels -> filling + table when table < 2
                  transition splice : -> 23 * labels when not labels
                  transition pick : open + table -> placing when count < 40
                  transition placed : placing[1, 2] -> open + count
                  transition close : 40 * count -> }
                configuration Plant {
                  instance line : Line
                  invariant far : not (line.labels == 20 and line.count == 9) }
                """));
    }

    @Test
    void aDeepGraphIsSearchedInStretchesWhateverFails() {
        Task task = deepLine();
        Multiset<Coverage.Feature> reached = ConcurrentHashMultiset.create();
        assertThat(LongStream.range(0, 48)
                        .parallel()
                        // Packed states get no stretches, and would be spread over slow links for hours.
                        .filter(seed -> new SearchSimulation(seed, task, 0, 1).space.real() instanceof ClockSetSpace)
                        .mapToObj(seed -> failureOf(seed, () -> simulate(seed, task, 0), reached))
                        .flatMap(Optional::stream))
                .isEmpty();
        assertThat(reached.count(Coverage.Feature.MOVED_STRETCHES))
                .as("%s", reached)
                .isGreaterThanOrEqualTo(4);
        assertThat(reached.count(Coverage.Feature.RESUMED_STRETCHES))
                .as("%s", reached)
                .isGreaterThanOrEqualTo(2);
    }

    @Test
    void stretchesThatGoToDiskAreCountedRightWhateverFails() {
        Task task = deepLine();
        long bytesPerState = bytesPerState(task, 8);
        Multiset<Coverage.Feature> reached = ConcurrentHashMultiset.create();
        assertThat(LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS / 100)
                        .parallel()
                        .filter(seed -> new SearchSimulation(seed, task, 0, 1).space.real() instanceof ClockSetSpace)
                        .mapToObj(seed -> failureOf(seed, () -> simulate(seed, task, bytesPerState), reached))
                        .flatMap(Optional::stream))
                .isEmpty();
        assertThat(reached.count(Coverage.Feature.SPILLED_STRETCHES)).isGreaterThanOrEqualTo(SEEDS / 1_200);
    }

    @Test
    void everyVerdictIsRightWhateverFails() {
        Multiset<Coverage.Feature> reached = ConcurrentHashMultiset.create();
        int seeds = SEEDS / 8;
        assertThat(LongStream.range(FIRST_SEED, FIRST_SEED + seeds)
                        .parallel()
                        .mapToObj(seed -> failureOf(seed, () -> simulate(seed, withClaims(seed), 0), reached))
                        .flatMap(Optional::stream))
                .isEmpty();
        assertThat(reached.count(Coverage.Feature.JUDGED_ON_SEVERAL_NODES)).isGreaterThanOrEqualTo(seeds / 8);
        assertThat(reached.count(Coverage.Feature.JUDGED_BY_HOMES)).isGreaterThanOrEqualTo(seeds / 20);
        assertThat(reached.count(Coverage.Feature.JUDGED_AGAIN)).isGreaterThanOrEqualTo(seeds / 16);
    }

    @Test
    void everyVerdictOnARequirementIsRightWhateverFails() {
        assertThat(LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS / 8)
                        .parallel()
                        .filter(seed -> seed % 8 == 1)
                        .mapToObj(seed -> failureOf(
                                seed, () -> simulate(seed, withRequirements(seed), 0), ConcurrentHashMultiset.create()))
                        .flatMap(Optional::stream))
                .isEmpty();
    }

    /** The owners run out of memory while they search or judge. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyVerdictIsRightWhenMemoryIsShort(boolean free) {
        Multiset<Coverage.Feature> reached = ConcurrentHashMultiset.create();
        int seeds = SEEDS / 16;
        assertThat(LongStream.range(FIRST_SEED, FIRST_SEED + seeds)
                        .parallel()
                        .mapToObj(seed -> {
                            Task task = withClaims(4 * seed);
                            return failureOf(
                                    seed, () -> simulate(seed, task, bytesPerState(task, 1 + seed % 7), free), reached);
                        })
                        .flatMap(Optional::stream))
                .isEmpty();
        assertThat(List.of(
                        Coverage.Feature.JUDGED_ON_DISK,
                        Coverage.Feature.JUDGED_ON_SEVERAL_DISKS,
                        Coverage.Feature.WALKED_ON_DISK))
                .allMatch(feature -> reached.count(feature) >= seeds / 40, reached.toString());
        assertThat(reached.count(Coverage.Feature.SPILLED)).isGreaterThanOrEqualTo(seeds / 8);
    }

    /** The states fit one node, so memory runs out only after the count. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyVerdictIsRightWhenOnlyJudgingLacksMemory(boolean free) {
        Multiset<Coverage.Feature> reached = ConcurrentHashMultiset.create();
        int seeds = SEEDS / 16;
        assertThat(LongStream.range(FIRST_SEED, FIRST_SEED + seeds)
                        .parallel()
                        .mapToObj(seed -> {
                            Task task = withClaims(4 * seed);
                            return failureOf(
                                    seed,
                                    () -> simulate(seed, task, bytesPerState(task, 1) / (1 + seed % 2), free),
                                    reached);
                        })
                        .flatMap(Optional::stream))
                .isEmpty();
        assertThat(reached.count(Coverage.Feature.SPILLED)).isPositive();
        assertThat(reached.count(Coverage.Feature.WENT_TO_DISK)).isGreaterThanOrEqualTo(seeds / 8);
    }

    @Test
    void aLongResponseBesideIdleSwitchesIsJudgedInOneSearch() {
        Multiset<Coverage.Feature> reached = ConcurrentHashMultiset.create();
        int seeds = SEEDS / 64;
        assertThat(LongStream.range(FIRST_SEED, FIRST_SEED + seeds)
                        .parallel()
                        .mapToObj(seed -> failureOf(seed, () -> simulate(seed, LongResponses.task(seed), 0), reached))
                        .flatMap(Optional::stream))
                .isEmpty();
        assertThat(reached.count(Coverage.Feature.FOLLOWED_IDLE_SWITCHES_AT_ONCE))
                .isPositive();
        assertThat(reached.count(Coverage.Feature.STAYED_IN_A_CONE_ON_SEVERAL_NODES))
                .isPositive();
    }

    @Test
    void aLongResponseToAPlainMarkingIsJudgedRightWhateverFails() {
        LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS / 64)
                .parallel()
                .forEach(seed -> assertThat(failureOf(
                                seed,
                                () -> simulate(seed, LongResponses.withPlainTrigger(seed), 0),
                                ConcurrentHashMultiset.create()))
                        .isEmpty());
    }

    /** Simulated messages are slow, and a trace needs some for each move. So there are only a few claims. */
    private static Task withClaims(long seed) {
        Task task = seed % 4 == 0 ? RandomClaims.task(SmallLines.task(seed).model(), seed) : RandomClaims.task(seed);
        return new Task(task.model(), task.entries(), false, task.claims().subList(0, 3));
    }

    private static Task withRequirements(long seed) {
        Task line = CyclingLines.task(seed);
        return new Task(
                line.model(), line.entries(), false, line.claims().reversed().subList(0, 2));
    }

    /** A third of the runs begin with sets. Where memory is short, words give way to sets, or go to disk. */
    @Test
    void everyAnswerOfWordsIsRightWhateverFails() {
        Multiset<Coverage.Feature> reached = ConcurrentHashMultiset.create();
        int seeds = SEEDS / 3;

        assertThat(LongStream.range(FIRST_SEED, FIRST_SEED + seeds)
                        .parallel()
                        .mapToObj(seed -> failureOf(seed, () -> simulateWords(seed, 3 + seed / 5 % 5), reached))
                        .flatMap(Optional::stream))
                .isEmpty();
        assertThat(List.of(
                        Coverage.Feature.TURNED_TO_WORDS,
                        Coverage.Feature.TURNED_BACK_TO_SETS,
                        Coverage.Feature.MOVED_WORDS,
                        Coverage.Feature.RESUMED_WORDS,
                        Coverage.Feature.SPILLED_WORDS,
                        Coverage.Feature.SCOUTED_FOR_WORDS,
                        Coverage.Feature.JUDGED_WORDS))
                .allMatch(feature -> reached.count(feature) >= seeds / 100, reached.toString());
    }

    /** On disk, an owner has room for four times a node's memory. */
    @Test
    void wordsAreCountedRightAtTheLimitOfTheDisk() {
        assertThat(LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS / 3)
                        .parallel()
                        .filter(seed -> seed % 30 == 29)
                        .mapToObj(
                                seed -> failureOf(seed, () -> simulateWords(seed, 8), ConcurrentHashMultiset.create()))
                        .flatMap(Optional::stream))
                .isEmpty();
    }

    @Test
    void everyAnswerOfZonesIsRightWhateverFails() {
        Multiset<Coverage.Feature> reached = ConcurrentHashMultiset.create();
        int seeds = SEEDS / 4;

        assertThat(LongStream.range(FIRST_SEED, FIRST_SEED + seeds)
                        .parallel()
                        .mapToObj(seed -> failureOf(
                                seed, () -> simulateFrom(WordEncodings.zones(), seed, 3 + seed / 5 % 5), reached))
                        .flatMap(Optional::stream))
                .isEmpty();
        assertThat(List.of(
                        Coverage.Feature.RESUMED,
                        Coverage.Feature.GREW,
                        Coverage.Feature.SHRANK,
                        Coverage.Feature.SPILLED,
                        Coverage.Feature.SOUGHT_TIME_LOCKS))
                .allMatch(feature -> reached.count(feature) >= seeds / 100, reached.toString());
    }

    private static SearchSimulation simulateWords(long seed, long halves) {
        return simulateFrom(
                List.of(new byte[0], WordEncodings.first(), WordEncodings.last())
                        .get((int) (seed % 3)),
                seed,
                halves);
    }

    private static SearchSimulation simulateFrom(byte[] encoding, long seed, long halves) {
        Task task = seed % 5 == 2 ? withClaims(seed) : taskOf(seed);
        long bytesPerState = seed % 5 == 4 ? bytesPerState(task, halves) : 0;
        SearchSimulation simulation = new SearchSimulation(
                seed, task, bytesPerState, seed % 50 == 3 ? MANY_NODES / 3 : 1 + (int) (seed % 7), false, seed % 7 < 3);
        if (simulation.space.real() instanceof ClockSetSpace) {
            simulation.space = simulation.space.beginningWith(encoding);
        }
        simulation.run();
        return simulation;
    }

    /** These seeds give each worker credit for a single batch. */
    @Test
    void judgingEndsWithinTheHourOnLittleCredit() {
        LongStream.of(100_161, 100_317).forEach(seed -> assertRight(simulate(seed, withClaims(seed), 0)));
    }

    @Test
    void judgingOnDiskEndsWithinTheHourOnLittleCreditUnderFaults() {
        Task task = withClaims(4 * 100_148);
        SearchSimulation simulation = simulate(100_148, task, bytesPerState(task, 1 + 100_148 % 7), true);

        assertThat(simulation.answers).as("the answers within the hour").isNotEmpty();
        assertRight(simulation);
    }

    /** The group is fixed, since the time depends on its memory. One that is drawn would change with every change of the protocol. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void judgingOnSeveralDisksEndsWithin48MinutesOnLittleCredit(int nodes) {
        Task task = withClaims(4 * 100_148);
        SearchSimulation world = new SearchSimulation(100_148, task, bytesPerState(task, 7), 3, true, true);
        world.lastResort = true;
        world.checkpointMillis = 200;

        world.awaitRightOutcome(world.startCalmly(world.peers.subList(0, nodes), List.of()));

        assertThat(Duration.ofNanos(world.timeline.nowNanos())).isLessThan(Duration.ofMinutes(48));
        assertThat(world.limits.creditBytes()).isEqualTo(8);
        assertThat(world.coverage.reached).contains(Coverage.Feature.JUDGED_ON_SEVERAL_DISKS);
    }

    @Test
    void judgingOnOneDiskEndsWithinTheHourOnLittleCredit() {
        Task task = withClaims(4 * 100_148);
        SearchSimulation world = new SearchSimulation(100_148, task, bytesPerState(task, 7), 3, true, true);
        world.lastResort = true;
        world.checkpointMillis = 200;

        Exploration search = world.startCalmly(world.peers.subList(0, 1), world.peers.subList(1, 3));
        world.timeline.runUntil(search.outcome()::isDone, Duration.ofHours(1));

        assertThat(search.outcome()).as("the answer within the hour").isDone();
        world.awaitRightOutcome(search);
    }

    @Test
    void everyAnswerIsRightThoughGroupsFindThatTheyGainNothing() {
        for (long seed = FIRST_SEED; seed < FIRST_SEED + SEEDS / 16; seed++) {
            SearchSimulation world = new SearchSimulation(seed, taskOf(seed), 0, 2 + (int) (seed % 5));
            world.limits = new SearchLimits(
                    1 << 8,
                    1 << 20,
                    4,
                    Integer.MAX_VALUE,
                    0,
                    100_000_000,
                    0,
                    1_000_000_000,
                    Integer.MAX_VALUE,
                    0,
                    Long.MAX_VALUE);
            world.run();
            assertRight(world);
        }
    }

    @Test
    void aSeedReplaysExactly() {
        for (long seed = 1; seed <= 5; seed++) {
            SearchSimulation first = simulate(seed);
            SearchSimulation second = simulate(seed);
            assertThat(second.timeline.added()).isEqualTo(first.timeline.added());
            assertThat(second.answers).isEqualTo(first.answers);
        }
    }

    private static Task taskOf(long seed) {
        return switch ((int) (seed % 5)) {
            case 0 -> DenseModels.sample(seed).task();
            case 1, 2 -> RandomModels.task(seed);
            default -> SmallLines.task(seed);
        };
    }

    private static SearchSimulation simulate(long seed) {
        Task task = taskOf(seed);
        // Only lines have so many markings that no shard is too large by itself.
        return simulate(seed, task, seed % 5 == 4 ? bytesPerState(task, 3 + seed / 5 % 6) : 0);
    }

    /** Returns the demand at which all states take so many halves of one node's memory. */
    private static long bytesPerState(Task task, long halves) {
        return halves
                * SimulatedSearchNode.MEMORY_BYTES
                / 2
                / PlainExplorer.explore(task).work().exploredStates();
    }

    /** Some seeds let the owners leave their rounds. If they do, the seed must also pass in rounds. */
    private static SearchSimulation simulate(long seed, Task task, long bytesPerState) {
        SearchSimulation simulation = simulate(seed, task, bytesPerState, seed % 7 < 3 || seed % 49 == 48);
        if (simulation.coverage.hadFreeOwners) {
            assertRight(simulate(seed, task, bytesPerState, false));
        }
        return simulation;
    }

    private static SearchSimulation simulate(long seed, Task task, long bytesPerState, boolean free) {
        SearchSimulation simulation = new SearchSimulation(
                seed, task, bytesPerState, seed % 49 == 48 ? MANY_NODES : 1 + (int) (seed % 6), true, free);
        simulation.run();
        return simulation;
    }

    private static void assertRight(SearchSimulation simulation) {
        assertThat(simulation.breaches).as("breaches").isEmpty();
        assertThat(simulation.answers).as("answers").isNotEmpty();
        simulation.answers.forEach(answer -> Outcomes.assertRight(simulation.space.task(), answer));
    }

    private static Optional<String> failureOf(long seed, Multiset<Coverage.Feature> reached) {
        return failureOf(seed, () -> simulate(seed), reached);
    }

    private static Optional<String> failureOf(
            long seed, Supplier<SearchSimulation> run, Multiset<Coverage.Feature> reached) {
        try {
            SearchSimulation simulation = run.get();
            assertRight(simulation);
            reached.addAll(simulation.coverage.reached);
            return Optional.empty();
        } catch (AssertionError | RuntimeException e) {
            return Optional.of("seed " + seed + ": " + Ascii.truncate(e.toString(), 400, "..."));
        }
    }
}
