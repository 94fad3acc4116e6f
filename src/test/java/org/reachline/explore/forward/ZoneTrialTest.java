package org.reachline.explore.forward;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.check.TaskSpaces;
import org.reachline.explore.Exploration;
import org.reachline.explore.node.LocalExplorer;
import org.reachline.explore.shard.EncodingTrial;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.CheckOptions.Method;
import org.reachline.model.task.Share;
import org.reachline.model.task.Task;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.semantics.step.Nets;
import org.reachline.states.symbolic.ClockSetKind;
import org.reachline.testing.Models;

final class ZoneTrialTest {
    /** The lamp's exact loop speaks against zones, but is never entered. */
    private static final Task LINE = Task.of(Models.parse("""
            module Robot(lo, hi) { place idle = 1, busy
              transition go : idle[0, 900] -> busy  transition end : busy[lo, hi] -> idle }
            module Lamp { place lit  transition blink : lit[5, 5] -> lit }
            configuration Line { instance a : Robot(1000, 1300)  instance b : Robot(1700, 2100)
              instance c : Robot(2300, 2900)  instance d : Robot(400, 500)  instance lamp : Lamp }"""));

    private final MemoryPool pool = new MemoryPool(1 << 30);

    @Test
    void aSearchThatBeganWithDiagramsEndsWithZonesAndTheirCount(@TempDir Path folder) {
        assertThat(ClockSetKind.suiting(new Nets(LINE))).isEqualTo(ClockSetKind.DIAGRAMS);
        byte[] task = CanonicalTask.of(LINE).bytes();
        try (LocalExplorer explorer = new LocalExplorer(folder, pool, new TaskSpaces())) {
            List<Share> forced = explorer.start(task, optionsOf(Method.ZONES), 1)
                    .outcome()
                    .join()
                    .shares();
            Exploration turning = explorer.start(task, optionsOf(Method.EXPLORE), 1);

            assertThat(turning.outcome().join().shares()).isEqualTo(forced);
            assertThat(turning.progress().zones())
                    .isPositive()
                    .isLessThan(turning.progress().states());
        }
    }

    @Test
    void zonesWinOnlyAgainstASearchWithFewerStates() {
        long searchWork = 1L << 40;
        try (EncodingTrial trial = new ClockSetSpace(LINE)
                .trialOfZones(new byte[0], CheckOptions.DEFAULT, pool)
                .orElseThrow()) {
            assertThat(trial.advance(1_000, 1, 1)).isFalse();
            assertThat(trial.wins(1, 1)).isFalse();

            while (trial.advance(searchWork, 1, 1)) {}
            assertThat(trial.wins(1, 1)).isTrue();
            trial.advance(searchWork, Long.MAX_VALUE, 1);
            assertThat(trial.wins(1, 1)).isFalse();
        }
        assertThat(pool.usedBytes()).isZero();
    }

    @Test
    void aForcedMethodAndTheStatesForAnExportGetNoTrial() {
        for (CheckOptions options : List.of(
                optionsOf(Method.DIAGRAMS),
                optionsOf(Method.WORDS),
                CheckOptions.DEFAULT.keepingGraph(Method.EXPLORE))) {
            assertThat(new ClockSetSpace(LINE).trialOfZones(new byte[0], options, pool))
                    .isEmpty();
        }
    }

    @Test
    void aLongTimerWithoutAnyWindowGetsNoTrial() {
        Task points = Task.of(Models.parse("""
                module Watch { place running = 1, due  transition end : running[2000000, inf] -> due }
                configuration Line { instance watch : Watch }"""));

        assertThat(new ClockSetSpace(points).trialOfZones(new byte[0], CheckOptions.DEFAULT, pool))
                .isEmpty();
    }

    private static CheckOptions optionsOf(Method method) {
        return new CheckOptions(false, method, 0, Long.MAX_VALUE, false, 5_000);
    }
}
