package org.reachline.cluster.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.Counterexample;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.check.VerdictLog;
import org.reachline.cluster.protocol.Protocols;
import org.reachline.cluster.worker.Engine;
import org.reachline.decide.Decisions;
import org.reachline.decide.Ruling;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.VerdictsSoFar;

/** A job's next driver is given the rulings behind every verdict that a client has seen. All times are simulated. */
class ShownVerdictsTest {
    private static final Counterexample FOUND = new Counterexample(
            Counterexample.Kind.INVARIANT,
            "low",
            null,
            "Farm",
            List.of(new Counterexample.Entry(3, List.of("fill"), null)),
            null);

    private final Simulation cluster = Simulation.settled(5);
    private final SimulatedClient client =
            cluster.submit("ann", CheckOptions.DEFAULT, List.of(SimulatedTask.composition(0, 600)));
    private final SimulatedNode first = awaitDriver(cluster);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theLossOfADriverTogetherWithTheLeaderLosesNoShownVerdict(boolean powerCut) {
        showPass(first, 0, 1);
        showPass(first, 1, 1);
        cluster.time.pass(1_000);
        assertThat(client.mostPassesShown).isEqualTo(2);

        List<SimulatedNode> lost = powerCut ? cluster.nodes : List.of(first, leader());
        lost.forEach(SimulatedNode::crash);
        first.lastDriver = null;
        lost.forEach(SimulatedNode::restart);

        assertThat(inheritedBy(awaitDriver(cluster))).containsExactlyInAnyOrder(0, 1);
    }

    @Test
    void aVerdictIsShownOnlyOnceItsRulingIsDurable() {
        cluster.catalog.stall(3_000);
        showPass(first, 0, 1);
        cluster.time.pass(100);
        leader().crash();
        first.crash();
        first.lastDriver = null;

        assertThat(inheritedBy(awaitDriver(cluster))).hasSizeGreaterThanOrEqualTo(client.mostPassesShown);
    }

    @Test
    void whatADriverFindsWithoutALeaderIsKeptByTheNextLeaderOnce() {
        showPass(first, 0, 1);
        cluster.time.pass(1_000);
        leader().crash();
        showPass(first, 1, 1);
        cluster.time.pass(20_000);
        assertThat(client.mostPassesShown).isEqualTo(2);

        first.kill();
        first.lastDriver = null;

        assertThat(inheritedBy(awaitDriver(cluster))).containsExactlyInAnyOrder(0, 1);
    }

    @Test
    void aNewLeaderDoesNotGoBackToADriverThatLacksTheVerdictsOfItsSuccessor() {
        first.pause(30_000);
        first.lastDriver = null;
        SimulatedNode second = awaitDriver(cluster);
        showPass(second, 0, 1);
        cluster.time.pass(1_000);
        cluster.members.forEach(member -> cluster.node(member).crash());
        second.crash();
        second.lastDriver = null;
        cluster.time.pass(30_000);
        cluster.members.forEach(member -> cluster.node(member).restart());

        assertThat(inheritedBy(awaitDriver(cluster))).containsExactly(0);
    }

    @Test
    void aNewLeaderDoesNotGoBackToADriverThatLacksTheLaterVerdictsOfItsPredecessor() {
        Engine.TaskRequests firstDriver = first.lastDriver;
        first.pause(30_000);
        first.lastDriver = null;
        SimulatedNode second = awaitDriver(cluster);
        second.pause(70_000);
        cluster.members.forEach(member -> cluster.node(member).crash());
        cluster.time.pass(30_000);
        cluster.members.forEach(member -> cluster.node(member).restart());
        cluster.time.pass(20_000);
        first.lastDriver = firstDriver;
        showPass(first, 0, 1);
        first.lastDriver = null;
        cluster.time.pass(5_000);
        assertThat(client.mostPassesShown).isEqualTo(1);

        first.crash();
        cluster.members.forEach(member -> cluster.node(member).crash());
        cluster.time.pass(30_000);
        cluster.members.forEach(member -> cluster.node(member).restart());
        cluster.time.pass(20_000);

        assertThat(inheritedBy(drivers(cluster).getFirst())).containsExactly(0);
    }

    @Test
    void aNewLeaderKeepsADriverThatHasAllShownVerdicts() {
        leader().drain();
        showPass(first, 0, 1);
        cluster.time.pass(1_000);
        first.kill();
        first.lastDriver = null;
        SimulatedNode second = awaitDriver(cluster);
        showPass(second, 1, 1);
        cluster.time.pass(1_000);
        second.lastDriver = null;

        leader().crash();
        cluster.time.pass(30_000);

        assertThat(drivers(cluster)).as("the nodes with a new driver").isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void verdictsWaitForTheResultOnceTheCatalogHasNoRoomForTheirRulings(boolean diskIsFull) {
        cluster.catalog.freeBytes = diskIsFull ? 0 : Long.MAX_VALUE;
        showPass(first, 0, 1);
        showPass(first, 1, diskIsFull ? 100_000 : 3_000_000);
        showPass(first, 2, 1);
        cluster.time.pass(5_000);
        cluster.nodes.forEach(SimulatedNode::crash);
        cluster.nodes.forEach(SimulatedNode::restart);
        cluster.time.pass(20_000);

        assertThat(client.mostPassesShown).isEqualTo(1);
    }

    @Test
    void aJobThatHasShownVerdictsWaitsForADriverPastItsTimeLimit() {
        first.lastDriver = null;
        SimulatedClient limited =
                cluster.submit("bob", CheckOptions.DEFAULT.within(20_000), List.of(SimulatedTask.composition(1, 600)));
        SimulatedNode driver = awaitDriver(cluster);
        showPass(driver, 0, 1);
        cluster.time.pass(1_000);
        cluster.nodes.stream().filter(node -> !node.equals(driver)).forEach(SimulatedNode::drain);
        driver.stop();
        cluster.time.pass(40_000);
        assertThat(limited.done()).isFalse();

        driver.restart();

        assertThat(cluster.time.runUntil(limited::done, 30_000)).isTrue();
    }

    @Test
    void aJobThatHasShownVerdictsGetsOneMoreDriverThoughTwoWereKilled() {
        Simulation members = Simulation.settled(3);
        members.node(members.catalog.leader()).drain();
        members.time.pass(1_000);
        SimulatedClient limited =
                members.submit("bob", CheckOptions.DEFAULT.within(10_000), List.of(SimulatedTask.composition(1, 600)));
        SimulatedNode one = awaitDriver(members);
        showPass(one, 0, 1);
        members.time.pass(1_000);
        one.kill();
        one.lastDriver = null;
        SimulatedNode other = awaitDriver(members);
        one.restart();
        members.time.pass(2_000);
        other.kill();
        other.lastDriver = null;

        assertThat(inheritedBy(awaitDriver(members))).containsExactly(0);
        assertThat(members.time.runUntil(limited::done, 30_000)).isTrue();
    }

    @Test
    void verdictsOutlastAnUpgradeThatChangesOnlyTheMessages() {
        showPass(first, 0, 1);
        cluster.time.pass(1_000);
        cluster.nodes.forEach(SimulatedNode::crash);
        first.lastDriver = null;
        cluster.catalog.durable.replaceAll((key, value) -> key.startsWith("notes/")
                ? new String(value, ISO_8859_1)
                        .replace(Protocols.VERSION, "0" + Protocols.VERSION.substring(1))
                        .getBytes(ISO_8859_1)
                : value);
        cluster.nodes.forEach(SimulatedNode::restart);

        assertThat(inheritedBy(awaitDriver(cluster))).containsExactly(0);
    }

    @Test
    void aCancelledJobKeepsWhatItsDriversHaveShownUnderAnyLeader() {
        showPass(first, 0, 1);
        showPass(first, 1, 1);
        cluster.time.pass(1_000);
        cluster.nodes.forEach(SimulatedNode::crash);
        cluster.nodes.forEach(SimulatedNode::restart);

        client.cancelling = true;

        assertThat(cluster.time.runUntil(client::done, 60_000)).isTrue();
        assertThat(client.result()).isInstanceOfSatisfying(Result.Unanswered.class, result -> {
            assertThat(result.status()).isEqualTo(Status.CANCELLED);
            assertThat(result.verdicts().passed()).isEqualTo(2);
            assertThat(result.counterexamples()).containsExactly(FOUND);
        });
    }

    @Test
    void aNewLeaderShowsTheVerdictsBeforeAnyDriverHasToldItOfThem() {
        showPass(first, 0, 1);
        cluster.time.pass(1_000);
        cluster.nodes.forEach(SimulatedNode::crash);
        client.fewestPassesShown = Integer.MAX_VALUE;
        cluster.nodes.forEach(SimulatedNode::restart);
        cluster.time.pass(20_000);

        assertThat(client.fewestPassesShown).isEqualTo(1);
    }

    @Test
    void theRulingsLeaveTheCatalogWithTheirJob() {
        showPass(first, 0, 1);
        cluster.time.pass(1_000);
        assertThat(cluster.catalog.durable.keySet()).anyMatch(key -> key.contains("rulings"));

        cluster.finish(3_600_000);

        assertThat(cluster.catalog.durable.keySet()).noneMatch(key -> key.contains("rulings"));
    }

    /** Shows the passes up to a question's, whose ruling takes about so many bytes when packed. */
    private static void showPass(SimulatedNode driver, int question, int bytes) {
        byte[] noise = new byte[bytes];
        new SplittableRandom(1).nextBytes(noise);
        Ruling pass = new Ruling.Passed(HexFormat.of().formatHex(noise));
        logOf(driver)
                .show(
                        new VerdictsSoFar(question + 1, 0, 9, List.of(), List.of()),
                        new VerdictLog.News(
                                new Decisions(
                                        0,
                                        Map.of(question, pass),
                                        List.of(),
                                        Map.of(),
                                        Map.of(),
                                        9,
                                        Map.of(),
                                        false,
                                        null),
                                List.of(FOUND)));
    }

    private static List<Integer> inheritedBy(SimulatedNode driver) {
        return logOf(driver).shownEarlier().stream()
                .flatMap(news -> news.rulings().keySet().stream())
                .toList();
    }

    private static VerdictLog logOf(SimulatedNode driver) {
        return driver.lastDriver.verdictLog();
    }

    private static SimulatedNode awaitDriver(Simulation cluster) {
        assertThat(cluster.time.runUntil(() -> !drivers(cluster).isEmpty(), 60_000))
                .as("the job gets a driver")
                .isTrue();
        return drivers(cluster).getFirst();
    }

    private static List<SimulatedNode> drivers(Simulation cluster) {
        return cluster.nodes.stream().filter(node -> node.lastDriver != null).toList();
    }

    private SimulatedNode leader() {
        return cluster.node(cluster.catalog.leader());
    }
}
