package org.reachline.explore.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.explore.Assignment;
import org.reachline.explore.Exploration;
import org.reachline.explore.untimed.PackedSpace;
import org.reachline.model.task.Progress;
import org.reachline.model.task.Task;
import org.reachline.platform.transport.Peer;
import org.reachline.testing.Models;
import org.reachline.testing.Outcomes;

/** The checkpoints of an untimed search share a log, whose first files were copied long ago. */
class LostCopiesTest {
    private final Task task = Task.of(Models.parse("""
            module Counter { place left = 17, done  transition count : left -> done }
            configuration Grid { instance a : Counter  instance b : Counter  instance c : Counter }
            """));

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void checkpointsAfterTheLossOfTheCopiesOutliveTheSearchingNode(boolean comesBackEmpty) {
        packedWorlds().limit(6).forEach(world -> loseKeeperAndLaterSearcher(world, comesBackEmpty));
    }

    @Test
    void filesThatHadNoCopyGetOneWhenAnotherMachineJoins() {
        packedWorlds().limit(3).forEach(world -> {
            Peer searcher = world.peers.getFirst();
            Exploration exploration = world.startCalmly(List.of(searcher), List.of());
            world.timeline.runUntil(() -> world.catalog.commits() == 2, Duration.ofHours(1));
            exploration.resize(
                    List.of(new Assignment.Member(searcher, 1), new Assignment.Member(world.peers.get(1), 1)));
            world.timeline.runUntil(
                    () -> !world.node(world.peers.get(1)).disk.names().isEmpty(), Duration.ofHours(1));
            world.breaches.clear();
            int wanted = world.catalog.commits() + 1;

            world.timeline.runUntil(() -> world.catalog.commits() == wanted, Duration.ofHours(1));

            assertThat(world.catalog.commits()).isEqualTo(wanted);
            assertThat(world.breaches).isEmpty();
        });
    }

    private Stream<SearchSimulation> packedWorlds() {
        return LongStream.iterate(0, seed -> seed + 1)
                .mapToObj(seed -> new SearchSimulation(seed, task, 0, 4))
                .filter(world -> world.space.real() instanceof PackedSpace
                        && world.peers.stream().map(Peer::machine).distinct().count() == 4);
    }

    private void loseKeeperAndLaterSearcher(SearchSimulation world, boolean comesBackEmpty) {
        Peer searcher = world.peers.get(0);
        Peer keeper = world.peers.get(1);
        List<Peer> spares = world.peers.subList(1, 3);
        Exploration first = world.startCalmly(List.of(searcher), spares);
        world.timeline.runUntil(
                () -> world.node(keeper).disk.names().stream()
                                .filter(name -> name.contains("-log-"))
                                .count()
                        > 1,
                Duration.ofHours(1));
        world.node(keeper).disk.wipe();
        if (comesBackEmpty) {
            world.restart(world.node(keeper));
        } else {
            world.node(keeper).pause(Duration.ofDays(1).toNanos());
        }
        int wanted = world.catalog.commits() + 3;
        world.timeline.runUntil(() -> world.catalog.commits() == wanted, Duration.ofHours(1));
        assertThat(first.outcome()).isNotDone();
        world.node(searcher).disk.wipe();
        world.restart(world.node(searcher));

        Exploration second = world.startCalmly(List.of(world.peers.getLast()), spares);
        // The outcome would not tell, since a search that outgrows its encoding later starts again.
        world.timeline.runUntil(() -> second.progress().phase() == Progress.Phase.SEARCHING, Duration.ofHours(1));
        assertThat(second.progress().states()).isGreaterThan(1);
        world.timeline.runUntil(second.outcome()::isDone, Duration.ofHours(1));
        assertThat(second.outcome()).isCompleted();
        Outcomes.assertRight(task, second.outcome().join());
        assertThat(world.breaches).isEmpty();
    }
}
