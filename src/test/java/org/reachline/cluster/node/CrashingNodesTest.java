package org.reachline.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.Status;
import org.reachline.cluster.jobs.LedgerLimits;
import org.reachline.cluster.protocol.TaskEnding;
import org.reachline.model.task.CheckOptions;
import org.reachline.testing.KnownIssue;

/** Crashes never fail work that is not to blame, and work that ends its nodes leaves the catalog its majority. */
class CrashingNodesTest {
    private static final long HOUR_MILLIS = 3_600_000;

    @Test
    void aTaskThatSavesMoreBetweenCrashesOutlastsAnyNumber() {
        Simulation cluster = Simulation.settled(6);
        SimulatedClient client = cluster.submit("ann", CheckOptions.DEFAULT, List.of(SimulatedTask.search(0, 600, 1)));
        for (int crashes = 0; crashes < 40; crashes++) {
            cluster.time.pass(9_000);
            coordinator(cluster).restart();
        }
        cluster.finish(HOUR_MILLIS);

        assertThat(cluster.attempts).hasSizeGreaterThan(40);
        assertThat(client.result().status()).isEqualTo(Status.COMPLETE);
    }

    @Test
    void aTaskThatSavesMoreBetweenBrokenLinksOutlastsAnyNumber() {
        Simulation cluster = Simulation.settled(3);
        SimulatedClient client = cluster.submit("ann", CheckOptions.DEFAULT, List.of(SimulatedTask.search(0, 900, 1)));
        for (int breaks = 0; breaks < 70; breaks++) {
            cluster.time.pass(10_000);
            cluster.attempts.getLast().ending().complete(new TaskEnding.Interrupted("a link broke"));
        }
        cluster.finish(HOUR_MILLIS);

        assertThat(client.result().status()).isEqualTo(Status.COMPLETE);
    }

    @Test
    void aSpreadTaskOutlastsAPartitionBetweenItsNodes() {
        Simulation cluster = Simulation.settled(3);
        SimulatedClient client = cluster.submit(
                "ann",
                new CheckOptions(false, CheckOptions.Method.AUTO, 3, Long.MAX_VALUE, false, 5_000),
                List.of(SimulatedTask.of(0, 1e8)));
        for (int second = 0; second < 1_000; second++) {
            cluster.time.pass(1_000);
            if (cluster.attempts.getLast().spec.members().size() > 1) {
                cluster.attempts.getLast().ending().complete(new TaskEnding.Interrupted("a link broke"));
            }
        }

        assertThat(client.result().status()).isEqualTo(Status.COMPLETE);
    }

    @Test
    void crashesThatDoNotFollowATaskAreNotHeldAgainstIt() {
        Simulation cluster = Simulation.settled(5);
        SimulatedClient client = cluster.submit("ann", CheckOptions.DEFAULT, List.of(SimulatedTask.composition(0, 60)));
        for (int crashes = 0; crashes < 200; crashes++) {
            cluster.time.pass(1_500);
            cluster.nodes.get(3 + crashes % 2).restart();
        }
        cluster.finish(HOUR_MILLIS);

        assertThat(client.result().status()).isEqualTo(Status.COMPLETE);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5, 7, 20})
    void aTaskThatEndsItsNodesTakesAtMostOneMember(int nodes) {
        assertThat(membersLost(nodes, SimulatedNode::breakDown)).isLessThan(2);
    }

    @Test
    void aTaskThatFillsTheHeapOfItsNodesTakesAtMostOneMember() {
        Simulation cluster = Simulation.settled(3);
        cluster.submit("ann", CheckOptions.DEFAULT, List.of(SimulatedTask.composition(0, 60)));
        endCoordinators(cluster, 200, node -> {
            node.heapFull = true;
            cluster.time.pass(1_000);
            node.kill();
        });

        assertThat(deadMembers(cluster)).isOne();
    }

    @Test
    @KnownIssue(
            because = "the end of a whole member looks like a crash, which must hold up no job",
            failsWith = "members lost")
    void aTaskThatEndsItsNodesWithoutASignTakesAtMostOneMember() {
        assertThat(membersLost(5, SimulatedNode::kill)).as("members lost").isLessThan(2);
    }

    @Test
    void aTaskThatEndsANodeWithSeveralJobsTakesAtMostOneMember() {
        Simulation cluster = Simulation.settled(3);
        cluster.submit("bob", CheckOptions.DEFAULT, List.of(SimulatedTask.of(1, 1e9)));
        cluster.time.pass(20_000);
        SimulatedTask deadly = SimulatedTask.composition(0, 60);
        cluster.submit("ann", CheckOptions.DEFAULT, List.of(deadly));
        for (int second = 0; second < 200; second++) {
            cluster.time.pass(1_000);
            cluster.attempts.stream()
                    .filter(attempt -> attempt.task.equals(deadly) && attempt.running())
                    .findAny()
                    .ifPresent(attempt -> cluster.node(
                                    attempt.spec.members().getFirst().peer())
                            .breakDown());
        }

        assertThat(deadMembers(cluster)).as("members lost").isLessThan(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void noJobOfAMemberThatBrokeDownRisksTheMajorityUntilThatIsBack(int member) {
        Simulation cluster = new Simulation(1, 3, 2, LedgerLimits.DEFAULT);
        cluster.time.pass(3_000);
        for (int job = 0; job < 6; job++) {
            cluster.submit("owner-" + job, CheckOptions.DEFAULT, List.of(SimulatedTask.composition(job, 60)));
        }
        cluster.time.pass(15_000);
        SimulatedNode broken = cluster.nodes.get(member);
        List<SimulatedTask> suspects = cluster.attempts.stream()
                .filter(attempt -> attempt.running() && attempt.group.members().contains(broken.life()))
                .map(attempt -> attempt.task)
                .toList();
        int before = cluster.attempts.size();
        broken.breakDown();
        cluster.time.pass(300_000);

        assertThat(suspects).hasSize(2);
        assertThat(cluster.attempts.stream().skip(before)).noneMatch(attempt -> suspects.contains(attempt.task));
        broken.restart();
        cluster.finish(HOUR_MILLIS);
        assertThat(cluster.clients).allMatch(client -> client.result().status() == Status.COMPLETE);
    }

    @Test
    void aTaskThatEndsItsNodesWithoutASignLeavesTheMajorityIfTheyAreRestarted() {
        Simulation cluster = Simulation.settled(5);
        cluster.submit("ann", CheckOptions.DEFAULT, List.of(SimulatedTask.composition(0, 60)));
        endCoordinators(cluster, 600, node -> {
            node.kill();
            assertThat(deadMembers(cluster)).isLessThan(2);
            cluster.time.after(20_000, node::restart);
        });

        assertThat(cluster.attempts).hasSizeGreaterThan(10);
    }

    @Test
    @KnownIssue(
            because = "a first attempt may have every member, and this one ends more than their children",
            failsWith = "members lost")
    void aTaskThatEndsItsWholeGroupLeavesTheMajority() {
        Simulation cluster = Simulation.settled(5);
        cluster.submit("ann", CheckOptions.DEFAULT, List.of(SimulatedTask.of(0, 1e9)));
        cluster.time.pass(20_000);
        List.copyOf(cluster.attempts.getLast().group.members())
                .forEach(member -> member.node().breakDown());

        assertThat(deadMembers(cluster)).as("members lost").isLessThan(2);
    }

    @Test
    void aJobThatEndsItsDriversTakesAtMostOneMemberAndOthersGoOn() {
        assertOthersGoOnBesideAJobThatEndsItsDrivers(SimulatedNode::breakDown);
    }

    @Test
    @KnownIssue(
            because = "the end of a whole member looks like a crash, which must hold up no job",
            failsWith = "members lost")
    void aJobThatEndsItsDriversWithoutASignTakesAtMostOneMemberAndOthersGoOn() {
        assertOthersGoOnBesideAJobThatEndsItsDrivers(SimulatedNode::kill);
    }

    private static void assertOthersGoOnBesideAJobThatEndsItsDrivers(Consumer<SimulatedNode> ending) {
        Simulation cluster = Simulation.settled(6);
        cluster.readingMillis = 2_000;
        cluster.submit("ann", CheckOptions.DEFAULT, List.of());
        for (int second = 0; second < 600; second++) {
            cluster.time.pass(1_000);
            cluster.nodes.stream()
                    .filter(node -> node.drives > 0 && node.life().alive())
                    .forEach(ending);
        }
        SimulatedClient other = cluster.submit("ann", CheckOptions.DEFAULT, List.of(SimulatedTask.of(0, 1e3)));

        assertThat(cluster.members)
                .filteredOn(member -> !cluster.node(member).life().alive())
                .as("members lost")
                .hasSize(1);
        assertThat(cluster.time.runUntil(other::done, 10_000)).isTrue();
    }

    @Test
    void aTaskThatEndsEveryNodeThatReturnsIsGivenUp() {
        Simulation cluster = Simulation.settled(5);
        SimulatedClient client = cluster.submit("ann", CheckOptions.DEFAULT, List.of(SimulatedTask.composition(0, 60)));
        for (int second = 0; second < 3_600 && !client.done(); second++) {
            cluster.time.pass(1_000);
            if (cluster.attempts.getLast().running()) {
                SimulatedNode node = coordinator(cluster);
                node.breakDown();
                node.restart();
            }
        }

        assertThat(client.result().status()).isEqualTo(Status.FAILED);
        assertThat(cluster.attempts)
                .hasSize(30)
                .noneMatch(attempt -> cluster.members.contains(
                        attempt.spec.members().getFirst().peer()));
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5, 14})
    void aTaskThatEndsEveryNodeThatReturnsWithoutASignIsGivenUp(int nodes) {
        Simulation cluster = Simulation.settled(nodes);
        SimulatedClient client = cluster.submit("ann", CheckOptions.DEFAULT, List.of(SimulatedTask.composition(0, 60)));
        endCoordinators(cluster, 3_600, node -> {
            node.kill();
            assertThat(deadMembers(cluster)).isLessThan(2);
            node.restart();
        });

        assertThat(client.done()).as("given up").isTrue();
        assertThat(client.result().status()).isEqualTo(Status.FAILED);
        assertThat(cluster.attempts).hasSizeBetween(30, 40);
    }

    @Test
    @KnownIssue(because = "losses that come so late look like chance", failsWith = "given up after forty losses")
    void aTaskThatTakesTwentyMinutesToEndEachNodeIsGivenUp() {
        Simulation cluster = Simulation.settled(3);
        SimulatedClient client =
                cluster.submit("ann", CheckOptions.DEFAULT, List.of(SimulatedTask.composition(0, 1_000_000)));
        while (cluster.attempts.size() <= 40 && !client.done()) {
            cluster.time.pass(1_200_000);
            endCoordinators(cluster, 1, SimulatedNode::restart);
        }

        assertThat(client.done()).as("given up after forty losses").isTrue();
    }

    @Test
    void aTaskThatEndsItsNodesWithoutASignEndsAnOnlyMemberOnceAndIsGivenUp() {
        Simulation cluster = Simulation.settled(1);
        cluster.addNode(1);
        cluster.addNode(1);
        cluster.time.pass(3_000);
        SimulatedClient client = cluster.submit("ann", CheckOptions.DEFAULT, List.of(SimulatedTask.composition(0, 60)));
        endCoordinators(cluster, 7_200, SimulatedNode::restart);

        assertThat(client.done()).as("given up").isTrue();
        assertThat(client.result().status()).isEqualTo(Status.FAILED);
        assertThat(cluster.attempts)
                .filteredOn(attempt -> cluster.members.contains(
                        attempt.spec.members().getFirst().peer()))
                .hasSize(1);
    }

    @Test
    void aTaskThatIsAlwaysLostBesideTheOneThatEndsTheirNodeIsNotGivenUp() {
        Simulation cluster = new Simulation(1, 3, 4, LedgerLimits.DEFAULT);
        cluster.addNode(8);
        cluster.time.pass(3_000);
        SimulatedTask deadly = SimulatedTask.composition(0, 60);
        cluster.submit("ann", CheckOptions.DEFAULT, List.of(deadly));
        SimulatedClient other = cluster.submit("bob", CheckOptions.DEFAULT, List.of(SimulatedTask.composition(1, 90)));
        endNodesOf(cluster, 3_600, deadly::equals);

        assertThat(other.done()).as("the other job ends").isTrue();
        assertThat(other.result().status()).isEqualTo(Status.COMPLETE);
    }

    @Test
    void twoTasksThatEndTheirNodesWithoutASignAreGivenUp() {
        Simulation cluster = Simulation.settled(5);
        cluster.submit("ann", CheckOptions.DEFAULT, List.of(SimulatedTask.composition(0, 60)));
        endNodesOf(cluster, 200, _ -> true);
        cluster.submit("bob", CheckOptions.DEFAULT, List.of(SimulatedTask.composition(1, 60)));
        endNodesOf(cluster, 5_400, _ -> true);

        assertThat(cluster.clients).as("both jobs are given up").allMatch(SimulatedClient::done);
    }

    /** The second rate hits each try just after its pause. The task is on all nodes, so every crash is one under it. */
    @ParameterizedTest
    @ValueSource(longs = {20_000, 61_000})
    void crashesAtASteadyRateNeverFailATask(long everyMillis) {
        Simulation cluster = Simulation.settled(5);
        SimulatedClient client = cluster.submit(
                "ann",
                new CheckOptions(false, CheckOptions.Method.AUTO, 5, Long.MAX_VALUE, false, HOUR_MILLIS),
                List.of(SimulatedTask.of(0, 2e9).withBytesPerState(0)));
        for (int crashes = 0; crashes < 70; crashes++) {
            cluster.time.pass(everyMillis);
            cluster.nodes.get(1 + crashes % 4).restart();
        }
        cluster.finish(2 * HOUR_MILLIS);

        assertThat(client.result().status()).as("%s", client.result()).isEqualTo(Status.COMPLETE);
    }

    /** Nearly every crash hits a task that has paused, so each might pass for the doing of another. */
    @ParameterizedTest
    @CsvSource({"2, 31000", "12, 15000"})
    void crashesAtASteadyRateFailNoneOfManyTasks(int tasks, long everyMillis) {
        Simulation cluster = Simulation.settled(5);
        for (int task = 0; task < tasks; task++) {
            cluster.submit("owner-" + task, CheckOptions.DEFAULT, List.of(SimulatedTask.composition(task, 200)));
        }
        for (int crashes = 0; crashes * everyMillis < 2 * HOUR_MILLIS; crashes++) {
            cluster.time.pass(everyMillis);
            cluster.nodes.get(1 + crashes % 4).restart();
        }
        cluster.finish(6 * HOUR_MILLIS);

        assertThat(cluster.clients).allMatch(client -> client.result().status() == Status.COMPLETE);
    }

    @Test
    void aTaskOutlastsAnyNumberOfCrashesWithoutProgress() {
        Simulation cluster = Simulation.settled(5);
        SimulatedClient client = cluster.submit("ann", CheckOptions.DEFAULT, List.of(SimulatedTask.composition(0, 60)));
        endCoordinators(cluster, 1_800, SimulatedNode::restart);
        cluster.finish(HOUR_MILLIS);

        assertThat(client.result().status()).as("%s", client.result()).isEqualTo(Status.COMPLETE);
    }

    @Test
    void aTaskOutlastsAnyNumberOfBrokenAttemptsWithoutProgress() {
        Simulation cluster = Simulation.settled(3);
        SimulatedClient client = cluster.submit("ann", CheckOptions.DEFAULT, List.of(SimulatedTask.composition(0, 60)));
        for (int breaks = 0; breaks < 70; breaks++) {
            cluster.time.pass(10_000);
            cluster.attempts.getLast().ending().complete(new TaskEnding.Interrupted("a link broke"));
        }
        cluster.finish(HOUR_MILLIS);

        assertThat(client.result().status()).as("%s", client.result()).isEqualTo(Status.COMPLETE);
    }

    @Test
    void aTaskThatEndsItsNodesWithoutASignIsTriedEverMoreRarely() {
        Simulation cluster = Simulation.settled(5);
        cluster.submit("ann", CheckOptions.DEFAULT, List.of(SimulatedTask.composition(0, 60)));
        endCoordinators(cluster, 7_200, SimulatedNode::restart);

        assertThat(cluster.attempts).hasSizeBetween(31, 70);
    }

    @Test
    void aTaskWhoseFilesBreakOnEveryNodeIsGivenUp() {
        Simulation cluster = Simulation.settled(3);
        SimulatedClient client = cluster.submit("ann", CheckOptions.DEFAULT, List.of(SimulatedTask.composition(0, 60)));
        for (int breaks = 0; breaks < 70; breaks++) {
            cluster.time.pass(10_000);
            cluster.attempts.getLast().ending().complete(new TaskEnding.Interrupted("a file is damaged", true));
        }

        assertThat(client.result().status()).isEqualTo(Status.FAILED);
        assertThat(cluster.attempts).hasSize(60);
    }

    private static long membersLost(int nodes, Consumer<SimulatedNode> ending) {
        Simulation cluster = Simulation.settled(nodes);
        cluster.submit("ann", CheckOptions.DEFAULT, List.of(SimulatedTask.composition(0, 60)));
        endCoordinators(cluster, 1_800, ending);
        return deadMembers(cluster);
    }

    private static void endCoordinators(Simulation cluster, int seconds, Consumer<SimulatedNode> ending) {
        for (int second = 0; second < seconds; second++) {
            cluster.time.pass(1_000);
            if (cluster.attempts.getLast().running()) {
                ending.accept(coordinator(cluster));
            }
        }
    }

    private static void endNodesOf(Simulation cluster, int seconds, Predicate<SimulatedTask> deadly) {
        for (int second = 0; second < seconds; second++) {
            cluster.time.pass(1_000);
            cluster.attempts.stream()
                    .filter(attempt -> attempt.running() && deadly.test(attempt.task))
                    .toList()
                    .forEach(attempt -> cluster.node(
                                    attempt.spec.members().getFirst().peer())
                            .restart());
        }
    }

    private static long deadMembers(Simulation cluster) {
        return cluster.members.stream()
                .filter(member -> !cluster.node(member).life().alive())
                .count();
    }

    private static SimulatedNode coordinator(Simulation cluster) {
        return cluster.node(cluster.attempts.getLast().spec.members().getFirst().peer());
    }
}
