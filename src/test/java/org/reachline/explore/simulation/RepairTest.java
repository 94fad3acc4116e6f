package org.reachline.explore.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ascii;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.reachline.explore.Assignment;
import org.reachline.explore.CheckpointLog;
import org.reachline.explore.Exploration;
import org.reachline.explore.InterruptedAttemptException;
import org.reachline.explore.forward.ClockSetSpace;
import org.reachline.explore.forward.WordEncodings;
import org.reachline.explore.shard.ShardMap;
import org.reachline.explore.shard.Shards;
import org.reachline.explore.shard.StateSpace;
import org.reachline.explore.shard.WorkLimits;
import org.reachline.explore.untimed.PackedSpace;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Progress;
import org.reachline.model.task.Task;
import org.reachline.platform.failure.Defects;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.Store;
import org.reachline.platform.transport.Peer;
import org.reachline.states.encoding.PackedGraphs;
import org.reachline.testing.KnownIssue;
import org.reachline.testing.Models;
import org.reachline.testing.PlainExplorer;
import org.reachline.testing.RandomClaims;

/**
 * Searches that lose nodes, and go on with the tables of the others. {@code -Drepair.first=SEED -Drepair.seeds=N} replays a failure, or tries
 * more seeds.
 */
@Execution(ExecutionMode.CONCURRENT)
class RepairTest {
    private static final long FIRST_SEED = Long.getLong("repair.first", 0);
    private static final int SEEDS = Integer.getInteger("repair.seeds", 8);
    private static final int NODES = 7;
    private static final Duration LIMIT = Duration.ofHours(1);

    enum Kind {
        SETS,
        FREE_SETS,
        ZONES,
        WORDS,
        PACKED,

        /** Packed states of a task that is large enough for them to have hints. */
        HINTED,

        /** The same, of owners that have no history once there is a checkpoint, as for lack of memory. */
        SHORT_HISTORY;

        boolean isPacked() {
            return this == PACKED || hasHints();
        }

        boolean hasHints() {
            return this == HINTED || this == SHORT_HISTORY;
        }
    }

    /** One search on five of the nodes. Only the tables of its survivors can save it work, since it has no checkpoints unless a test asks for them. */
    private static final class Search {
        final SearchSimulation world;
        final List<Peer> group;
        final long states;
        Exploration attempt;
        long attempts = 1;

        Search(Kind kind, long seed, Duration betweenCheckpoints) {
            this(kind, seed, betweenCheckpoints, taskOf(kind, seed));
        }

        Search(Kind kind, long seed, Duration betweenCheckpoints, Task task) {
            WorkLimits portions = new WorkLimits(8 << (seed % 4), 64 << (seed % 5));
            world = new SearchSimulation(seed, task, 0, NODES, false, kind == Kind.FREE_SETS);
            world.space = new SmallSpace(
                    kind.isPacked()
                            ? new PackedSpace(task, new PackedGraphs(task, Store.NONE), portions)
                            : new ClockSetSpace(task, portions),
                    1,
                    0,
                    !kind.isPacked() && (kind == Kind.FREE_SETS || seed % 3 > 0),
                    (_, _) -> Optional.empty());
            if (kind == Kind.SHORT_HISTORY) {
                shortenHistory();
            } else if (kind == Kind.WORDS) {
                world.space = world.space.beginningWith(WordEncodings.last());
            } else if (kind == Kind.ZONES) {
                CheckOptions zones = new CheckOptions(false, CheckOptions.Method.ZONES, 0, Long.MAX_VALUE, false, 0);
                world.space = world.space.beginningWith(world.space.real().encodingFor(zones, new byte[0]));
            }
            world.checkpointMillis = betweenCheckpoints.toMillis();
            states = kind == Kind.ZONES
                    ? zonesOf(world.space)
                    : PlainExplorer.explore(task).work().exploredStates();
            group = new ArrayList<>(world.peers.subList(0, NODES - 2));
            attempt = world.startCalmly(group, world.peers.subList(NODES - 2, NODES));
        }

        Search(Kind kind, long seed) {
            this(kind, seed, Duration.ofDays(1));
        }

        private static Task taskOf(Kind kind, long seed) {
            if (kind.hasHints()) {
                return Task.of(Models.markedCounters());
            }
            Task line = LongStream.iterate(1_000 * seed, next -> next + 1)
                    .mapToObj(SmallLines::task)
                    .filter(one -> PlainExplorer.explore(one).work().exploredStates() > 300)
                    .findFirst()
                    .orElseThrow();
            return kind == Kind.PACKED ? UntimedTasks.of(line).orElse(COUNTERS) : line;
        }

        /** The progress of such a search counts zones, and not states. */
        private static long zonesOf(StateSpace space) {
            try (Shards alone =
                    space.newShards(space.chooseEncoding(), new MemoryPool(SimulatedSearchNode.MEMORY_BYTES), 0)) {
                alone.assign(ShardMap.even(new byte[0], 1), 0);
                alone.addEntries();
                while (alone.expand()) {
                    /* Each call expands some. */
                }
                return Arrays.stream(alone.states()).sum();
            }
        }

        /** It has not yet run. */
        void shortenHistory() {
            world.space = world.space.around(AlteredShards.of(
                    world.space.real(),
                    "canRefire",
                    (shards, arguments) -> world.catalog.commits() == 0 && shards.canRefire((int) arguments[0])));
        }

        /** Starts again with owners that keep their shards. */
        void startWithoutMoves() {
            attempt.cancel();
            world.space = new SmallSpace(world.space.real(), 4, 0, false, (_, _) -> Optional.empty());
            world.neverSurvey();
            attempt = world.startCalmly(group, world.peers.subList(NODES - 2, NODES));
            attempts++;
        }

        /** Returns false if the search has ended first. */
        boolean runUntil(BooleanSupplier condition) {
            world.timeline.runUntil(
                    () -> condition.getAsBoolean() || attempt.outcome().isDone(), LIMIT);
            return !attempt.outcome().isDone() || attempt.outcome().isCompletedExceptionally();
        }

        boolean runToPart(double part) {
            return runUntil(() -> attempt.progress().phase() != Progress.Phase.RESTORING
                    && attempt.progress().states() >= part * states);
        }

        boolean runToNextCommit() {
            int commits = world.catalog.commits();
            return runUntil(() -> world.catalog.commits() > commits);
        }

        boolean runToMoreSavedThan(long saved) {
            while (runToNextCommit() && !attempt.outcome().isDone()) {
                if (world.catalog.savedStates() > saved) {
                    return true;
                }
            }
            return false;
        }

        boolean runFor(int mostMillis) {
            long endNanos = world.timeline.nowNanos() + world.random.nextLong(mostMillis * 1_000_000L);
            return runUntil(() -> world.timeline.nowNanos() >= endNanos);
        }

        /** Destroys a member, which may be the coordinator. Half of the time an empty node takes its place. */
        void lose() {
            Peer victim = group.remove(world.random.nextInt(group.size()));
            world.node(victim).disk.wipe();
            world.restart(world.node(victim));
            List<Peer> others =
                    world.peers.stream().filter(peer -> !group.contains(peer)).toList();
            if (group.size() < 3 || world.random.nextBoolean()) {
                group.add(others.get(world.random.nextInt(others.size())));
            }
        }

        /** The node keeps its disk, and is the next fault's newcomer. */
        void restartAndGoOnWithout(Peer victim) {
            group.remove(victim);
            world.restart(world.node(victim));
            goOn();
            group.addFirst(victim);
        }

        void goOn() {
            world.losesBatches = false;
            attempt = world.startAfterFault(group);
            attempts++;
        }

        /** Returns whether any attempt went on with the tables of survivors. */
        boolean finish() {
            world.awaitRightOutcome(attempt);
            world.timeline.runUntil(() -> false, Duration.ofMinutes(2));
            assertThat(world.peers)
                    .allMatch(peer -> world.node(peer).memory().usedBytes() == 0, "has freed its memory");
            return !world.coverage.refired.isEmpty() || !world.coverage.rolledBack.isEmpty();
        }
    }

    private static final Task COUNTERS = Task.of(Models.parse("""
            module Counter { place left = 7, done  transition count : left -> done  transition undo : done -> left }
            configuration Grid { instance a : Counter  instance b : Counter  instance c : Counter }
            """));

    private static final Task MORE_COUNTERS = Task.of(Models.parse("""
            module Counter { place left = 7, done  transition count : left -> done  transition undo : done -> left }
            configuration Grid { instance a : Counter  instance b : Counter  instance c : Counter  instance d : Counter }
            """));

    private static final Task LONG_LINE = Task.of(Models.parse("""
            module Station { place left = 9, done  transition make : left[1, 2] -> done  transition scrap : done[2, inf] -> left }
            configuration Line { instance a : Station  instance b : Station  instance c : Station }
            """));

    @ParameterizedTest
    @EnumSource
    void theLossOfAnyNodeCostsNoCountAndNotAllStates(Kind kind) {
        assertMostResume(seed -> {
            Search search = new Search(kind, seed);
            if (search.runToPart(search.world.random.nextDouble(0.2, 1))) {
                search.lose();
                search.runFor(3_000);
                search.goOn();
            }
            return search.finish();
        });
    }

    @ParameterizedTest
    @EnumSource
    void batchesThatAreLostOnTheirWayAreMadeUpFor(Kind kind) {
        Set<Coverage.Feature> reached = new HashSet<>();
        assertMostResume(seed -> {
            Search search = new Search(kind, seed);
            search.runToPart(0.3);
            search.world.losesBatches = true;
            if (search.runFor(4_000)) {
                if (seed % 2 == 0) {
                    search.lose();
                }
                search.goOn();
            }
            boolean resumed = search.finish();
            reached.addAll(search.world.coverage.reached);
            return resumed;
        });
        assertThat(reached).contains(Coverage.Feature.RESENT_BATCHES);
    }

    @ParameterizedTest
    @EnumSource
    void aSecondNodeMayBeLostInMidRepair(Kind kind) {
        assertMostResume(seed -> {
            Search search = new Search(kind, seed);
            search.runToPart(0.5);
            search.lose();
            search.goOn();
            search.runUntil(() -> search.world.coverage.refired.contains(search.attempts));
            search.world.losesBatches = seed % 2 == 0;
            if (search.runFor(200)) {
                search.lose();
                search.goOn();
            }
            return search.finish();
        });
    }

    @ParameterizedTest
    @EnumSource(names = {"SETS", "ZONES", "WORDS"})
    void aSearchThatHasLostANodeSavesBeforeItMovesAndMayThenLoseAnother(Kind kind) {
        Set<Coverage.Feature> reached = new HashSet<>();
        assertMostResume(seed -> {
            Search search = new Search(kind, seed);
            search.runToPart(0.2);
            search.lose();
            search.goOn();
            search.world.peers.stream()
                    .filter(peer -> !search.group.contains(peer))
                    .toList()
                    .forEach(search.group::add);
            search.runUntil(() -> search.attempt.progress().phase() == Progress.Phase.SEARCHING);
            search.attempt.resize(search.group.stream()
                    .map(peer -> new Assignment.Member(peer, 1))
                    .toList());
            if (search.runUntil(() -> search.world.coverage.reached.contains(Coverage.Feature.SAVED_BEFORE_A_MOVE))
                    && search.runFor(3_000)) {
                search.lose();
                search.goOn();
            }
            boolean resumed = search.finish();
            reached.addAll(search.world.coverage.reached);
            return resumed;
        });
        assertThat(reached).contains(Coverage.Feature.SAVED_BEFORE_A_MOVE, Coverage.Feature.REPAIRED_FROM_A_CHECKPOINT);
    }

    /** The faults fall into every phase, also into moves, checkpoints and the count. A paused node comes back with stale tables. */
    @ParameterizedTest
    @EnumSource
    void everyCountIsExactAfterManyFaults(Kind kind) {
        assertMostResume(seed -> {
            Search search = new Search(kind, seed, seed % 2 == 0 ? Duration.ofMillis(500) : Duration.ofDays(1));
            SplittableRandom random = search.world.random;
            for (int fault = 1;
                    fault <= 12 && (random.nextBoolean() || search.runToPart(fault / 12.0)) && search.runFor(2_000);
                    fault++) {
                List<Peer> absent = List.of();
                switch (random.nextInt(4)) {
                    case 0 -> search.lose();
                    case 1 -> absent = List.of(search.group.get(random.nextInt(search.group.size())));
                    case 2 -> search.world.losesBatches = true;
                    default ->
                        search.attempt.resize(search.world.peers.stream()
                                .sorted(Comparator.comparing(peer -> !peer.equals(search.group.getFirst())))
                                .map(peer -> new Assignment.Member(peer, 1))
                                .toList());
                }
                absent.forEach(peer ->
                        search.world.node(peer).pause(Duration.ofSeconds(2).toNanos()));
                search.runFor(1_500);
                search.group.removeAll(absent);
                search.goOn();
                search.group.addAll(absent);
            }
            return search.finish();
        });
    }

    /** With odd seeds the checkpoint's files turn out to be gone. A second loss follows while the first is repaired, or soon after. */
    @ParameterizedTest
    @EnumSource(names = {"SETS", "FREE_SETS", "ZONES", "WORDS", "HINTED"})
    void lostShardsComeFromTheLastCheckpointIfThatCanBeRead(Kind kind) {
        Set<Coverage.Feature> reached = new HashSet<>();
        assertMostResume(seed -> {
            Search search = new Search(kind, seed, Duration.ofSeconds(1));
            search.runToPart(0.5);
            int commits = search.world.catalog.commits();
            if (search.runUntil(() -> search.world.catalog.commits() > commits) && search.runFor(1_000)) {
                search.lose();
                for (Peer peer : seed % 2 == 1 ? search.group.subList(0, 2) : List.<Peer>of()) {
                    SimulatedDisk disk = search.world.node(peer).disk;
                    disk.names().stream()
                            .filter(name -> name.startsWith("states"))
                            .toList()
                            .forEach(disk::delete);
                }
                search.goOn();
                if (search.runUntil(() -> search.world.coverage.lostShards.containsKey(2L)) && search.runFor(3_000)) {
                    search.lose();
                    search.goOn();
                }
            }
            boolean resumed = search.finish();
            reached.addAll(search.world.coverage.reached);
            return resumed;
        });
        assertThat(reached)
                .contains(
                        Coverage.Feature.REPAIRED_FROM_A_CHECKPOINT, Coverage.Feature.REPAIRED_WITHOUT_AN_UNREAD_FILE);
    }

    @ParameterizedTest
    @EnumSource(names = {"SETS", "HINTED", "SHORT_HISTORY"})
    void aRepairThatLoadsTooFewStatesIsNoticed(Kind kind) {
        Search search = new Search(kind, 0, Duration.ofSeconds(1));
        search.world.space =
                new SmallSpace(forgetful(search.world.space.real()), 1, 0, false, (_, _) -> Optional.empty());
        search.runToPart(0.6);
        search.runToNextCommit();
        search.lose();
        search.goOn();
        search.runUntil(() -> false);

        assertThat(search.attempt.outcome())
                .failsWithin(Duration.ZERO)
                .withThrowableThat()
                .withMessageContaining("do not add up");
        var _ = Defects.drain();
    }

    /** Returns a space whose shards take nothing from a checkpoint in a repair. */
    private static StateSpace forgetful(StateSpace real) {
        return AlteredShards.of(real, "restoreLost", (_, _) -> null);
    }

    /** The survivors have gained states since the checkpoint, with odd seeds by a move too. Each further loss comes in mid-rollback, or before or after the next checkpoint. */
    @ParameterizedTest
    @EnumSource(names = {"PACKED", "HINTED"})
    void anUntimedSearchRollsItsSurvivorsBackAndLoadsOnlyTheOtherShards(Kind kind) {
        List<Integer> loadedShards = new ArrayList<>();
        assertMostResume(seed -> {
            Search search = new Search(kind, seed, Duration.ofMillis(500));
            search.shortenHistory();
            search.runToPart(0.3);
            search.runToNextCommit();
            if (seed % 2 == 1) {
                search.group.add(search.world.peers.getLast());
                search.attempt.resize(search.group.stream()
                        .map(peer -> new Assignment.Member(peer, 1))
                        .toList());
            }
            for (int fault = 0; fault < 5 && search.runFor(fault % 2 == 0 ? 4_000 : 500); fault++) {
                search.restartAndGoOnWithout(search.group.get(search.world.random.nextInt(search.group.size())));
            }
            search.finish();
            loadedShards.addAll(search.world.coverage.rolledBack.values());
            return search.world.coverage.rolledBack.size() > 1;
        });
        assertThat(loadedShards).anyMatch(shards -> shards > 0 && shards < ShardMap.SHARDS / 3);
    }

    /** No shard moves, so the survivors give up nothing, however many faults follow each other. */
    @Test
    void soundOwnersOfAnUntimedSearchKeepAllTheirStates() {
        assertMostResume(seed -> {
            Search search = new Search(Kind.HINTED, seed, Duration.ofMillis(500), MORE_COUNTERS);
            search.startWithoutMoves();
            search.runToPart(0.2);
            search.runToNextCommit();
            for (int fault = 0; fault < 4 && search.runFor(fault % 2 == 0 ? 4_000 : 500); fault++) {
                search.restartAndGoOnWithout(search.group.get(search.world.random.nextInt(search.group.size())));
                search.runUntil(() -> search.world.coverage.reseeded.contains(search.attempts));
            }
            search.finish();
            assertThat(search.world.coverage.rolledBack).isEmpty();
            assertThat(search.world.coverage.lostShards.values()).allMatch(shards -> shards < ShardMap.SHARDS / 2);
            return search.world.coverage.loaded.size() > 1;
        });
    }

    /** No checkpoint follows the one that is restored, so the move lies between that and the fault. */
    @Test
    void shardsThatHaveMovedSinceTheCheckpointAreLoadedInARollback() {
        List<Integer> loadedShards = new ArrayList<>();
        for (long seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
            Search search = new Search(Kind.SHORT_HISTORY, seed, Duration.ofDays(1), MORE_COUNTERS);
            search.world.space = new SmallSpace(
                    AlteredShards.withOneFunction(search.world.space.real()), 4, 0, false, (_, _) -> Optional.empty());
            search.runToPart(0.3);
            search.attempt.suspend();
            search.runUntil(() -> false);

            search.attempt = search.world.startCalmly(search.group.subList(0, 4), List.of());
            search.runUntil(() -> search.attempt.progress().phase() == Progress.Phase.SEARCHING);
            search.world.coverage.reached.clear();
            search.attempt.resize(search.group.stream()
                    .map(peer -> new Assignment.Member(peer, 1))
                    .toList());
            if (search.runUntil(() -> search.world.coverage.reached.contains(Coverage.Feature.GREW))
                    && search.runFor(1_000)) {
                search.group.remove(1);
                search.goOn();
            }
            search.finish();
            loadedShards.addAll(search.world.coverage.rolledBack.values());
        }
        assertThat(loadedShards).anyMatch(shards -> shards > ShardMap.SHARDS / 4);
    }

    /** Each attempt has a random group, so nodes come back with the tables of any earlier one, and coordinators wake after their successors have saved. */
    @ParameterizedTest
    @EnumSource(names = {"PACKED", "HINTED", "SHORT_HISTORY", "SETS", "WORDS"})
    void repairsAmongAllOtherFaultsKeepTheCountAndTheNewestCheckpoint(Kind kind) {
        assertMostResume(seed -> {
            Search search = kind.hasHints() && seed % 4 == 0
                    ? new Search(kind, seed, Duration.ofMillis(100), MORE_COUNTERS)
                    : new Search(kind, seed, Duration.ofMillis(50 << (seed % 5)));
            SearchSimulation world = search.world;
            search.runToPart(0.15);
            search.runToNextCommit();
            for (int fault = 0; fault < 20 && !search.attempt.outcome().isDone(); fault++) {
                Peer some = world.peers.get(world.random.nextInt(NODES));
                runToSomePhase(search);
                disturb(search, some);
                if (!search.runFor(10 << world.random.nextInt(9))) {
                    break;
                }
                strikeAndRegroup(search, some);
                goOnUnlessBroken(search);
            }
            world.peers.forEach(peer -> world.node(peer).disk.full = false);
            if (!search.attempt.outcome().isDone() || search.attempt.outcome().isCompletedExceptionally()) {
                world.timeline.runUntil(
                        () -> world.peers.stream()
                                .allMatch(peer -> world.node(peer).answers()),
                        LIMIT);
                goOnUnlessBroken(search);
            }
            return search.finish();
        });
    }

    private static void runToSomePhase(Search search) {
        BooleanSupplier searches = () -> search.attempt.progress().phase() == Progress.Phase.SEARCHING;
        switch (search.world.random.nextInt(6)) {
            case 0 -> search.runToNextCommit();
            case 1 ->
                search.runUntil(() -> search.world.coverage.rolledBack.containsKey(search.attempts)
                        || search.world.coverage.lostShards.containsKey(search.attempts)
                        || searches.getAsBoolean());
            case 2, 3 -> search.runUntil(searches);
            default -> {}
        }
    }

    private static void disturb(Search search, Peer some) {
        SearchSimulation world = search.world;
        switch (world.random.nextInt(10)) {
            case 0, 1, 2 -> {
                Peer leader = search.group.getFirst();
                search.group.retainAll(List.of(leader));
                world.peers.stream()
                        .filter(peer ->
                                !peer.equals(leader) && world.node(peer).answers() && world.random.nextInt(4) > 0)
                        .forEach(search.group::add);
                search.attempt.resize(search.group.stream()
                        .map(peer -> new Assignment.Member(peer, 1))
                        .toList());
            }
            case 3 -> world.node(some).disk.full = true;
            case 4 -> search.attempt.suspend();
            case 5 -> world.losesBatches = true;
            default -> {}
        }
    }

    private static void strikeAndRegroup(Search search, Peer some) {
        SearchSimulation world = search.world;
        SplittableRandom random = world.random;
        world.peers.forEach(peer -> world.node(peer).disk.full &= random.nextBoolean());
        Peer victim = search.group.get(random.nextInt(search.group.size()));
        switch (random.nextInt(7)) {
            case 0 -> {
                world.node(victim).disk.wipe();
                world.restart(world.node(victim));
            }
            case 1, 2 -> world.restart(world.node(victim));
            case 3, 4 -> world.node(victim).pause(random.nextLong(1, 8_000) * 1_000_000L);
            case 5 -> world.node(some).disk.damageOne(random);
            default -> {}
        }
        search.group.clear();
        world.peers.stream()
                .filter(peer -> world.node(peer).answers()
                        && (peer.equals(victim) ? random.nextBoolean() : random.nextInt(10) > 0))
                .forEach(search.group::add);
        if (search.group.isEmpty()) {
            search.group.add(some);
        }
        Collections.shuffle(search.group, random);
    }

    private static void goOnUnlessBroken(Search search) {
        if (search.attempt.outcome().isCompletedExceptionally()) {
            assertThat(search.attempt.outcome().exceptionNow()).isInstanceOf(InterruptedAttemptException.class);
        }
        search.goOn();
    }

    /** Its checkpoints share the logs of the attempts before, which the deletion of garbage must spare. */
    @ParameterizedTest
    @EnumSource(names = {"HINTED", "SHORT_HISTORY"})
    void aCheckpointThatWasSavedAfterRepairsCanBeLoadedWhole(Kind kind) {
        assertMostResume(seed -> {
            Search search = new Search(kind, seed, Duration.ofMillis(200), MORE_COUNTERS);
            search.runToPart(0.1);
            for (int fault = 0; search.runToNextCommit() && fault <= CheckpointLog.KEPT; fault++) {
                search.restartAndGoOnWithout(search.group.getLast());
            }
            if (search.attempt.outcome().isDone()) {
                search.finish();
                return false;
            }
            search.attempt = search.world.startCalmly(search.group, List.of());
            search.finish();

            assertThat(search.world.coverage.reached).doesNotContain(Coverage.Feature.LOST_A_FILE);
            return search.world.coverage.loaded.size() > CheckpointLog.KEPT;
        });
    }

    /** A survivor that has to roll back cannot tell which of its states are newer than the checkpoint, so all tables are then given up. */
    @ParameterizedTest
    @EnumSource(names = {"HINTED", "SHORT_HISTORY"})
    void aRepairWithoutItsLogsEndsWithTheRightCount(Kind kind) {
        assertMostResume(seed -> {
            Search search = new Search(kind, seed, Duration.ofMillis(500));
            search.runToPart(0.4);
            if (search.runToNextCommit() && search.runFor(500)) {
                search.group.removeLast();
                SimulatedDisk disk = search.world.node(search.group.get(1)).disk;
                disk.names().stream()
                        .filter(name -> name.contains("-log-"))
                        .toList()
                        .forEach(disk::delete);
                search.goOn();
            }
            return search.finish();
        });
    }

    /** Each finding has a single marking, which is looked at once. By the fault it may have moved, or be in a checkpoint. */
    @Test
    void aFindingOutlastsTheNodeThatMadeIt() {
        Task marked = Task.of(Models.markedCounters());
        Set<Coverage.Feature> reached = new HashSet<>();
        for (long seed = FIRST_SEED; seed < FIRST_SEED + 2L * SEEDS; seed++) {
            Search search =
                    new Search(Kind.WORDS, seed, seed % 2 == 0 ? Duration.ofMillis(300) : Duration.ofDays(1), marked);
            search.runToPart(0.4);
            int commits = seed % 2 == 0 ? search.world.catalog.commits() : -1;
            if (search.runUntil(() -> search.world.catalog.commits() > commits) && search.runFor(1_000)) {
                search.lose();
                search.goOn();
            }
            search.finish();
            reached.addAll(search.world.coverage.reached);
        }
        assertThat(reached).contains(Coverage.Feature.MOVED_WORDS, Coverage.Feature.REPAIRED_FROM_A_CHECKPOINT);
    }

    /** Owners on disk divide the states by another function, so the same numbers name other shards there. */
    @Test
    void aCheckpointThatWasSavedOnDiskGivesTheLostShardsAllTheirStates() {
        Set<Coverage.Feature> reached = new HashSet<>();
        assertMostResume(seed -> {
            Search search = new Search(Kind.SETS, seed, Duration.ofSeconds(1));
            SearchSimulation world = search.world;
            SmallSpace roomy = world.space;
            world.space = roomy.demanding(8 * SimulatedSearchNode.MEMORY_BYTES / search.states);
            world.lastResort = true;
            search.attempt = world.startCalmly(search.group, List.of());
            search.runUntil(() -> world.coverage.reached.contains(Coverage.Feature.DIVIDED_SPILLED_GROUP));
            int commits = world.catalog.commits();
            if (search.runUntil(() -> world.catalog.commits() > commits + 1)) {
                world.space = roomy;
                world.checkpointMillis = Duration.ofDays(1).toMillis();
                world.coverage.reached.clear();
                search.attempt = world.startCalmly(search.group, List.of());
                search.runUntil(() -> search.attempt.progress().phase() == Progress.Phase.SEARCHING);
                search.group.add(world.peers.getLast());
                search.attempt.resize(search.group.stream()
                        .map(peer -> new Assignment.Member(peer, 1))
                        .toList());
                if (search.runUntil(() -> world.coverage.reached.contains(Coverage.Feature.GREW))
                        && search.runFor(10_000)) {
                    search.group.remove(1);
                    search.goOn();
                }
            }
            boolean resumed = search.finish();
            reached.addAll(world.coverage.reached);
            return resumed;
        });
        assertThat(reached).contains(Coverage.Feature.REPAIRED_FROM_A_CHECKPOINT);
    }

    @ParameterizedTest
    @EnumSource
    void aSuspendedSearchGoesOnWithTheTablesOfTheNodesThatStay(Kind kind) {
        for (long seed = FIRST_SEED; seed < FIRST_SEED + SEEDS / 2; seed++) {
            Search search = new Search(kind, seed);
            search.runToPart(0.4);
            search.attempt.suspend();
            if (search.runUntil(() -> false)) {
                search.group.removeFirst();
                search.goOn();
            }
            // A task this small may have had no other owner than the node that left.
            assertThat(search.finish()
                            || (kind == Kind.PACKED && search.world.coverage.survivors == 0)
                            || search.attempts == 1)
                    .as("seed %d", seed)
                    .isTrue();
        }
    }

    /** No node that stays has a table, so the checkpoint of the suspension has to hand all over. */
    @ParameterizedTest
    @EnumSource
    void aSuspendedSearchLosesNoStateThoughItsOnlyOwnerLeaves(Kind kind) {
        for (long seed = FIRST_SEED; seed < FIRST_SEED + SEEDS / 2; seed++) {
            Search search = new Search(kind, seed);
            search.attempt.cancel();
            search.attempt = search.world.startCalmly(List.of(search.group.removeFirst()), search.group);
            search.runToPart(0.4);
            search.attempt.suspend();
            assertThat(search.runUntil(() -> false)).isTrue();
            long found = search.attempt.progress().states();

            search.goOn();
            search.runUntil(() -> search.attempt.progress().states() > 0);

            assertThat(search.attempt.progress().states()).isEqualTo(found);
            assertThat(search.attempt.progress().phase()).isIn(Progress.Phase.PREPARING, Progress.Phase.RESTORING);
            search.finish();
        }
    }

    /** The checkpoint has more states than the survivors of the loss, and no later one is saved. */
    @ParameterizedTest
    @EnumSource(names = {"SETS", "FREE_SETS", "ZONES", "WORDS"})
    void aSearchThatWasRestoredKeepsItsTablesAtTheNextLoss(Kind kind) {
        for (long seed = FIRST_SEED; seed < FIRST_SEED + SEEDS / 2; seed++) {
            Search search = new Search(kind, seed);
            search.runToPart(0.5);
            search.attempt.suspend();
            search.runUntil(() -> false);
            search.attempt = search.world.startCalmly(search.group, List.of());
            search.runUntil(() -> search.attempt.progress().phase() == Progress.Phase.SEARCHING);
            search.group.removeLast();
            search.goOn();

            assertThat(search.finish()).as("seed %d", seed).isTrue();
            assertThat(search.world.coverage.reached).contains(Coverage.Feature.REPAIRED_FROM_A_CHECKPOINT);
        }
    }

    /** A repair without a checkpoint may drop an owner's log of states, so that the next checkpoint must write them all. */
    @Test
    void anUntimedSearchResumesFromACheckpointThatItSavedAfterARepair() {
        int restored = 0;
        for (long seed = FIRST_SEED; seed < FIRST_SEED + SEEDS / 2; seed++) {
            Search search = new Search(Kind.PACKED, seed);
            search.runToPart(0.3);
            search.lose();
            search.goOn();
            search.runUntil(() -> search.attempt.progress().phase() == Progress.Phase.SEARCHING);
            search.attempt.suspend();
            if (search.runUntil(() -> false)) {
                search.attempt = search.world.startCalmly(search.group, List.of());
                restored += search.world.coverage.refired.isEmpty() ? 0 : 1;
            }
            search.finish();
        }
        assertThat(restored).isPositive();
    }

    /** Owners on one machine keep their rounds, and those on several leave them, which sorts all markings anew. */
    @Test
    void aSearchThatHasDividedItsStatesAnewSinceItsCheckpointKeepsItsTables() {
        int divided = 0;
        for (long seed = FIRST_SEED; seed < FIRST_SEED + 2L * SEEDS; seed++) {
            Search search = new Search(Kind.FREE_SETS, seed);
            search.attempt.cancel();
            search.attempt = search.world.startCalmly(search.group.subList(0, 1), search.group);
            search.runToPart(0.5);
            search.attempt.suspend();
            search.runUntil(() -> false);
            search.world.coverage.hadFreeOwners = false;
            search.attempt = search.world.startCalmly(search.group, List.of());
            search.runUntil(() -> search.attempt.progress().phase() == Progress.Phase.SEARCHING);
            divided += search.world.coverage.hadFreeOwners ? 1 : 0;
            search.group.removeLast();
            search.goOn();

            assertThat(search.finish()).as("seed %d", seed).isTrue();
            assertThat(search.world.coverage.reached).contains(Coverage.Feature.REPAIRED_FROM_A_CHECKPOINT);
        }
        assertThat(divided).isGreaterThanOrEqualTo(SEEDS);
    }

    /** With even seeds there is no checkpoint, so that only the tables can save it any work. */
    @ParameterizedTest
    @EnumSource(names = {"SETS", "FREE_SETS", "ZONES"})
    void nodesMayBeLostWhilePropertiesAreJudged(Kind kind) {
        assertMostResume(seed -> {
            Task judged = RandomClaims.task(Search.taskOf(kind, seed).model(), seed);
            Search search = new Search(
                    kind,
                    seed,
                    seed % 2 == 0 ? Duration.ofDays(1) : Duration.ofSeconds(1),
                    new Task(
                            judged.model(),
                            judged.entries(),
                            false,
                            judged.claims().subList(0, 3)));
            for (int fault = 0;
                    fault < 3
                            && search.runUntil(() -> search.world.coverage.judging.contains(search.attempts))
                            && search.runFor(5_000);
                    fault++) {
                search.lose();
                search.goOn();
            }
            return search.finish();
        });
    }

    /** After a fault, a search saves once more before it counts. */
    @ParameterizedTest
    @EnumSource(names = {"SETS", "ZONES", "WORDS"})
    void nodesMayBeLostWhileTheStatesAreCounted(Kind kind) {
        assertMostResume(seed -> {
            Search search = new Search(kind, seed);
            search.attempt.expectFaults();
            for (int fault = 0;
                    fault < 3
                            && search.runUntil(() -> search.attempt.progress().phase() == Progress.Phase.COUNTING)
                            && search.runFor(300);
                    fault++) {
                search.lose();
                search.goOn();
            }
            return search.finish();
        });
    }

    /** Otherwise a search would stand still while faults come sooner than a repair ends. */
    @ParameterizedTest
    @EnumSource(names = {"SETS", "PACKED"})
    void aFaultLateInARepairDoesNotUndoIt(Kind kind) {
        Search search = new Search(kind, 13);
        search.runToPart(0.5);
        search.group.removeLast();
        search.goOn();
        search.runUntil(() -> search.world.coverage.reseeded.contains(2L));
        search.goOn();
        search.finish();

        assertThat(search.world.coverage.lostShards.get(3L))
                .as("the shards that are made again")
                .isLessThan(search.world.coverage.lostShards.get(2L));
    }

    @ParameterizedTest
    @EnumSource(names = {"SETS", "ZONES", "WORDS"})
    void theShardsWhoseFilesAreLeftAreLoadedAfterThreeLossesAtOnce(Kind kind) {
        int partly = 0;
        for (long seed = 0; seed < 8; seed++) {
            Search search = new Search(kind, seed, Duration.ofSeconds(1));
            search.runToPart(0.5);
            if (search.runToNextCommit()) {
                List<Peer> before = List.copyOf(search.group);
                IntStream.range(0, 3).forEach(_ -> search.lose());
                int readable = search.world.catalog.readableShardsOf(before);
                search.goOn();
                search.finish();

                // An attempt that loads files without a repair has resumed the whole checkpoint.
                int withoutRepair = search.world.coverage.loadSteps.containsKey(2L) ? ShardMap.SHARDS : 0;
                assertThat(search.world.coverage.restoredShards.getOrDefault(2L, withoutRepair))
                        .as("the loaded shards of seed %d", seed)
                        .isGreaterThanOrEqualTo(readable);
                partly += readable > 0
                                && search.world.coverage.reached.contains(
                                        Coverage.Feature.REPAIRED_WITHOUT_AN_UNREAD_FILE)
                        ? 1
                        : 0;
            }
        }

        assertThat(partly).isPositive();
    }

    @Test
    @KnownIssue(
            because = "without a history, the survivors' hints may rely on any lost state",
            failsWith = "the states that were kept")
    void anUntimedSearchWithoutItsHistoryOutlastsTheLossOfAllCopiesOfAFile() {
        Search search = new Search(Kind.SHORT_HISTORY, 0, Duration.ofMillis(200), MORE_COUNTERS);
        search.startWithoutMoves();
        search.runToPart(0.4);
        search.runToNextCommit();
        List<String> logs = search.world.node(search.group.removeLast()).disk.names().stream()
                .filter(name -> name.contains("-log-"))
                .toList();
        search.world.peers.forEach(peer -> logs.forEach(search.world.node(peer).disk::delete));
        search.goOn();
        search.finish();

        assertThat(search.attempt.outcome().join().work().resumedStates())
                .as("the states that were kept")
                .isPositive();
    }

    /** It has no history by then, so it could not do without any file. */
    @Test
    void anUntimedSearchThatHasLostTwoNodesAtOnceSavesWhatOutlastsTwoMore() {
        assertMostResume(seed -> {
            Search search = new Search(Kind.SHORT_HISTORY, seed, Duration.ofMillis(200), MORE_COUNTERS);
            search.startWithoutMoves();
            search.runToPart(0.1);
            search.runToNextCommit();
            search.group.subList(3, 5).clear();
            search.group.addAll(search.world.peers.subList(5, 7));
            search.goOn();
            if (!search.runToMoreSavedThan(search.world.catalog.savedStates() + search.states / 10)) {
                return search.finish();
            }
            long saved = search.world.catalog.savedStates();
            search.lose();
            search.lose();
            search.goOn();

            assertThat(search.finish()).isTrue();
            assertThat(search.attempt.outcome().join().work().resumedStates()).isGreaterThanOrEqualTo(saved);
            return true;
        });
    }

    /** Each fault takes a node, and comes as soon as the search has saved once since the last. */
    @ParameterizedTest
    @EnumSource(names = {"SETS", "WORDS", "HINTED", "SHORT_HISTORY"})
    void savedWorkGrowsBetweenFaults(Kind kind) {
        for (long seed = FIRST_SEED; seed < FIRST_SEED + SEEDS / 2; seed++) {
            Search search = new Search(kind, seed, Duration.ofMillis(500));

            int faults = 0;
            for (long saved = 0; faults < 1_000 && search.runToMoreSavedThan(saved); faults++) {
                saved = search.world.catalog.savedStates();
                search.restartAndGoOnWithout(search.group.get(search.world.random.nextInt(search.group.size())));
            }

            assertThat(faults).as("the faults of seed %d", seed).isBetween(1, 999);
            search.finish();
        }
    }

    /** Each fault comes after two steps of the load, and the first also takes the tables of a node. */
    @ParameterizedTest
    @EnumSource(names = {"SETS", "ZONES", "WORDS", "HINTED"})
    void aLoadEndsThoughFaultsComeSoonerThanItTakes(Kind kind) {
        int mostFaults = 0;
        for (long seed : new long[] {0, 5}) {
            Search search = kind == Kind.HINTED
                    ? new Search(kind, seed, Duration.ofDays(1), MORE_COUNTERS)
                    : new Search(kind, seed, Duration.ofDays(1), LONG_LINE);
            search.runToPart(0.8);
            search.attempt.suspend();
            search.runUntil(() -> false);
            search.world.peers.forEach(peer -> search.world.restart(search.world.node(peer)));
            search.group.subList(2, search.group.size()).clear();
            long saved = search.world.catalog.savedStates();

            int faults = 0;
            for (;
                    faults == 0 || (faults < 100 && search.attempt.progress().phase() != Progress.Phase.SEARCHING);
                    faults++) {
                if (faults == 1) {
                    search.world.restart(search.world.node(search.group.getLast()));
                }
                search.goOn();
                search.runUntil(() -> search.world
                                        .coverage
                                        .loadSteps
                                        .getOrDefault(search.attempts, Set.of())
                                        .size()
                                > 2
                        || search.attempt.progress().phase() == Progress.Phase.SEARCHING);
            }

            assertThat(faults).as("the attempts of seed %d", seed).isLessThan(100);
            mostFaults = Math.max(mostFaults, faults);
            assertThat(search.attempt.progress().states()).isGreaterThanOrEqualTo(saved);
            search.finish();
        }
        assertThat(mostFaults).isGreaterThan(1);
    }

    @Test
    void onlyTheShardsOfTheLostNodeAreMadeAgain() {
        Search search = new Search(Kind.SETS, 13);
        search.runToPart(0.5);
        search.lose();
        search.goOn();

        assertThat(search.finish()).isTrue();
        assertThat(search.world.coverage.lostShards.get(2L)).isBetween(1, ShardMap.SHARDS / 3);
    }

    @Test
    void tablesThatNoAttemptComesForAreFreed() {
        Search search = new Search(Kind.SETS, 13);
        search.runToPart(0.5);
        search.group.forEach(peer -> search.world.node(peer).host.interrupt("run", 1));

        search.world.timeline.runUntil(() -> false, Duration.ofSeconds(5));
        assertThat(search.group)
                .allMatch(peer -> search.world.node(peer).memory().usedBytes() > 0);
        search.world.timeline.runUntil(() -> false, Duration.ofSeconds(20));
        assertThat(search.group)
                .allMatch(peer -> search.world.node(peer).memory().usedBytes() == 0);
    }

    @Test
    void keptTablesGiveWayToOtherWork() {
        Search search = new Search(Kind.SETS, 13);
        search.runToPart(0.5);
        SimulatedSearchNode node = search.world.node(search.group.getLast());
        node.host.interrupt("run", 1);
        search.world.timeline.runUntil(() -> false, Duration.ofSeconds(2));
        long otherBytes = SimulatedSearchNode.MEMORY_BYTES * 3 / 5;

        node.memory().reserve(otherBytes);
        search.world.timeline.runUntil(() -> false, Duration.ofSeconds(1));

        assertThat(node.memory().usedBytes()).isEqualTo(otherBytes);
    }

    /** Each seed must give the right answer. A fault may come too late, or fall into a move that leaves no shard whole. */
    private static void assertMostResume(LongPredicate resumes) {
        List<String> failures = new ArrayList<>();
        int resumed = 0;
        for (long seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
            try {
                resumed += resumes.test(seed) ? 1 : 0;
            } catch (AssertionError | RuntimeException e) {
                failures.add("seed " + seed + ": " + Ascii.truncate(e.toString(), 400, "..."));
            }
        }
        assertThat(failures).isEmpty();
        assertThat(resumed).isGreaterThanOrEqualTo(SEEDS / 2);
    }
}
