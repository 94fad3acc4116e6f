package org.reachline.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.model.task.CheckOptions;
import org.reachline.platform.transport.Peer;

/** What a new leader makes of the jobs that it inherits. */
class ChangeOfLeaderTest {
    private static final long HOUR_MILLIS = 3_600_000;
    private static final CheckOptions NO_REUSE =
            new CheckOptions(false, CheckOptions.Method.AUTO, 0, Long.MAX_VALUE, false, 5_000);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSharedTaskCarriesOnThoughItsFirstJobWasCancelled(boolean driverLostToo) {
        Simulation cluster = Simulation.settled(6);
        List<SimulatedTask> shared = List.of(SimulatedTask.composition(0, 60));
        SimulatedClient first = cluster.submit("ann", CheckOptions.DEFAULT, shared);
        cluster.time.pass(2_000);
        List<SimulatedNode> idle =
                cluster.nodes.stream().filter(node -> node.drives == 0).toList();
        SimulatedClient second = cluster.submit("bob", CheckOptions.DEFAULT, shared);
        cluster.time.pass(2_000);
        first.cancelling = true;
        cluster.time.pass(2_000);
        cluster.catalog.elect(cluster.members.getLast());
        idle.stream().filter(node -> driverLostToo && node.drives > 0).forEach(SimulatedNode::kill);
        cluster.finish(HOUR_MILLIS);

        assertThat(second.result().status()).isEqualTo(Status.COMPLETE);
        assertThat(cluster.attempts).hasSize(1);
    }

    @Test
    void aShortJobThatTheLostLeaderHadTakenDoesNotWaitForTheTakeover() {
        Simulation cluster = Simulation.settled(6);
        cluster.time.pass(20_000);
        cluster.readingMillis = 500;
        SimulatedClient client = cluster.submit("ann", NO_REUSE, List.of(SimulatedTask.of(0, 1)));
        cluster.time.pass(300);
        SimulatedNode lost = cluster.node(cluster.catalog.leader());
        lost.kill();
        cluster.catalog.elect(cluster.members.stream()
                .filter(member -> !member.equals(lost.peer))
                .findFirst()
                .orElseThrow());

        assertThat(cluster.time.runUntil(client::done, 2_400)).isTrue();
    }

    @Test
    void allJobsGoOnSoonOnceOnlyTheLostLeaderIsMissing() {
        Simulation cluster = Simulation.settled(6);
        cluster.time.pass(20_000);
        cluster.readingMillis = 500;
        SimulatedClient client = cluster.submit("ann", NO_REUSE, List.of(SimulatedTask.composition(0, 60)));
        cluster.submit("ann", NO_REUSE, List.of(SimulatedTask.composition(1, 60)));
        cluster.time.pass(300);
        SimulatedNode lost = cluster.node(cluster.catalog.leader());
        lost.kill();
        cluster.catalog.elect(cluster.members.stream()
                .filter(member -> !member.equals(lost.peer))
                .findFirst()
                .orElseThrow());

        assertThat(cluster.time.runUntil(() -> cluster.attempts.size() == 2, 2_400))
                .isTrue();
        cluster.finish(HOUR_MILLIS);
        assertThat(client.result().status()).isEqualTo(Status.COMPLETE);
    }

    /** The lost leader's last writes may be on a majority, and yet lack the copy that a start without one member relies on. */
    @Test
    void aNewLeaderServesNothingThatItInheritsUntilItsLeadIsConfirmed() {
        Simulation cluster = Simulation.settled(5);
        SimulatedNode elected = cluster.node(cluster.members.getLast());
        cluster.catalog.elect(elected.peer);
        cluster.catalog.stall(2_000);

        assertThat(cluster.time.runUntil(() -> elected.life().roles.term().isPresent(), 1_900))
                .isFalse();
        assertThat(cluster.time.runUntil(() -> elected.life().roles.term().isPresent(), 1_000))
                .isTrue();
    }

    @Test
    void aWorkerThatIsLateForATakeoverKeepsItsSearchThoughAMemberHasLongBeenDead() {
        Simulation cluster = Simulation.settled(6);
        cluster.node(cluster.members.get(1)).kill();
        cluster.time.pass(HOUR_MILLIS);
        SimulatedClient client = cluster.submit("ann", NO_REUSE, List.of(SimulatedTask.composition(0, 60)));
        cluster.time.pass(10_000);
        Peer worker = cluster.attempts.getFirst().spec.members().getFirst().peer();
        assertThat(worker).isNotIn(cluster.members);

        cluster.node(worker).pause(1_800);
        cluster.catalog.crash(cluster.catalog.leader());
        cluster.catalog.elect(cluster.members.getLast());
        cluster.finish(HOUR_MILLIS);

        assertThat(client.result().status()).isEqualTo(Status.COMPLETE);
        assertThat(cluster.attempts).hasSize(1);
    }

    @Test
    void aShortJobThatIsAnsweredDuringAnElectionDoesNotWaitForTheTakeover() {
        Simulation cluster = Simulation.settled(6);
        cluster.time.pass(20_000);
        SimulatedClient client = cluster.submit("ann", NO_REUSE, List.of(SimulatedTask.composition(0, 0.3)));
        cluster.time.runUntil(() -> !cluster.attempts.isEmpty(), 2_000);
        cluster.catalog.elect(cluster.members.getLast());

        assertThat(cluster.time.runUntil(client::done, 2_400)).isTrue();
        assertThat(client.result().status()).isEqualTo(Status.COMPLETE);
        assertThat(cluster.attempts).hasSize(1);
    }

    /** A power cut leaves the higher numbers only in the checkpoints' marks. Without one, only the workers have them. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTaskGoesOnUnderACatalogWithLowerTerms(boolean powerCut) {
        Simulation cluster = Simulation.settled(5);
        cluster.catalog.elect(cluster.members.getFirst(), 5_000);
        cluster.time.pass(10_000);
        SimulatedClient client = cluster.submit("ann", NO_REUSE, List.of(SimulatedTask.search(0, 1_000, 1)));
        cluster.time.pass(20_000);
        if (powerCut) {
            cluster.nodes.forEach(SimulatedNode::restart);
        } else {
            cluster.catalog.durable.keySet().removeIf(key -> key.startsWith("checkpoints/"));
        }
        cluster.catalog.elect(cluster.members.getLast(), 100);
        cluster.time.pass(20_000);
        cluster.nodes.forEach(SimulatedNode::restart);
        cluster.finish(HOUR_MILLIS);

        assertThat(((Result.Complete) client.result()).states()).isEqualTo(1_000_000_000);
        assertThat(cluster.attempts.stream()
                        .map(attempt -> attempt.spec.number())
                        .toList())
                .hasSizeGreaterThan(1)
                .doesNotHaveDuplicates()
                .isSorted();
    }

    @Test
    void aTimeLimitOutlastsDriversAndLeaders() {
        Simulation cluster = Simulation.settled(3);
        CheckOptions limited =
                new CheckOptions(true, CheckOptions.Method.AUTO, 0, Long.MAX_VALUE, false, 5_000, 100_000, false);
        SimulatedClient client = cluster.submit("ann", limited, List.of(SimulatedTask.search(0, 1_000, 1)));
        for (int cuts = 0; cuts < 2; cuts++) {
            cluster.time.pass(40_000);
            cluster.nodes.forEach(SimulatedNode::restart);
        }
        cluster.finish(HOUR_MILLIS);

        assertThat(client.tookMillis()).isBetween(100_000L, 120_000L);
    }

    @Test
    void aLongTaskThatIsInNoStoreIsNotExploredAgainAfterAPowerCut() {
        Simulation cluster = Simulation.settled(3);
        SimulatedClient client = cluster.submit(
                "ann", NO_REUSE, List.of(SimulatedTask.search(0, 20, 1), SimulatedTask.search(1, 100, 1)));
        cluster.time.pass(40_000);
        cluster.nodes.forEach(SimulatedNode::restart);
        cluster.finish(HOUR_MILLIS);

        assertThat(((Result.Complete) client.result()).states()).isEqualTo(120_000_000);
        assertThat(cluster.attempts)
                .filteredOn(attempt -> attempt.task.id() == 0)
                .hasSize(1);
    }

    @Test
    void theCheckpointsOfAJobThatEndsGoThoughOtherInheritedJobsRunOn() {
        Simulation cluster = Simulation.settled(3);
        cluster.submit("ann", NO_REUSE, List.of(SimulatedTask.composition(0, 1_000)));
        SimulatedClient ending = cluster.submit("bob", NO_REUSE, List.of(SimulatedTask.search(1, 1_000, 1)));
        cluster.time.pass(20_000);
        assertThat(cluster.catalog.durable.keySet()).anyMatch(key -> key.startsWith("checkpoints/"));
        cluster.nodes.forEach(SimulatedNode::restart);
        ending.cancelling = true;
        cluster.time.pass(30_000);

        assertThat(cluster.catalog.durable.keySet()).noneMatch(key -> key.startsWith("checkpoints/"));
        assertThat(cluster.nodes).allMatch(node -> node.storedRuns.isEmpty());
    }

    @Test
    void anInheritedJobIsCountedWhenItEnds() {
        Simulation cluster = Simulation.settled(4);
        cluster.submit("ann", CheckOptions.DEFAULT, List.of(SimulatedTask.composition(0, 20)));
        cluster.time.pass(2_000);
        cluster.catalog.elect(cluster.members.getLast());
        cluster.finish(HOUR_MILLIS);

        Roles.Term term =
                cluster.node(cluster.members.getLast()).life().roles.term().orElseThrow();
        assertThat(term.meters()
                        .timer("reachline.jobs.ended", "status", "complete")
                        .count())
                .isEqualTo(1);
    }
}
