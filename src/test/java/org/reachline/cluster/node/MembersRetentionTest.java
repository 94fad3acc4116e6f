package org.reachline.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.StdErr;
import org.junitpioneer.jupiter.StdIo;
import org.reachline.cluster.jobs.RetentionLedger;
import org.reachline.model.task.CheckOptions;
import org.reachline.platform.transport.Peer;
import org.reachline.testing.RetentionLimits;

/** Which member's retention counts, in a simulated cluster whose job is to be kept for ten minutes. */
class MembersRetentionTest {
    private static final long LONG_MILLIS = 600_000;
    private static final long SHORT_MILLIS = 20_000;

    private final Simulation cluster = new Simulation(1, 6, 1, RetentionLimits.of(Duration.ofMillis(SHORT_MILLIS)));

    @BeforeEach
    void endAJob() {
        restart(cluster.members, LONG_MILLIS);
        cluster.submit("ann", CheckOptions.DEFAULT, List.of(SimulatedTask.of(0, 10)));
        cluster.finish(60_000);
    }

    @Test
    void oneMemberWithALowerValueShortensNothingByLeading() {
        restart(List.of(cluster.members.getLast()), SHORT_MILLIS);
        cluster.catalog.elect(cluster.members.getLast());
        assertKeptForLong();
    }

    @Test
    void workersThatReplaceEveryMemberShortenNothingEvenAfterARestart() {
        List<Peer> workers =
                cluster.nodes.subList(3, 6).stream().map(node -> node.peer).toList();
        restart(workers, SHORT_MILLIS);
        cluster.catalog.members = workers;
        cluster.time.pass(2_000);
        restart(workers, SHORT_MILLIS);
        assertKeptForLong();
    }

    @Test
    void aMemberKeepsItsSayWhileAWorkerStandsInForIt() {
        List<Peer> others = cluster.members.subList(0, 2);
        cluster.node(cluster.members.getLast()).stop();
        cluster.catalog.named = Optional.of(cluster.members);
        cluster.catalog.members = List.of(others.getFirst(), others.getLast(), cluster.nodes.get(3).peer);
        cluster.catalog.elect(others.getFirst());
        cluster.time.pass(2_000);
        restart(cluster.catalog.members, SHORT_MILLIS);
        assertKeptForLong();
    }

    @Test
    void leavingTheOptionOutShortensNothing() {
        restart(cluster.members, RetentionLedger.NOT_GIVEN);
        assertKeptForLong();
    }

    @Test
    void aLowerValueCountsOnceEveryMemberHasStartedWithIt() {
        for (Peer member : cluster.members) {
            cluster.time.pass(2 * SHORT_MILLIS);
            assertThat(holdsResult()).isTrue();
            restart(List.of(member), SHORT_MILLIS);
        }
        assertThat(holdsResult()).isFalse();
    }

    @Test
    void aLowerValueIsTakenBackByLeavingTheOptionOut() {
        List<Peer> mistaken = List.of(cluster.members.getFirst());
        restart(mistaken, SHORT_MILLIS);
        restart(mistaken, RetentionLedger.NOT_GIVEN);
        restart(cluster.members.subList(1, 3), SHORT_MILLIS);
        assertKeptForLong();
    }

    @Test
    void losingTheMembersThatStoodForTheLongerValueShortensNothing() {
        List<Peer> survivor = List.of(cluster.members.getFirst());
        restart(survivor, SHORT_MILLIS);
        cluster.catalog.members = survivor;
        cluster.catalog.elect(survivor.getFirst());
        assertKeptForLong();
    }

    @Test
    void raisingAValueThatWasOverruledShortensNothing() {
        List<Peer> successor = List.of(cluster.nodes.get(3).peer);
        restart(successor, SHORT_MILLIS);
        cluster.catalog.members = successor;
        cluster.catalog.elect(successor.getFirst());
        cluster.time.pass(2_000);
        restart(successor, 2 * SHORT_MILLIS);
        assertKeptForLong();
    }

    /** {@code cluster up} remembers a retention, so it cannot start a member without one. */
    @Test
    @StdIo
    void theWarningNamesAValueByWhichAnOverruledOneComesToCount(StdErr log) {
        List<Peer> successor = List.of(cluster.nodes.get(3).peer);
        restart(successor, SHORT_MILLIS);
        cluster.catalog.members = successor;
        cluster.catalog.elect(successor.getFirst());
        cluster.time.pass(2 * SHORT_MILLIS);
        Matcher advice = Pattern.compile("restart every member with --retention-days (\\S+),")
                .matcher(log.capturedString());
        assertThat(advice.find()).isTrue();

        restart(
                successor,
                Math.round(
                        Double.parseDouble(advice.group(1)) * Duration.ofDays(1).toMillis()));
        assertThat(holdsResult()).isTrue();
        restart(successor, SHORT_MILLIS);

        assertThat(holdsResult()).isFalse();
    }

    @Test
    void theMemberThatHasLengthenedItCannotShortenItAlone() {
        restart(cluster.members, 3 * SHORT_MILLIS);
        restart(List.of(cluster.members.getFirst()), LONG_MILLIS);
        restart(List.of(cluster.members.getFirst()), SHORT_MILLIS);
        assertKeptForLong();
    }

    @Test
    @StdIo
    void nobodyIsToldToGoBackWhileItIsBeingShortened(StdErr log) {
        restart(List.of(cluster.members.getFirst()), SHORT_MILLIS);
        assertThat(log.capturedString())
                .contains("once every member has restarted")
                .doesNotContain("restart every member with");
    }

    private void assertKeptForLong() {
        cluster.time.pass(LONG_MILLIS * 3 / 4);
        assertThat(holdsResult()).isTrue();
        cluster.time.pass(LONG_MILLIS / 2);
        assertThat(holdsResult()).isFalse();
    }

    private void restart(List<Peer> nodes, long retentionMillis) {
        for (Peer node : nodes) {
            cluster.node(node).retentionMillis = retentionMillis;
            cluster.node(node).restart();
        }
        cluster.time.pass(10_000);
    }

    private boolean holdsResult() {
        return cluster.catalog.durable.keySet().stream().anyMatch(key -> key.startsWith("result/"));
    }
}
