package org.reachline.explore.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.explore.Exploration;
import org.reachline.model.task.Task;
import org.reachline.platform.transport.Peer;
import org.reachline.testing.Models;

/** Three nodes save most of a search and lose power. Two others begin it anew while those are silent. */
class SilentHoldersTest {
    private final Task task = Task.of(Models.parse("""
            module Counter { place left = 24, done  transition count : left -> done }
            configuration Grid { instance a : Counter  instance b : Counter  instance c : Counter }
            """));
    private final SearchSimulation world = new SearchSimulation(1, task, 0, 5);
    private final List<Peer> holders = world.peers.subList(0, 3);
    private final List<Peer> others = world.peers.subList(3, 5);

    @ParameterizedTest
    @CsvSource({"3, 0", "2, 0", "3, 4", "2, 4"})
    void holdersThatAreAwayForMinutesCostNoWork(int absent, int furtherCrashes) {
        long saved = saveAndFallSilent(12_000, absent);
        for (int crash = 0; crash < furtherCrashes; crash++) {
            int commits = world.catalog.commits();
            world.startCalmly(others, holders);
            world.timeline.runUntil(() -> world.catalog.commits() > commits, Duration.ofHours(1));
            assertThat(world.catalog.savedStates()).isLessThan(saved);
            others.forEach(peer -> world.restart(world.node(peer)));
        }

        assertThat(resumedStates(world.startCalmly(others, holders))).isEqualTo(saved);
    }

    @Test
    void aSearchThatHasComeFurtherDoesNotGoBack() {
        saveAndFallSilent(100, 3);

        assertThat(resumedStates(world.startCalmly(others, holders))).isZero();
    }

    private long saveAndFallSilent(long states, int absent) {
        Exploration first = world.startCalmly(holders, List.of());
        world.timeline.runUntil(() -> first.progress().states() > states, Duration.ofHours(1));
        first.suspend();
        world.timeline.runUntil(first.outcome()::isDone, Duration.ofHours(1));
        int commits = world.catalog.commits();
        world.startCalmly(holders, List.of());
        world.timeline.runUntil(() -> world.catalog.commits() > commits, Duration.ofHours(1));
        holders.forEach(peer -> world.restart(world.node(peer)));
        holders.subList(0, absent)
                .forEach(peer -> world.node(peer).pause(Duration.ofMinutes(3).toNanos()));
        return world.catalog.savedStates();
    }

    private long resumedStates(Exploration exploration) {
        return world.awaitRightOutcome(exploration).work().resumedStates();
    }
}
