package org.reachline.explore.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.Failures;
import org.reachline.explore.Assignment;
import org.reachline.explore.Exploration;
import org.reachline.explore.group.SearchLimits;
import org.reachline.explore.message.Envelope;
import org.reachline.explore.message.SearchMessage;
import org.reachline.explore.message.SearchParty;
import org.reachline.model.Property;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.ClaimSharing;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Progress;
import org.reachline.model.task.Task;
import org.reachline.model.task.Verdict;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.testing.Models;
import org.reachline.testing.Outcomes;
import org.reachline.testing.PlainExplorer;

/** The owners finish their count, and run out of memory while they search backwards for a path. */
class TraceMemoryTest {
    private final Task task = Task.of(Models.parse("""
            module Plant {
              place left = 3000, done, a = 1, b
              transition count : left[1, inf] -> done
              transition one : a[1, inf] -> b }
            configuration Line { instance plant : Plant }
            """));

    @Test
    void theAttemptAsksForMoreMemoryIfThePathIsFoundInNoOtherWay() {
        assertThat(Failures.isOutOfMemory(
                        outcome(true, false).handle((_, failure) -> failure).getNow(null)))
                .isTrue();
    }

    @Test
    void thePathIsFoundOnDiskIfThereIsNoMoreMemory() {
        Outcome outcome = outcome(true, true).getNow(null);

        assertThat(outcome.missingPaths()).isZero();
        Outcomes.assertRight(task, outcome);
    }

    /** The job takes this answer once no attempt is left. */
    @Test
    void theVerdictStandsWithoutThePathIfEvenTheDiskGivesNoRoom() {
        Exploration exploration = explore(true, true, false);
        Outcome known = exploration.interim().orElseThrow();

        assertThat(exploration.outcome()).isDone();
        assertThat(known.complete()).isTrue();
        assertThat(known.shares()).isEqualTo(PlainExplorer.explore(task).shares());
        assertThat(known.missingPaths()).isOne();
    }

    @Test
    void anAttemptOnDiskAsksForMoreMemoryIfAnotherTaskTakesItsOwnAfterEachCount() {
        long states = PlainExplorer.explore(task).work().exploredStates();
        SearchSimulation world = new SearchSimulation(3, task, SimulatedSearchNode.MEMORY_BYTES * 3 / 4 / states, 1);
        world.lastResort = true;
        Exploration exploration = world.startCalmly(world.peers, List.of());
        MemoryAccount otherTask =
                new MemoryAccount(world.node(world.peers.getFirst()).memory());
        Set<Outcome> shown = Sets.newIdentityHashSet();

        world.timeline.runUntil(
                () -> {
                    if (exploration.interim().filter(shown::add).isPresent()) {
                        otherTask.take(otherTask.roomBytes());
                    }
                    if (exploration.progress().phase() == Progress.Phase.TRACING) {
                        otherTask.take(otherTask.roomBytes());
                    } else if (exploration.progress().phase() == Progress.Phase.PREPARING) {
                        otherTask.close();
                    }
                    return exploration.outcome().isDone();
                },
                Duration.ofHours(1));

        assertThat(exploration.outcome()).as("the call for more memory").isCompletedExceptionally();
        assertThat(exploration.outcome().exceptionNow()).hasMessage("out of memory in the search for traces");
        assertThat(exploration.interim().orElseThrow().missingPaths()).isOne();
    }

    @Test
    void aTraceThatAnotherRunHasGivenMeanwhileIsNotMissing() {
        ParsedModel parsed = ModelReader.parse(Models.sources("""
                module Counter { place left = 5, done  transition count : left -> done }
                configuration Grid { instance a : Counter  instance b : Counter }
                property stays : AG a.left  property back : AG EF b.left"""));
        Task grid = Task.of(parsed.model())
                .withClaims(parsed.properties().stream().map(Property::claim).toList());
        SearchSimulation world = new SearchSimulation(1, grid, 0, 2);
        Exploration exploration = world.startCalmly(world.peers, List.of());
        exploration.shareClaims(new ClaimSharing() {
            @Override
            public boolean isSettled(int claim) {
                return claim == 0
                        && exploration
                                .interim()
                                .filter(known -> known.undecidedClaims() == 0)
                                .isPresent();
            }
        });

        world.timeline.runUntil(exploration.outcome()::isDone, Duration.ofHours(1));

        assertThat(exploration.outcome()).isCompleted();
        assertThat(exploration.outcome().resultNow().verdicts().getFirst().lacksTrace())
                .as("the verdict of the first count stands")
                .isTrue();
    }

    /** Smaller slices are no remedy for that, and other nodes are. */
    @Test
    void aDiskThatFillsDuringTheSearchBackwardsEndsTheAttempt() {
        long states = PlainExplorer.explore(task).work().exploredStates();
        SearchSimulation world = new SearchSimulation(3, task, SimulatedSearchNode.MEMORY_BYTES * 3 / states, 1);
        world.lastResort = true;
        Exploration exploration = world.startCalmly(world.peers, List.of());
        world.timeline.runUntil(() -> exploration.interim().isPresent(), Duration.ofHours(1));
        assertThat(exploration.outcome()).isNotDone();

        world.node(world.peers.getFirst())
                .host
                .deliver(new Envelope(
                        "run",
                        1,
                        SearchParty.COORDINATOR,
                        SearchMessage.Failure.noVerdict(NoVerdictException.Reason.DISK_FULL, "full")));
        world.timeline.runUntil(exploration.outcome()::isDone, Duration.ofHours(1));

        assertThat(exploration.outcome()).as("the call for another disk").isCompletedExceptionally();
        assertThat(exploration.outcome().exceptionNow())
                .matches(failure -> Failures.hasReason(failure, NoVerdictException.Reason.DISK_FULL));
    }

    @Test
    void nothingIsRepeatedIfTheCoordinatorFindsThePath() {
        Outcomes.assertRight(task, outcome(false, false).getNow(null));
    }

    @Test
    void theGroupMakesRoomItselfIfItsOtherNodesHaveSome() {
        Task grid = Task.of(Models.parse("""
                module Plant {
                  place lead = 400, ready, a, b, c
                  transition follow : lead -> ready
                  transition turn : 400 * ready -> 17 * a + 17 * b + 17 * c
                  transition countA : a ->  transition countB : b ->  transition countC : c -> }
                configuration Line { instance plant : Plant }
                """));
        long states = PlainExplorer.explore(grid).work().exploredStates();
        SearchSimulation world = new SearchSimulation(3, grid, SimulatedSearchNode.MEMORY_BYTES * 3 / 40 / states, 6);
        // The search stays on one node, which has room for the states but not for their moves.
        world.space = new SmallSpace(
                world.space.real(), 1 << 30, world.space.bytesPerState(), world.space.inRounds(), world.space.scouts());
        world.peers.forEach(peer -> world.node(peer).memory().reserve(SimulatedSearchNode.MEMORY_BYTES * 9 / 10));
        world.lastResort = true;
        // The coordinator has no room for a search of its own.
        world.node(world.peers.getFirst())
                .memory()
                .reserve(SimulatedSearchNode.MEMORY_BYTES - SimulatedSearchNode.MEMORY_BYTES * 9 / 10);

        Exploration exploration = world.startCalmly(world.peers, List.of());
        exploration.resize(world.peers.stream()
                .map(peer -> new Assignment.Member(peer, peer.equals(world.peers.getFirst()) ? 0 : 1))
                .toList());
        // Each move backwards takes some slow messages.
        world.timeline.runUntil(exploration.outcome()::isDone, Duration.ofDays(1));
        Outcome outcome = exploration.outcome().getNow(null);

        assertThat(outcome.missingPaths()).isZero();
        Outcomes.assertRight(grid, outcome);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nodesThatJoinDuringTheCountAreTriedBeforeTheMemoryIsTooSmall(boolean join) {
        ParsedModel parsed = ModelReader.parse(Models.sources("""
                module Plant {
                  place lead = 400, ready, a, b, c
                  transition follow : lead -> ready
                  transition turn : 400 * ready -> 17 * a + 17 * b + 17 * c
                  transition countA : a ->  transition countB : b ->  transition countC : c -> }
                configuration Line { instance plant : Plant }
                property drains : AG EF not plant.a
                """));
        Task grid = new Task(
                parsed.model(),
                List.of(0),
                false,
                List.of(parsed.properties().getFirst().claim()));
        long states = PlainExplorer.explore(Task.of(parsed.model())).work().exploredStates();
        SearchSimulation world = new SearchSimulation(3, grid, SimulatedSearchNode.MEMORY_BYTES * 3 / 40 / states, 6);
        world.peers.forEach(peer -> world.node(peer).memory().reserve(SimulatedSearchNode.MEMORY_BYTES * 9 / 10));
        Exploration exploration = world.startCalmly(world.peers.subList(0, 1), List.of());
        world.timeline.runUntil(() -> exploration.progress().phase() == Progress.Phase.COUNTING, Duration.ofHours(1));
        assertThat(exploration.outcome()).isNotDone();
        if (join) {
            exploration.resize(world.peers.stream()
                    .map(peer -> new Assignment.Member(peer, 1))
                    .toList());
        }
        world.timeline.runUntil(exploration.outcome()::isDone, Duration.ofDays(1));

        if (join) {
            assertThat(exploration.outcome().getNow(null).verdicts())
                    .extracting(Verdict::holds)
                    .containsExactly(true);
        } else {
            assertThat(exploration.outcome().exceptionNow()).matches(Failures::isOutOfMemory);
        }
    }

    @Test
    void aCancelEndsTheTracing() {
        long states = PlainExplorer.explore(task).work().exploredStates();
        SearchSimulation world = new SearchSimulation(3, task, SimulatedSearchNode.MEMORY_BYTES * 3 / 4 / states, 1);
        Exploration exploration = world.startCalmly(world.peers, List.of());
        world.timeline.runUntil(() -> exploration.progress().phase() == Progress.Phase.TRACING, Duration.ofHours(1));
        assertThat(exploration.outcome()).isNotDone();

        exploration.cancel();
        world.timeline.runUntil(exploration.outcome()::isDone, Duration.ofSeconds(1));

        assertThat(exploration.outcome()).isCompletedExceptionally();
    }

    private CompletableFuture<Outcome> outcome(boolean coordinatorFull, boolean lastResort) {
        return explore(coordinatorFull, lastResort, true).outcome();
    }

    private Exploration explore(boolean coordinatorFull, boolean lastResort, boolean roomReturns) {
        long states = PlainExplorer.explore(task).work().exploredStates();
        // With this seed the search backwards begins at once.
        SearchSimulation world = new SearchSimulation(3, task, SimulatedSearchNode.MEMORY_BYTES * 3 / 4 / states, 1);
        world.lastResort = lastResort;
        if (!roomReturns) {
            // A simulation's own limits would wait for that room for ever.
            world.limits = new SearchLimits(
                    1 << 10,
                    1 << 12,
                    4,
                    4,
                    0,
                    1_000_000,
                    0,
                    Long.MAX_VALUE,
                    SearchLimits.DEFAULT.freeSwaps(),
                    0,
                    Long.MAX_VALUE);
        }
        Exploration exploration = world.startCalmly(world.peers, List.of());
        MemoryAccount ballast =
                new MemoryAccount(world.node(world.peers.getFirst()).memory());
        world.timeline.runUntil(
                () -> {
                    if (coordinatorFull && exploration.progress().phase() == Progress.Phase.TRACING) {
                        ballast.take(ballast.roomBytes());
                    } else if (roomReturns) {
                        ballast.close();
                    }
                    return exploration.outcome().isDone();
                },
                Duration.ofHours(1));
        return exploration;
    }
}
