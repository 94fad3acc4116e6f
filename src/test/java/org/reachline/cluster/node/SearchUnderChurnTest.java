package org.reachline.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.explore.Assignment;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Estimate;
import org.reachline.platform.transport.Peer;

/** A long search on six nodes keeps its group while they fail in turn, unless it is what ends them. */
class SearchUnderChurnTest {
    private static final CheckOptions WITHOUT_CHECKPOINTS =
            new CheckOptions(false, CheckOptions.Method.AUTO, 0, Long.MAX_VALUE, false, 86_400_000, 0, false);

    private final Simulation cluster = Simulation.settled(3);

    @BeforeEach
    void addWorkersOnMachinesOfTheirOwn() {
        IntStream.range(3, 6).forEach(id -> cluster.addNode(new Peer("worker-" + id, "host", id, "own-" + id), 1));
        cluster.time.pass(3_000);
    }

    @Test
    void aSearchWhoseLastStatesComeSlowlyIsNotTakenForWhatEndsItsNodes() {
        cluster.keptStates = states -> states;
        submit(SimulatedTask.search(0, 1e5, 1_000).withBytesPerState(0));
        cluster.time.pass(500_000);

        for (int fault = 0; fault < 8; fault++) {
            long before = attempt().progress().states();
            killAndRestart(lastOwner());
            cluster.time.pass(8_000);

            assertThat(attempt().running()).isTrue();
            assertThat(attempt().group.cores())
                    .as("the cores after fault %d", fault)
                    .isGreaterThanOrEqualTo(5);
            assertThat(attempt().progress().states()).isBetween(before, before + before / 50);
        }
    }

    /** Its processor time grows with each attempt, and so does the count that the leader has last heard. */
    @Test
    void aSearchThatKeepsItsTablesAndEndsANodeAtAboutOneCountIsKeptFromTheMembers() {
        cluster.keptStates = states -> states - states / 6;
        submit(SimulatedTask.search(0, 1e5, 1_000));

        for (int fault = 0; fault < 8; fault++) {
            long deadly = 200_000_000 + fault * 1_000_000L;
            assertThat(cluster.time.runUntil(
                            () -> attempt().running() && attempt().progress().states() >= deadly, 600_000))
                    .isTrue();
            killAndRestart(lastOwner());
        }
        cluster.time.pass(70_000);

        assertThat(cluster.attempts.subList(7, cluster.attempts.size()))
                .isNotEmpty()
                .allSatisfy(late ->
                        assertThat(late.spec.members()).noneMatch(member -> cluster.members.contains(member.peer())));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2, 3, 4, 5})
    void aNodeThatWakesGivesUpItsOldTablesAndStandsInAtTheNextFault(int node) {
        submit(SimulatedTask.search(0, 1e5, 1_000).withBytesPerState(30));
        assertThat(cluster.time.runUntil(
                        () -> attempt().progress().memoryBytes()
                                > 3 * lastOwner().memoryBytes(),
                        600_000))
                .isTrue();
        cluster.keptStates = states -> states - states / 6;
        SimulatedAttempt first = attempt();
        SimulatedNode sleeper = cluster.nodes.get(node);
        sleeper.leftTableBytes.put(first.spec.number(), sleeper.memoryBytes() * 2 / 3);
        sleeper.pause(15_000);
        cluster.time.pass(25_000);
        assertThat(attempt()).isNotSameAs(first);

        lastOwner().kill();
        cluster.time.pass(2_000);

        assertThat(attempt().running()).isTrue();
        assertThat(attempt().spec.members()).hasSize(5);
        assertThat(sleeper.leftTableBytes).isEmpty();
    }

    @Test
    void aSurvivorWhoseCoreIsSharedKeepsItsPlace() {
        submit(SimulatedTask.search(0, 1e5, 1_000).withBytesPerState(10));
        assertThat(cluster.time.runUntil(
                        () -> attempt().progress().memoryBytes()
                                > 2.5 * lastOwner().memoryBytes(),
                        600_000))
                .isTrue();
        cluster.keptStates = states -> states;
        SimulatedNode restarted = cluster.nodes.getLast();
        restarted.kill();
        cluster.time.pass(10_000);
        cluster.keptStates = null;
        SimulatedAttempt search = attempt();
        cluster.submit(
                "bob",
                WITHOUT_CHECKPOINTS,
                List.of(SimulatedTask.composition(1, 30).expecting(new Estimate(500, 1))));
        cluster.time.pass(3_000);
        restarted.restart();
        cluster.time.pass(1_500);
        assertThat(search.seats).hasSize(5);
        Peer shared = attempt().seats.getFirst().peer();
        assertThat(search.seats).anyMatch(member -> member.peer().equals(shared));

        cluster.nodes.subList(1, 5).stream()
                .filter(node -> !node.peer.equals(shared) && node.drives == 0)
                .findFirst()
                .orElseThrow()
                .kill();
        cluster.time.pass(1_000);

        assertThat(attempt().task).isEqualTo(search.task);
        assertThat(attempt().spec.members())
                .as("the next group")
                .anyMatch(member -> member.peer().equals(shared));
    }

    @Test
    void aSurvivorThatIsSlowAtTheFaultKeepsItsPlace() {
        submitAndFillOneNode();
        SimulatedAttempt first = attempt();
        List<SimulatedNode> workers = cluster.nodes.subList(3, 6).stream()
                .filter(node -> !node.peer.equals(first.seats.getFirst().peer()))
                .toList();
        workers.getFirst().measuredSpeed = 0.2;
        cluster.time.pass(1_500);
        assertThat(first.seats).hasSize(6);

        workers.getLast().kill();

        assertThat(cluster.time.runUntil(() -> attempt() != first, 30_000)).isTrue();
        assertThat(attempt().spec.members()).extracting(Assignment.Member::peer).contains(workers.getFirst().peer);
    }

    @Test
    void aSurvivorKeepsItsPlaceThoughItsCoreIsNowDueToOtherWork() {
        submitAndFillOneNode();
        SimulatedAttempt first = attempt();
        cluster.submit(
                "bob",
                WITHOUT_CHECKPOINTS,
                List.of(SimulatedTask.composition(1, 300).expecting(new Estimate(500, 1))));
        cluster.time.pass(2_000);
        List<Peer> group = first.seats.stream().map(Assignment.Member::peer).toList();
        SimulatedNode victim = cluster.nodes.subList(3, 6).stream()
                .filter(node -> group.contains(node.peer))
                .filter(node -> !node.peer.equals(attempt().seats.getFirst().peer()))
                .findFirst()
                .orElseThrow();

        victim.kill();
        cluster.time.pass(10_000);

        assertThat(cluster.attempts)
                .filteredOn(later -> later != first && later.task.equals(first.task))
                .first()
                .satisfies(next -> assertThat(next.spec.members())
                        .extracting(Assignment.Member::peer)
                        .containsAll(group.stream()
                                .filter(peer -> !peer.equals(victim.peer))
                                .toList()));
    }

    /** The leader is lost together with the coordinator, so no node reports the group. */
    @Test
    void aNewLeaderResumesASearchOnTheNodesThatHoldItsTables() {
        cluster.submit(
                "ann",
                CheckOptions.DEFAULT,
                List.of(SimulatedTask.search(0, 1e5, 3).forecast(1)));
        cluster.time.pass(30_000);
        SimulatedAttempt first = attempt();
        List<SimulatedNode> survivors = first.seats.stream()
                .skip(1)
                .map(member -> cluster.node(member.peer()))
                .toList();
        survivors.forEach(node -> node.leftTableBytes.put(first.spec.number(), node.memoryBytes() * 2 / 3));
        cluster.node(first.seats.getFirst().peer()).kill();
        cluster.node(cluster.catalog.leader()).kill();

        assertThat(cluster.time.runUntil(() -> attempt() != first, 30_000)).isTrue();

        assertThat(attempt().spec.members())
                .extracting(Assignment.Member::peer)
                .as("the next group")
                .containsAll(survivors.stream().map(node -> node.peer).toList());
    }

    private void submit(SimulatedTask task) {
        cluster.submit("ann", WITHOUT_CHECKPOINTS, List.of(task.forecast(1)));
        cluster.time.pass(3_000);
    }

    private void submitAndFillOneNode() {
        submit(SimulatedTask.search(0, 1e5, 1_000).withBytesPerState(10));
        assertThat(cluster.time.runUntil(
                        () -> attempt().progress().memoryBytes() > lastOwner().memoryBytes(), 600_000))
                .isTrue();
    }

    private void killAndRestart(SimulatedNode node) {
        node.kill();
        cluster.time.pass(500);
        node.restart();
    }

    private SimulatedAttempt attempt() {
        return cluster.attempts.getLast();
    }

    /** Returns the last of the group that is no member of the catalog. Nodes take turns in that place. */
    private SimulatedNode lastOwner() {
        List<SimulatedNode> workers = attempt().seats.stream()
                .filter(member -> !cluster.members.contains(member.peer()))
                .map(member -> cluster.node(member.peer()))
                .toList();
        return workers.get(cluster.attempts.size() % workers.size());
    }
}
