package org.reachline.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Throwables;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.reachline.cluster.ClusterStatus;
import org.reachline.cluster.ConflictException;
import org.reachline.cluster.RefusedException;
import org.reachline.cluster.Submission;
import org.reachline.cluster.UnavailableException;
import org.reachline.cluster.leader.ClientRequestHandler;
import org.reachline.cluster.protocol.JobSpec;
import org.reachline.model.task.CheckOptions;
import org.reachline.testing.Models;

/** A cluster grows and shrinks by what its operator sees and says. */
class DrainTest {
    private static final long HOUR_MILLIS = 3_600_000;

    @Test
    void aSearchLeavesADrainedCoordinatorWithoutLossAndNoLaterLeaderUsesThatNode() {
        Simulation cluster = Simulation.settled(6);
        cluster.submit("ann", CheckOptions.DEFAULT, List.of(SimulatedTask.of(0, 3e8)));
        cluster.time.pass(15_000);
        SimulatedAttempt first = cluster.attempts.getLast();
        SimulatedNode drained = cluster.node(first.spec.members().getFirst().peer());
        long states = first.progress().states();

        assertThat(drained.drain()).isFalse();
        assertThat(cluster.time.runUntil(drained::drain, 10_000)).isTrue();
        cluster.time.pass(3_000);
        assertThat(cluster.attempts.getLast().resumedStates).isGreaterThanOrEqualTo(states);

        cluster.node(cluster.catalog.leader()).restart();
        cluster.submit("bob", CheckOptions.DEFAULT, compositions(12));
        while (!cluster.clients.stream().allMatch(SimulatedClient::done)) {
            cluster.time.pass(100);
            assertThat(drained.drain()).isTrue();
        }
        cluster.finish(HOUR_MILLIS);
    }

    @Test
    void aSearchOnAllNodesGoesOnWithoutOneThatIsBeingStoppedAndAnotherSuchJobMayBeSentAgain() {
        Simulation cluster = Simulation.settled(4);
        cluster.time.pass(600_000);
        CheckOptions onAll = RollingUpgradeTest.options(4);
        cluster.submit("ann", onAll, List.of(SimulatedTask.search(0, 3_000, 4)));
        cluster.time.pass(15_000);

        cluster.nodes.getLast().announceStop();
        cluster.time.pass(10_000);

        assertThat(cluster.attempts.getLast().spec.members()).hasSize(3);
        JobSpec another = JobSpec.of(new Submission("key", "bob", "model", Models.sources(""), onAll));
        assertThatThrownBy(() -> cluster.ask(desk -> desk.submit(another)))
                .satisfies(failure -> assertThat(Throwables.getRootCause(failure))
                        .isInstanceOf(RefusedException.class)
                        .hasMessageContaining("3 are up"));
    }

    @Test
    void aNodeThatHoldsCheckpointsIsNotEmptyDuringAnElectionAndAwaitsOnlyThat() {
        Simulation cluster = Simulation.settled(4);
        cluster.submit("ann", RollingUpgradeTest.options(4), List.of(SimulatedTask.search(0, 3_000, 4)));
        cluster.time.pass(120_000);
        SimulatedNode leaving = cluster.nodes.getLast();
        leaving.announceStop();
        cluster.time.pass(20_000);
        assertThat(leaving.life().seated.keySet()).noneMatch(SimulatedAttempt::running);

        cluster.nodes.subList(0, 3).forEach(SimulatedNode::stop);
        cluster.time.pass(6_000);
        assertThat(leaving.drain()).isFalse();
        assertThat(leaving.expectsLeader()).isTrue();

        cluster.time.pass(10_000);
        assertThat(leaving.expectsLeader()).isFalse();

        cluster.nodes.subList(0, 3).forEach(SimulatedNode::restart);
        assertThat(cluster.time.runUntil(leaving::drain, 30_000)).isTrue();
    }

    @Test
    void theMembersTakeTheWorkAndTheStoreOnceAllWorkersAreDrained() {
        Simulation cluster = Simulation.settled(30);
        SimulatedNode member = cluster.nodes.getFirst();
        assertThat(member.storeNodes).doesNotContainAnyElementsOf(cluster.members);

        cluster.nodes.subList(3, 30).forEach(SimulatedNode::drain);
        cluster.time.pass(2_000);
        cluster.submit("ann", CheckOptions.DEFAULT, compositions(3));
        cluster.finish(12_000);

        assertThat(member.storeNodes).containsExactlyInAnyOrderElementsOf(cluster.members);
    }

    @Test
    void aDrainedNodeThatIsStoppedIsNotLostAndWorksAgainAfterItsStart() {
        Simulation cluster = Simulation.settled(4);
        SimulatedNode node = cluster.nodes.getLast();
        node.drain();
        cluster.time.pass(2_000);
        assertThat(cluster.ask(ClientRequestHandler::status).nodes().getLast().draining())
                .isTrue();

        node.stop();
        cluster.time.pass(5_000);
        assertThat(cluster.ask(ClientRequestHandler::status).lost()).isEmpty();

        node.restart();
        cluster.time.pass(3_000);
        assertThat(cluster.ask(ClientRequestHandler::status).nodes())
                .hasSize(4)
                .noneMatch(ClusterStatus.NodeStatus::draining);
    }

    @Test
    void aNodeThatIsToldToEndIsListedAsStoppedAndOneThatIsKilledAsLost() {
        Simulation cluster = Simulation.settled(5);
        cluster.nodes.get(3).stop();
        cluster.time.pass(20_000);
        cluster.nodes.get(4).kill();
        cluster.time.pass(20_000);

        assertThat(cluster.ask(ClientRequestHandler::status).lost())
                .extracting(ClusterStatus.LostNode::stopped)
                .containsExactly(true, false);
    }

    @Test
    void theLastNodeIsNotDrainedThoughTheOthersHaveYetToHearOfTheirDrains() {
        Simulation cluster = Simulation.settled(3);
        List<String> names =
                cluster.nodes.stream().map(node -> node.peer.name()).toList();
        names.subList(0, 2).forEach(name -> cluster.ask(desk -> desk.nodeToDrain(name)));

        assertThatThrownBy(() -> cluster.ask(desk -> desk.nodeToDrain(names.getLast())))
                .hasMessageContaining("the last node that takes work");
    }

    @Test
    void aNodeThatHasYetToJoinANewLeaderIsAskedForAgainAndNotCalledDown() {
        Simulation cluster = Simulation.settled(5);
        SimulatedNode late = cluster.nodes.getLast();
        String name = cluster.ask(ClientRequestHandler::status)
                .nodes()
                .getLast()
                .peer()
                .name();
        SimulatedNode former = cluster.node(cluster.catalog.leader());
        late.stop();
        former.restart();
        assertThat(cluster.time.runUntil(
                        () -> cluster.nodes.subList(0, 3).stream()
                                .anyMatch(node -> node.life().roles.term().isPresent()),
                        10_000))
                .isTrue();

        assertThatThrownBy(() -> cluster.ask(desk -> desk.nodeToDrain(name)))
                .hasCauseInstanceOf(UnavailableException.class);
        cluster.time.pass(60_000);
        assertThatThrownBy(() -> cluster.ask(desk -> desk.nodeToDrain(name)))
                .hasCauseInstanceOf(ConflictException.class);
    }

    @Test
    void theCoresWantedCountJobsWithoutADriverAndTheWidthOfASearch() {
        Simulation cluster = Simulation.settled(3);
        assertThat(coresWanted(cluster)).isZero();

        cluster.submit("ann", CheckOptions.DEFAULT, List.of(SimulatedTask.search(0, 3_000, 70)));
        cluster.time.pass(60_000);
        assertThat(coresWanted(cluster)).isBetween(30, 70);

        IntStream.range(1, 501)
                .forEach(id -> cluster.submit("bob", CheckOptions.DEFAULT, List.of(SimulatedTask.composition(id, 60))));
        cluster.time.pass(5_000);
        assertThat(cluster.ask(ClientRequestHandler::status).backlog().queuedJobs())
                .isGreaterThan(300);
        assertThat(coresWanted(cluster)).isBetween(500, 570);
    }

    private static int coresWanted(Simulation cluster) {
        return cluster.ask(ClientRequestHandler::status).backlog().coresWanted();
    }

    private static List<SimulatedTask> compositions(int count) {
        return IntStream.rangeClosed(1, count)
                .mapToObj(id -> SimulatedTask.composition(id, 8))
                .toList();
    }
}
