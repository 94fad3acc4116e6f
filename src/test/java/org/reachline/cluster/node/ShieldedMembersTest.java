package org.reachline.cluster.node;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.model.task.CheckOptions;
import org.reachline.platform.transport.Peer;
import org.reachline.testing.KnownIssue;

/** From eight nodes on, a job that crashes every node that it gets leaves the catalog its majority. */
class ShieldedMembersTest {
    private static final int SECONDS = 500;
    private static final int SECONDS_UNTIL_CRASH = 8;
    private static final int SECONDS_TO_RESTART = 10;

    @ParameterizedTest
    @CsvSource({"8, 1", "8, 40", "20, 1", "20, 40"})
    void aJobThatKillsAllItsNodesTakesAtMostOneMemberAtATimeIfTheyAreRestarted(int nodes, int tasks) {
        assertThat(mostMembersDown(nodes, tasks, SimulatedNode::kill, true)).isLessThan(2);
    }

    @ParameterizedTest
    @CsvSource({"8, 1, true", "8, 1, false", "8, 40, true", "8, 40, false", "20, 40, false"})
    void aJobThatBreaksAllItsNodesDownTakesAtMostOneMemberAtATime(int nodes, int tasks, boolean restarted) {
        assertThat(mostMembersDown(nodes, tasks, SimulatedNode::breakDown, restarted))
                .isLessThan(2);
    }

    @Test
    @KnownIssue(because = "it looks like crashes, which must hold up no job", failsWith = "members lost")
    void aJobThatKillsAllItsNodesTakesAtMostOneMemberThoughNobodyRestartsThem() {
        assertThat(mostMembersDown(8, 1, SimulatedNode::kill, false))
                .as("members lost")
                .isLessThan(2);
    }

    @ParameterizedTest
    @CsvSource({"8, 2, true", "8, 2, false", "8, 6, true", "8, 6, false", "8, 40, true", "20, 2, true", "20, 6, false"})
    void revisionsThatAllCrashTheirNodesStallTheCatalogAtMostOnce(int nodes, int revisions, boolean silently) {
        List<Long> down =
                membersDownUnderRevisions(nodes, revisions, silently ? SimulatedNode::kill : SimulatedNode::breakDown);

        assertThat(IntStream.range(1, SECONDS).filter(second -> down.get(second - 1) < 2 && down.get(second) >= 2))
                .hasSizeLessThanOrEqualTo(1);
    }

    @Test
    @KnownIssue(because = "nothing tells them from a sound night before the first crash", failsWith = "members lost")
    void revisionsThatAllCrashTheirNodesAtOnceTakeAtMostOneMember() {
        assertThat(Collections.max(membersDownUnderRevisions(8, 6, SimulatedNode::kill)))
                .as("members lost")
                .isLessThan(2);
    }

    @ParameterizedTest
    @CsvSource({"true, 6", "false, 8"})
    void allMembersWorkAgainFiveMinutesAfterTwoHaveCrashedAndAtOnceIfTheyWereStopped(boolean crashed, int busyAtFirst) {
        Simulation cluster = Simulation.settled(8);
        for (SimulatedNode member : cluster.nodes.subList(1, 3)) {
            Consumer<SimulatedNode> ending = crashed ? SimulatedNode::kill : SimulatedNode::stop;
            ending.accept(member);
            cluster.time.pass(10_000);
            member.restart();
            cluster.time.pass(5_000);
        }
        IntStream.range(0, 8)
                .forEach(id -> cluster.submit(
                        "owner-" + id,
                        CheckOptions.DEFAULT,
                        IntStream.range(10 * id, 10 * id + 10)
                                .mapToObj(task -> SimulatedTask.composition(task, 60))
                                .toList()));

        cluster.time.pass(20_000);
        assertThat(busyNodes(cluster)).hasSize(busyAtFirst);
        cluster.time.pass(330_000);
        assertThat(busyNodes(cluster)).hasSize(8);
    }

    @Test
    void oneMemberStandsInForWorkersThatStayAwayAndLaterAllDo() {
        Simulation cluster = Simulation.settled(8);
        cluster.submit("ann", CheckOptions.DEFAULT, tasks(9));
        cluster.time.pass(5_000);
        cluster.nodes.stream().skip(3).forEach(SimulatedNode::kill);

        cluster.time.pass(20_000);
        assertThat(busyNodes(cluster)).hasSize(1);
        cluster.time.pass(20_000);
        assertThat(busyNodes(cluster)).hasSize(1);
        cluster.time.pass(100_000);
        assertThat(busyNodes(cluster)).hasSize(3);
    }

    @ParameterizedTest
    @CsvSource({"8", "16"})
    void manyJobsUseEveryNodeThoughEachHasOneMemberAtMost(int nodes) {
        Simulation cluster = Simulation.settled(nodes);
        for (int job = 0; job < 2 * nodes; job++) {
            int first = 3 * job;
            cluster.submit(
                    "owner-" + job,
                    CheckOptions.DEFAULT,
                    IntStream.range(first, first + 3)
                            .mapToObj(id -> SimulatedTask.composition(id, 5 + id % 7))
                            .toList());
        }
        int mostBusy = 0;
        while (!cluster.clients.stream().allMatch(SimulatedClient::done)) {
            cluster.time.pass(200);
            mostBusy = Math.max(mostBusy, busyNodes(cluster).size());
            assertThat(cluster.attempts.stream()
                            .filter(attempt -> attempt.running() && cluster.members.contains(firstOf(attempt)))
                            .collect(groupingBy(
                                    attempt -> attempt.spec.job(), mapping(ShieldedMembersTest::firstOf, toSet())))
                            .values())
                    .allMatch(members -> members.size() == 1);
        }

        assertThat(mostBusy).isEqualTo(nodes);
    }

    @Test
    void noJobGetsAMemberWhileTheCatalogCanSpareNone() {
        Simulation cluster = Simulation.settled(9);
        cluster.nodes.get(2).kill();
        cluster.time.pass(5_000);
        IntStream.range(0, 9)
                .forEach(id -> cluster.submit("ann", CheckOptions.DEFAULT, List.of(SimulatedTask.of(id, 1e9))));

        cluster.time.pass(10_000);

        assertThat(busyNodes(cluster)).containsExactlyInAnyOrderElementsOf(cluster.nodes.subList(3, 9));
    }

    @Test
    void aSpreadThatNeedsOneMemberGetsNoMoreThoughTheOtherNodesAreBusier() {
        Simulation cluster = Simulation.settled(13);
        IntStream.range(1, 11)
                .forEach(id -> cluster.submit("bob", CheckOptions.DEFAULT, List.of(SimulatedTask.composition(id, 60))));
        cluster.time.pass(5_000);
        cluster.submit(
                "ann", new CheckOptions(false, CheckOptions.Method.AUTO, 11, Long.MAX_VALUE, false, 5_000), tasks(1));
        cluster.time.pass(5_000);

        assertThat(cluster.attempts.getLast().spec.members())
                .hasSize(11)
                .filteredOn(member -> cluster.members.contains(member.peer()))
                .hasSize(1);
    }

    @Test
    void theMembersWorkAtOnceWhenAllWorkersAreStopped() {
        Simulation cluster = Simulation.settled(8);
        cluster.nodes.stream().skip(3).forEach(SimulatedNode::stop);
        cluster.submit("ann", CheckOptions.DEFAULT, tasks(9));

        cluster.time.pass(5_000);

        assertThat(busyNodes(cluster)).hasSize(3);
    }

    private static long mostMembersDown(int nodes, int tasks, Consumer<SimulatedNode> crash, boolean restarted) {
        Simulation cluster = Simulation.settled(nodes);
        cluster.submit("ann", CheckOptions.DEFAULT, tasks(tasks));
        return Collections.max(membersDownEachSecond(cluster, crash, restarted));
    }

    private static List<Long> membersDownUnderRevisions(int nodes, int revisions, Consumer<SimulatedNode> crash) {
        Simulation cluster = Simulation.settled(nodes);
        IntStream.range(0, revisions)
                .forEach(id -> cluster.submit("owner-" + id, CheckOptions.DEFAULT, List.of(SimulatedTask.of(id, 1e9))));
        return membersDownEachSecond(cluster, crash, true);
    }

    private static List<Long> membersDownEachSecond(
            Simulation cluster, Consumer<SimulatedNode> crash, boolean restarted) {
        Map<SimulatedNode, Integer> busySeconds = new HashMap<>();
        List<Long> down = new ArrayList<>();
        for (int second = 0; second < SECONDS; second++) {
            cluster.time.pass(1_000);
            List<SimulatedNode> busy = busyNodes(cluster);
            for (SimulatedNode node : cluster.nodes) {
                boolean isAlive = node.life().alive();
                int seconds = isAlive && !busy.contains(node) ? 0 : busySeconds.getOrDefault(node, 0) + 1;
                busySeconds.put(node, seconds);
                if (isAlive && seconds >= SECONDS_UNTIL_CRASH) {
                    groupsWith(cluster, node).forEach(crash);
                } else if (!isAlive && restarted && seconds >= SECONDS_UNTIL_CRASH + SECONDS_TO_RESTART) {
                    node.restart();
                    busySeconds.remove(node);
                }
            }
            down.add(cluster.members.stream()
                    .filter(member -> !cluster.node(member).life().alive())
                    .count());
        }
        return down;
    }

    private static List<SimulatedNode> groupsWith(Simulation cluster, SimulatedNode node) {
        return groups(cluster)
                .filter(group -> group.contains(node))
                .flatMap(List::stream)
                .distinct()
                .toList();
    }

    private static List<SimulatedNode> busyNodes(Simulation cluster) {
        return groups(cluster).flatMap(List::stream).distinct().toList();
    }

    private static Stream<List<SimulatedNode>> groups(Simulation cluster) {
        return cluster.attempts.stream()
                .filter(SimulatedAttempt::running)
                .map(attempt -> attempt.group.members().stream()
                        .map(member -> member.node())
                        .filter(node -> node.life().alive())
                        .toList());
    }

    private static Peer firstOf(SimulatedAttempt attempt) {
        return attempt.spec.members().getFirst().peer();
    }

    private static List<SimulatedTask> tasks(int count) {
        return IntStream.range(0, count)
                .mapToObj(id -> SimulatedTask.of(id, 1e9))
                .toList();
    }
}
