package org.reachline.explore.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.reachline.explore.shard.Sighting;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Task;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.testing.Models;

final class PathsTest {
    private static final Task COUNTDOWN = Task.of(Models.parse("""
            module Countdown {
              place left = 2000
              transition count : left ->
            }
            configuration C {
              instance n : Countdown
              invariant enough : n.left > 500
            }"""));
    private static final Sighting VIOLATION = new Sighting(new Goal(Goal.Kind.INVARIANT, 0, 0), new int[] {500});
    private static final Sighting DEADLOCK = new Sighting(new Goal(Goal.Kind.DEADLOCK, 0, 0), new int[] {0});
    private static final List<Sighting> BOTH = List.of(VIOLATION, DEADLOCK);

    private final MemoryPool memory = new MemoryPool(64 << 20);
    private final Paths paths = new Paths(COUNTDOWN, memory);

    @Test
    void goalsThatAreSightedOneAfterTheOtherAreTracedBeforeTheSearchEnds() {
        assertThat(paths.advanceBesideSearch(List.of(VIOLATION))).isTrue();
        while (paths.advanceBesideSearch(BOTH)) {}

        assertThat(memory.usedBytes()).isZero();
        assertThat(paths.advanceAfterSearch(BOTH)).isFalse();
        assertThat(lengths(BOTH)).containsExactly(1500, 2000);
        assertThat(lengths(List.of(DEADLOCK))).containsExactly(2000);
    }

    @Test
    void aPathThatGaveItsMemoryToTheSearchIsSoughtAgainAfterwards() {
        paths.advanceBesideSearch(BOTH);
        memory.reserve(33 << 20);

        assertThat(paths.advanceBesideSearch(BOTH)).isFalse();
        assertThat(memory.usedBytes()).isEqualTo(33 << 20);

        memory.release(33 << 20);
        while (paths.advanceAfterSearch(BOTH)) {}
        assertThat(lengths(BOTH)).containsExactly(1500, 2000);
    }

    private List<Integer> lengths(List<Sighting> sightings) {
        return paths.witnesses(sightings).stream()
                .map(witness -> witness.moves().size())
                .toList();
    }
}
