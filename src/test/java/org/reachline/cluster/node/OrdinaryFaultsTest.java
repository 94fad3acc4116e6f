package org.reachline.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.model.task.CheckOptions;
import org.reachline.platform.transport.Peer;

/** Shutdowns, restarts and bad nodes hold up no job, and what is held for a reason keeps its limits and gets its nodes back. */
class OrdinaryFaultsTest {
    private static final long HOUR_MILLIS = 3_600_000;

    @Test
    void theNodesOfOneMachineThatAreKilledInTurnCountAsOneLoss() {
        Simulation cluster = Simulation.settled(3);
        SimulatedNode member = cluster.nodes.getLast();
        List<SimulatedNode> workers = IntStream.range(3, 6)
                .mapToObj(id -> cluster.addNode(new Peer("node-" + id, "host", id, member.peer.machine()), 1))
                .toList();
        submitWide(cluster, 0);
        member.kill();
        for (SimulatedNode worker : workers) {
            cluster.time.pass(1_000);
            worker.kill();
        }
        cluster.time.pass(2_000);

        assertThat(cluster.attempts.getLast().running()).isTrue();
        assertThat(cluster.attempts.getLast().group.cores()).isEqualTo(2);
    }

    @Test
    void nodesThatAreToldToStopAreHeldAgainstNoJob() {
        Simulation cluster = Simulation.settled(10);
        submitWide(cluster, 0);
        for (SimulatedNode node : cluster.nodes.subList(2, 10)) {
            node.stop();
            cluster.time.pass(1_000);
        }

        assertThat(cluster.attempts.getLast().running()).isTrue();
        assertThat(cluster.attempts.getLast().group.cores()).isEqualTo(2);
    }

    @Test
    void aJobGoesOnThoughEachNodeThatItMovedToWasKilled() {
        Simulation cluster = Simulation.settled(10);
        SimulatedClient client = cluster.submit("ann", options(0, 0), List.of(SimulatedTask.composition(0, 60)));
        while (cluster.members.stream()
                .allMatch(member -> cluster.node(member).life().alive())) {
            cluster.time.pass(1_000);
            if (cluster.attempts.getLast().running()) {
                coordinator(cluster).kill();
            }
        }
        cluster.finish(200_000);

        assertThat(client.result().status()).isEqualTo(Status.COMPLETE);
    }

    @ParameterizedTest
    @CsvSource({"false, 0", "true, 0", "false, 4", "true, 4"})
    void aJobEndsBesideANodeThatKeepsRestarting(boolean toldToStop, int spread) {
        Simulation cluster = Simulation.settled(4);
        SimulatedClient client = cluster.submit("ann", options(spread, 0), List.of(SimulatedTask.of(0, 1e8)));
        SimulatedNode flapping = cluster.nodes.getLast();
        for (int restarts = 0; restarts < 100 && !client.done(); restarts++) {
            cluster.time.pass(2_000);
            if (toldToStop) {
                flapping.stop();
            }
            flapping.restart();
        }

        assertThat(client.done()).isTrue();
        assertThat(client.result().status()).isEqualTo(Status.COMPLETE);
    }

    @Test
    void aTaskThatLostAMemberDoesWithoutTheOnlyWorkerIfThatKeepsCrashing() {
        Simulation cluster = Simulation.settled(3);
        SimulatedClient client = cluster.submit("ann", options(0, 0), List.of(SimulatedTask.composition(0, 100)));
        cluster.time.pass(2_000);
        SimulatedNode flapping = cluster.addNode(new Peer("worker", "host", 3, "own-machine"), 1);
        cluster.time.pass(3_000);
        coordinator(cluster).kill();
        for (int crashes = 0; crashes < 40 && !client.done(); crashes++) {
            cluster.time.pass(10_000);
            flapping.restart();
        }

        assertThat(cluster.attempts)
                .filteredOn(attempt -> attempt.spec.members().getFirst().peer().equals(flapping.peer))
                .hasSizeBetween(1, 2);
        assertThat(client.result().status()).isEqualTo(Status.COMPLETE);
    }

    @Test
    void aTaskDoesWithoutTwoWorkersThatKeepCrashingInTurn() {
        Simulation cluster = Simulation.settled(3);
        List<SimulatedNode> flapping = IntStream.range(3, 5)
                .mapToObj(id -> cluster.addNode(new Peer("worker-" + id, "host", id, "own-machine-" + id), 1))
                .toList();
        cluster.time.pass(3_000);
        SimulatedClient client = cluster.submit("ann", options(0, 0), List.of(SimulatedTask.composition(0, 100)));
        for (int crashes = 0; crashes < 200 && !client.done(); crashes++) {
            cluster.time.pass(10_000);
            flapping.get(crashes % 2).restart();
        }

        assertThat(client.done()).as("the job ends").isTrue();
        assertThat(client.result().status()).isEqualTo(Status.COMPLETE);
    }

    @ParameterizedTest
    @ValueSource(longs = {1_000, 10_000})
    void theTimeLimitEndsAJobThatGetsNoDriver(long readingMillis) {
        Simulation cluster = Simulation.settled(3);
        cluster.catalog.elect(cluster.members.getLast());
        cluster.time.pass(10_000);
        cluster.readingMillis = readingMillis;
        SimulatedClient client = cluster.submit("ann", options(0, 20_000), List.of(SimulatedTask.composition(0, 60)));
        cluster.time.pass(2_000);
        cluster.nodes.stream()
                .filter(node -> node.drives > 0)
                .findFirst()
                .orElseThrow()
                .breakDown();
        cluster.finish(23_000);

        assertThat(((Result.Unanswered) client.result()).error())
                .isEqualTo("the time limit of 20 s has passed while the job waited for a node");
    }

    @Test
    void aSpreadTaskKeepsItsNumberOfNodesAfterTwoCrashes() {
        Simulation cluster = Simulation.settled(6);
        submitWide(cluster, 4);
        for (int crashes = 0; crashes < 2; crashes++) {
            cluster.nodes.get(3 + crashes).kill();
            cluster.time.pass(1_000);
        }

        assertThat(cluster.attempts)
                .hasSize(3)
                .allMatch(attempt -> attempt.spec.members().size() == 4);
    }

    @Test
    void aSpreadTaskGetsItsNodesBackOnceItIsCleared() {
        Simulation cluster = Simulation.settled(5);
        submitWide(cluster, 4);
        cluster.nodes.getLast().breakDown();
        cluster.time.pass(1_000);
        assertThat(cluster.attempts.getLast().spec.members()).hasSize(1);

        cluster.time.pass(15_000);

        assertThat(cluster.attempts.getLast().spec.members()).hasSize(4);
    }

    @Test
    void aSpreadTaskGetsItsNodesBackIfItNeedsTheirMemory() {
        Simulation cluster = Simulation.settled(4);
        SimulatedClient client = cluster.submit(
                "ann", options(4, 0), List.of(SimulatedTask.of(0, 3.3e6).withBytesPerState(2_500)));
        cluster.time.pass(500);
        cluster.nodes.getLast().breakDown();
        cluster.nodes.getLast().restart();
        cluster.finish(HOUR_MILLIS);

        assertThat(client.result().status()).isEqualTo(Status.COMPLETE);
        assertThat(cluster.attempts).noneMatch(attempt -> attempt.spec.maySpill());
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true"})
    void theLossOfANodeThatATaskHasLeftIsOnlyToldToItsCoordinator(boolean newLeaderBefore, boolean newLeaderAtOnce) {
        Simulation cluster = Simulation.settled(6);
        submitWide(cluster, 0);
        SimulatedAttempt wide = cluster.attempts.getLast();
        SimulatedNode leaver = takeANodeFrom(wide, cluster);
        if (newLeaderBefore) {
            cluster.catalog.elect(cluster.members.get(1));
            cluster.time.pass(8_000);
        }
        if (newLeaderAtOnce) {
            cluster.catalog.crash(cluster.catalog.leader());
            cluster.catalog.elect(cluster.members.get(1));
        }
        leaver.kill();
        cluster.time.pass(newLeaderAtOnce ? 8_000 : 1_000);

        assertThat(wide.lostLeavers).containsExactly(leaver.peer);
        assertThat(wide.running()).isTrue();
    }

    @Test
    void aTaskIsToldOfANodeThatItHasLeftAndThatRestartsDuringATakeover() {
        Simulation cluster = Simulation.settled(6);
        submitWide(cluster, 0);
        SimulatedAttempt wide = cluster.attempts.getLast();
        SimulatedNode leaver = takeANodeFrom(wide, cluster);

        cluster.catalog.crash(cluster.catalog.leader());
        leaver.restart();
        cluster.catalog.elect(cluster.members.get(1));
        cluster.time.pass(8_000);

        assertThat(wide.running()).isTrue();
        assertThat(wide.lostLeavers).as("the losses that it is told of").contains(leaver.peer);
    }

    @Test
    void aMemberStandsInForWorkersThatCrashUnderLoad() {
        assertATaskEndsBesideFrailWorkers(Simulation.settled(3));
    }

    @Test
    void aTaskDoesWithoutCrashingWorkersThoughNoMemberCanBeSpared() {
        assertATaskEndsBesideFrailWorkers(Simulation.settled(1));
    }

    @Test
    void aSpreadTaskDoesWithoutANodeWhoseDiskHangs() {
        Simulation cluster = Simulation.settled(4);
        cluster.nodes.getLast().diskHangs = true;
        cluster.time.pass(1_000);
        cluster.submit("ann", options(4, 0), List.of(SimulatedTask.of(0, 1e7)));
        cluster.finish(HOUR_MILLIS);

        assertThat(cluster.attempts)
                .singleElement()
                .matches(attempt -> attempt.spec.members().size() == 3);
    }

    @Test
    void aSpeculativeTaskThatANewDriverDoesNotAskForIsWithdrawn() {
        Simulation cluster = Simulation.settled(4);
        SimulatedTask needless = SimulatedTask.search(1, 1_000, 1).neverEntered();
        cluster.submit("ann", options(0, 0), List.of(SimulatedTask.search(0, 1_000, 1), needless));
        assertThat(cluster.time.runUntil(() -> cluster.attempts.size() == 2, 1_000))
                .isTrue();
        cluster.speculating = false;
        cluster.nodes.stream().filter(node -> node.drives > 0).toList().forEach(SimulatedNode::restart);
        cluster.time.pass(20_000);
        assertThat(cluster.attempts).filteredOn(SimulatedAttempt::running).hasSize(2);

        cluster.time.pass(60_000);

        assertThat(cluster.attempts)
                .filteredOn(SimulatedAttempt::running)
                .singleElement()
                .matches(attempt -> attempt.task.entered());
    }

    @Test
    void lossesThatHitOtherJobsTooKeepNoTaskFromTheMembers() {
        Simulation cluster = Simulation.settled(3);
        List<SimulatedNode> workers = IntStream.of(3, 4)
                .mapToObj(id -> cluster.addNode(new Peer("worker-" + id, "host", id, "machine-" + id), 4))
                .toList();
        cluster.time.pass(3_000);
        IntStream.range(0, 3)
                .forEach(job ->
                        cluster.submit("owner-" + job, options(0, 0), List.of(SimulatedTask.composition(job, 600))));
        cluster.time.pass(5_000);
        workers.getFirst().kill();
        cluster.time.pass(5_000);
        workers.getLast().kill();

        cluster.time.pass(5_000);

        assertThat(cluster.attempts).filteredOn(SimulatedAttempt::running).hasSize(3);
    }

    @Test
    void aDriverThatOnlyWaitedOnTwoKilledWorkersIsNotKeptFromTheMembers() {
        Simulation cluster = Simulation.settled(1);
        List<SimulatedNode> workers = IntStream.of(1, 2)
                .mapToObj(id -> cluster.addNode(new Peer("worker-" + id, "host", id, "machine-" + id), 4))
                .toList();
        cluster.time.pass(3_000);
        cluster.submit("ann", options(0, 0), List.of(SimulatedTask.of(0, 1e9).forecast(1)));
        for (int loss = 0; loss < workers.size(); loss++) {
            cluster.time.pass(20_000);
            assertThat(workers.stream()
                            .filter(node -> node.drives > 0 && node.life().alive()))
                    .singleElement()
                    .satisfies(SimulatedNode::kill);
        }

        cluster.time.pass(2_000);

        assertThat(cluster.members).anyMatch(member -> cluster.node(member).drives > 0);
    }

    @Test
    void anAttemptIsToldForHowLongTheHoldersOfItsCheckpointHaveBeenAway() {
        Simulation cluster = Simulation.settled(6);
        submitWide(cluster, 0);
        cluster.time.pass(15_000);
        SimulatedNode gone = cluster.nodes.getLast();
        gone.kill();
        cluster.time.pass(20_000);
        cluster.nodes.get(4).restart();
        cluster.time.pass(5_000);

        assertThat(cluster.attempts.getLast().spec.absentMillis().get(gone.peer.name()))
                .isBetween(15_000L, 25_000L);
    }

    private static void assertATaskEndsBesideFrailWorkers(Simulation cluster) {
        IntStream.of(3, 4).forEach(id -> cluster.addNode(new Peer("frail-" + id, "host", id, "rack-" + id), 2));
        cluster.time.pass(3_000);
        SimulatedClient client = cluster.submit("ann", options(0, 0), List.of(SimulatedTask.composition(0, 100)));
        for (int look = 0; look < 200 && !client.done(); look++) {
            cluster.time.pass(10_000);
            SimulatedNode busy = coordinator(cluster);
            if (cluster.attempts.getLast().running() && !cluster.members.contains(busy.peer)) {
                busy.restart();
            }
        }

        assertThat(client.done()).as("the job ends").isTrue();
        assertThat(client.result().status()).isEqualTo(Status.COMPLETE);
        assertThat(cluster.attempts).hasSizeGreaterThan(2);
    }

    private static SimulatedNode takeANodeFrom(SimulatedAttempt wide, Simulation cluster) {
        cluster.time.pass(3_000);
        assertThat(wide.group.cores()).isEqualTo(6);
        cluster.submit("bob", options(5, 0), List.of(SimulatedTask.of(1, 1e9)));
        assertThat(cluster.time.runUntil(() -> wide.group.cores() == 1, 20_000)).isTrue();
        return cluster.nodes.reversed().stream()
                .filter(node -> !wide.group.members().contains(node.life()))
                .findFirst()
                .orElseThrow();
    }

    private static void submitWide(Simulation cluster, int spread) {
        cluster.time.pass(1_000);
        cluster.submit(
                "ann", options(spread, 0), List.of(SimulatedTask.of(0, 1e9).forecast(1)));
        cluster.time.pass(2_000);
    }

    private static SimulatedNode coordinator(Simulation cluster) {
        return cluster.node(cluster.attempts.getLast().spec.members().getFirst().peer());
    }

    private static CheckOptions options(int spread, long timeLimitMillis) {
        return new CheckOptions(
                false, CheckOptions.Method.AUTO, spread, Long.MAX_VALUE, false, 5_000, timeLimitMillis, false);
    }
}
