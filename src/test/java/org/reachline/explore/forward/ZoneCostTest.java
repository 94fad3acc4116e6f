package org.reachline.explore.forward;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.explore.shard.MemoryShards;
import org.reachline.explore.shard.ShardMap;
import org.reachline.model.task.Task;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.testing.KnownIssue;
import org.reachline.testing.Models;

/** How the work of a search with zones grows with the timers beside short loops. Work is counted, and does not depend on the machine. */
final class ZoneCostTest {
    @ParameterizedTest
    @ValueSource(strings = {"10, 11", "10, 10"})
    void theWorkBesideAScanDoesNotGrowWithTheStrokes(String period) {
        long allowed = 2 * workOf(scannedStrokes(period, 2_000), Long.MAX_VALUE);

        assertThat(workOf(scannedStrokes(period, 2_000_000), allowed)).isLessThanOrEqualTo(allowed);
    }

    @Test
    void norDoesItIfAnExactScanHasAGuard() {
        long allowed = 2 * workOf(guarded(scannedStrokes("10, 10", 2_000)), Long.MAX_VALUE);

        assertThat(workOf(guarded(scannedStrokes("10, 10", 2_000_000)), allowed))
                .isLessThanOrEqualTo(allowed);
    }

    @Test
    void anExactScanCostsAboutAsMuchAsOneWithATolerance() {
        long allowed = 4 * workOf(scannedStrokes("10, 11", 2_000), Long.MAX_VALUE);

        assertThat(workOf(scannedStrokes("10, 10", 2_000), allowed))
                .as("the work beside an exact scan")
                .isLessThanOrEqualTo(allowed);
    }

    /** The turns of the shortest cycle are finished within a round, and send no thin sets on. */
    @Test
    void shortFreeCyclesCostLittleMoreBesideTimersTenTimesAsLong() {
        long allowed = 4 * workOf(cyclesBesideOvens(60), Long.MAX_VALUE);

        assertThat(workOf(cyclesBesideOvens(600), allowed)).isLessThanOrEqualTo(allowed);
    }

    @Test
    @KnownIssue(
            because = "each turn of a cycle widens the zones only a little",
            failsWith = "the work beside long ovens")
    void shortFreeCyclesCostLittleMoreBesideTimersAHundredTimesAsLong() {
        long allowed = 4 * workOf(cyclesBesideOvens(60), Long.MAX_VALUE);

        assertThat(workOf(cyclesBesideOvens(6_000), allowed))
                .as("the work beside long ovens")
                .isLessThanOrEqualTo(allowed);
    }

    /** Each stage of this line has a timer of its own, and so plans of its own. */
    @Test
    void aSearchForgetsItsPlansRatherThanRunOutOfMemory() {
        int stages = 3_000;
        String line = IntStream.range(0, stages)
                .mapToObj(stage -> "place p%d  transition t%d : p%d[%d, 9000] -> p%d%n"
                        .formatted(stage + 1, stage, stage, 1_000 + stage, stage + 1))
                .collect(joining("", "module Stages { place p0 = 1\n", "} configuration Line { instance s : Stages }"));
        ClockSetSpace space = new ClockSetSpace(Task.of(Models.parse(line)));
        long limit = 1 << 29;
        for (int run = 0; run < 2; run++) {
            try (MemoryShards shards = start(space, limit)) {
                while (shards.expand()) {}

                assertThat(LongStream.of(shards.states()).sum()).isEqualTo(stages + 1);
                limit = shards.memoryBytes() - (1 << 19);
            }
        }
    }

    private static String scannedStrokes(String period, int stroke) {
        return """
                module Scan { output event solve = sample  place waiting = 1
                  transition sample : waiting[%s] -> waiting }
                module Cylinder(least, most) { input event solve  place moving = 1, out
                  transition arrive : moving[least, most] -> out  transition see : out -> moving on solve }
                configuration Line { instance scan : Scan  instance a : Cylinder(%d, %d)  instance b : Cylinder(%d, %d)
                  connect scan.solve -> a.solve, b.solve }
                """.formatted(period, stroke, stroke * 12 / 10, stroke * 14 / 10, stroke * 17 / 10);
    }

    private static String guarded(String scannedStrokes) {
        return scannedStrokes.replace("-> waiting", "-> waiting when not halted  place halted");
    }

    private static String cyclesBesideOvens(int baking) {
        return """
                module Station(least, most) { place idle = 1, busy, out
                  transition go : idle[3, 8] -> busy  transition end : busy[least, most] -> out
                  transition back : out[2, 6] -> idle }
                module Oven(least) { place cold = 1, baking
                  transition go : cold[5, 40] -> baking  transition end : baking[least, least + %d] -> cold }
                configuration Line { instance a : Station(20, 35)  instance b : Station(30, 50)
                  instance o : Oven(%d)  instance p : Oven(%d) }
                """.formatted(baking * 3 / 40, baking, baking * 3 / 2);
    }

    private static MemoryShards start(ClockSetSpace space, long memoryBytes) {
        MemoryShards shards = space.newShards(WordEncodings.zones(), new MemoryPool(memoryBytes), 0);
        shards.assign(ShardMap.even(new byte[0], 1), 0);
        shards.addEntries();
        return shards;
    }

    /** Stops once the work has passed a limit. */
    private static long workOf(String text, long most) {
        ClockSetSpace space = new ClockSetSpace(Task.of(Models.parse(text)));
        try (MemoryShards shards = start(space, 1 << 29)) {
            long work = 0;
            while (shards.pendingMarkings() > 0 && work <= most) {
                shards.expand();
                work += shards.takeWork();
            }
            return work;
        }
    }
}
