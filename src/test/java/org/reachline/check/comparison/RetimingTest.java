package org.reachline.check.comparison;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.check.RevisionComparison.Verdict;

final class RetimingTest {
    /** Urgent switches hand the whole line between two modes, of which one has an invariant. */
    private static final String PLANT = """
            module Press { place idle = 1, busy, stuck  transition start : idle[1, 1] -> busy
              transition finish : busy[2, 3] -> idle  transition scrap : busy[3, 9] -> idle
              transition jam : busy[6, inf] -> stuck  transition free : stuck[1, 1] -> idle }
            configuration Loading { instance press : Press  invariant sound : not press.stuck }
            configuration Pressing { instance press : Press }
            urgent switch close : Loading -> Pressing when press.busy keep all
            urgent switch open : Pressing -> Loading when press.idle keep all
            initial Loading
            """;

    @Test
    void aHarmlessModeWithAnUrgentWayOutPasses(@TempDir Path folder) {
        String resting = """
                configuration Resting extends Loading { }
                switch rest : Loading -> Resting when press.idle keep all
                urgent switch wake : Resting -> Pressing when not press.idle keep all
                """;
        try (RevisionGate gate = new RevisionGate(folder)) {
            assertThat(gate.verdict(PLANT, PLANT + resting))
                    .as("a mode of rest")
                    .isEqualTo(Verdict.NOTHING_NEW);
        }
    }

    @Test
    void aHarmlessEditOfATimerPassesBesideUrgentSwitches(@TempDir Path folder) {
        try (RevisionGate gate = new RevisionGate(folder)) {
            assertThat(gate.verdict(PLANT, PLANT.replace("busy[2, 3]", "busy[2, 4]")))
                    .as("a slower stroke")
                    .isEqualTo(Verdict.NOTHING_NEW);
        }
    }

    @Test
    void aHarmlessEditPassesThoughOnlyAnUrgentSwitchKeepsAClaim(@TempDir Path folder) {
        String old = """
                module Belt { place motor = 1, room = 4, parts  transition turn : motor[2, 2] -> motor  transition bring : room -> parts on turn }
                configuration Full { instance belt : Belt }  configuration Fill extends Full { invariant fits : belt.parts <= 3 }
                urgent switch full : Fill -> Full when belt.parts >= 3 keep all  initial Fill
                """;
        try (RevisionGate gate = new RevisionGate(folder)) {
            assertThat(gate.verdict(old, old.replace("[2, 2]", "[3, 3]")))
                    .as("a slower belt")
                    .isEqualTo(Verdict.NOTHING_NEW);
        }
    }
}
