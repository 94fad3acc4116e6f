package org.reachline.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.reachline.check.VerdictLog;
import org.reachline.cluster.jobs.LedgerLimits;
import org.reachline.cluster.protocol.LeaderOrder;
import org.reachline.cluster.protocol.TaskSpec;
import org.reachline.cluster.worker.Engine;
import org.reachline.decide.Decisions;
import org.reachline.explore.Assignment;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Estimate;
import org.reachline.model.task.VerdictsSoFar;
import org.reachline.platform.store.Cbor;
import org.reachline.testing.KnownIssue;

/** How the deciders' tasks are scheduled. Each takes 15 s of one core, and all times are simulated. */
class DecidingTasksTest {
    private static final long HOUR_MILLIS = 3_600_000;
    private static final CheckOptions OPTIONS = CheckOptions.DEFAULT.withVerdictsOnly(true);

    @Test
    void oneEditGetsAllCoresOfOneNodeAndNoneOfAnother() {
        Simulation cluster = deciding(3, 8);
        SimulatedClient client = cluster.submit("ann", OPTIONS, List.of(revision(0)));
        cluster.finish(HOUR_MILLIS);

        assertThat(cluster.attempts)
                .singleElement()
                .satisfies(attempt -> assertThat(attempt.seats)
                        .extracting(Assignment.Member::threads)
                        .containsExactly(8));
        assertThat(client.tookMillis()).isLessThan(5_000);
    }

    @Test
    void aNightKeepsAllCoresOfOneNodeBusy() {
        Simulation cluster = deciding(1, 32);

        assertThat(night(cluster, () -> {})).isLessThan(300 * 15_000 / 32 * 5 / 4);
        assertThat(cluster.attempts)
                .filteredOn(attempt -> !attempt.resumedInPlace)
                .hasSize(300);
    }

    @Test
    void aNightSpreadsOverSmallNodesAndOutlivesTheLossOfSome() {
        Simulation cluster = deciding(400, 1);
        long millis = night(
                cluster,
                () -> cluster.attempts.stream()
                        .limit(20)
                        .map(attempt -> cluster.node(attempt.seats.getFirst().peer()))
                        .filter(node -> !cluster.members.contains(node.peer))
                        .toList()
                        .forEach(SimulatedNode::kill));

        assertThat(millis).isLessThan(60_000);
        assertThat(cluster.attempts).hasSizeGreaterThan(300).allMatch(attempt -> attempt.seats.size() == 1);
    }

    @Test
    void revisionsThatTheFirstWalksShowToBeFaultyDoNotStartLast() {
        assertThat(nightWithFaultyRevisions(true)).isLessThan(nightWithFaultyRevisions(false) * 9 / 10);
    }

    @Test
    void theDecidersOfACountGetNoCoreThatItNeedsUntilItHasProvedLong() {
        Simulation cluster = deciding(1, 1);
        cluster.submit("ann", CheckOptions.DEFAULT, List.of(SimulatedTask.search(0, 1_000, 1)));
        cluster.time.pass(2_000);
        CompletableFuture<LeaderOrder.Reply> reply = askForDeciders(cluster);

        cluster.time.pass(40_000);
        assertThat(cluster.attempts).hasSize(1);
        cluster.time.pass(120_000);
        assertThat(reply).isCompleted();
    }

    @Test
    @KnownIssue(because = "a count has its first minute however hopeless it is", failsWith = "the proofs' verdicts")
    void aHopelessCountDoesNotHoldUpItsVerdicts() {
        Simulation cluster = deciding(1, 1);
        cluster.submit("ann", CheckOptions.DEFAULT, List.of(SimulatedTask.search(0, 1_000_000, 1)));
        cluster.time.pass(2_000);
        CompletableFuture<LeaderOrder.Reply> reply = askForDeciders(cluster);

        cluster.time.pass(55_000);

        assertThat(reply).as("the proofs' verdicts").isCompleted();
    }

    @Test
    void theDecidersOfACountTakeNoCoreFromItsWideSearchButUseThoseThatANarrowOneLeaves() {
        for (int width : new int[] {1, 1_000}) {
            Simulation cluster = deciding(1, 4);
            cluster.submit("ann", CheckOptions.DEFAULT, List.of(SimulatedTask.search(0, 1_000, width)));
            cluster.time.pass(8_000);
            var _ = askForDeciders(cluster);
            cluster.time.pass(4_000);

            assertThat(cluster.attempts).hasSize(width == 1 ? 2 : 1);
        }
    }

    @Test
    void theDecidersOfACountThatHasHardlyBegunLeaveIdleCoresIdle() {
        Simulation cluster = deciding(1, 4);
        cluster.submit("ann", CheckOptions.DEFAULT, List.of(SimulatedTask.search(0, 1_000, 1)));
        cluster.time.pass(1_000);
        var _ = askForDeciders(cluster);

        cluster.time.pass(1_500);
        assertThat(cluster.attempts).hasSize(1);
        cluster.time.pass(5_000);
        assertThat(cluster.attempts).hasSize(2);
    }

    @Test
    void furtherWalksTakeAnIdleNodeButNeverTheCoresOfALongCount() {
        for (int nodes : new int[] {1, 2}) {
            Simulation cluster = deciding(nodes, 1);
            cluster.submit("ann", CheckOptions.DEFAULT, List.of(SimulatedTask.search(0, 1_000, 1)));
            cluster.time.pass(8_000);
            TaskSpec walks =
                    TaskSpec.walking(Cbor.write(SimulatedTask.composition(1, 15)), "", Estimate.UNKNOWN, false);
            CompletableFuture<LeaderOrder.Reply> reply = cluster.nodes.stream()
                    .flatMap(node -> Stream.ofNullable(node.lastDriver))
                    .findFirst()
                    .orElseThrow()
                    .ask(walks, false);
            cluster.time.pass(200_000);

            assertThat(reply.isDone()).isEqualTo(nodes == 2);
        }
    }

    private static CompletableFuture<LeaderOrder.Reply> askForDeciders(Simulation cluster) {
        TaskSpec deciders =
                TaskSpec.deciding(Cbor.write(SimulatedTask.composition(1, 15)), true, "", Estimate.UNKNOWN, false);
        return cluster.nodes.getFirst().lastDriver.ask(deciders, false);
    }

    /** Returns how long the slowest revision took. */
    private static long night(Simulation cluster, Runnable midway) {
        IntStream.range(0, 300).forEach(id -> cluster.submit("owner " + id % 120, OPTIONS, List.of(revision(id))));
        cluster.time.pass(8_000);
        midway.run();
        cluster.finish(HOUR_MILLIS);
        return slowestMillis(cluster);
    }

    private static long slowestMillis(Simulation cluster) {
        return cluster.clients.stream()
                .mapToLong(SimulatedClient::tookMillis)
                .max()
                .orElseThrow();
    }

    /** Returns how long the slowest revision took, of 200 of which every tenth takes a minute. */
    private static long nightWithFaultyRevisions(boolean found) {
        Simulation cluster = deciding(48, 1);
        for (int id = 0; id < 200; id++) {
            boolean faulty = id % 10 == 9;
            SimulatedTask task = SimulatedTask.composition(id, faulty ? 60 : 8).expecting(new Estimate(10_000, 8));
            cluster.submit("owner " + id % 120, OPTIONS, List.of(task));
            cluster.nodes.forEach(node -> node.lastDriver = null);
            assertThat(cluster.time.runUntil(() -> lastDriver(cluster).isPresent(), 1_000))
                    .isTrue();
            Engine.TaskRequests driver = lastDriver(cluster).orElseThrow();
            if (faulty && found) {
                cluster.time.after(
                        5_000,
                        () -> driver.verdictLog()
                                .show(
                                        new VerdictsSoFar(0, 1, 9, List.of(), List.of("takt")),
                                        new VerdictLog.News(
                                                new Decisions(
                                                        0, Map.of(), List.of(), Map.of(), Map.of(), 9, Map.of(), false,
                                                        null),
                                                List.of())));
            }
        }
        cluster.finish(HOUR_MILLIS);
        return slowestMillis(cluster);
    }

    private static Optional<Engine.TaskRequests> lastDriver(Simulation cluster) {
        return cluster.nodes.stream()
                .flatMap(node -> Stream.ofNullable(node.lastDriver))
                .findAny();
    }

    private static SimulatedTask revision(int id) {
        return SimulatedTask.composition(id, 15).expecting(new Estimate(10_000, 8));
    }

    private static Simulation deciding(int nodes, int cores) {
        Simulation cluster = new Simulation(1, nodes, cores, LedgerLimits.DEFAULT);
        cluster.deciding = true;
        cluster.time.pass(3_000);
        return cluster;
    }
}
