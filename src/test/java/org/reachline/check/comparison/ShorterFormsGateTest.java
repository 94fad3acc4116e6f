package org.reachline.check.comparison;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.check.RevisionComparison.Verdict;

/** Holds the gate to its promise on units, arrays and modes. */
final class ShorterFormsGateTest {
    private static final String OLD = """
            unit 100ms
            constant BAKE = 1s  constant LIMIT = 3s  constant ROOM = 1
            module Oven { place idle = 1, busy  transition load : idle[1s, inf] -> busy  transition done : busy[BAKE, inf] -> idle
              invariant room : busy <= ROOM
              property cycle : load leads to done within LIMIT }
            mode Recipe = White, Red(BAKE = 2s)
            configuration Line[Recipe] { instance oven[1..2] : Oven }
            switch change : any Recipe -> any Recipe when all k in 1..2 : oven[k].idle keep all restarting changed clocks
            """;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            BAKE = 2s   | BAKE = 3s             | NOTHING_NEW
            BAKE = 2s   | BAKE = 4s             | NEW
            BAKE = 2s   | BAKE = 4s, LIMIT = 4s | UNSURE
            BAKE = 2s   | BAKE = 2s, ROOM = 2   | UNSURE
            oven[1..2] : Oven | oven[1..2] : Oven  set LIMIT = 9s | UNSURE
            """)
    void aConstantThatAModeSetsCountsLikeAnArgument(String from, String to, Verdict verdict, @TempDir Path folder) {
        try (RevisionGate gate = new RevisionGate(folder)) {
            assertThat(gate.verdict(OLD, OLD.replace(from, to))).isEqualTo(verdict);
        }
    }

    @Test
    void aModuleInAnotherSizeStillHasItsProperties(@TempDir Path folder) {
        String old = """
                module Ring(n) { place p[0] = 1, p[1..n]  transition t[k in 0..n] : p[k][1, inf] -> p[(k + 1) mod (n + 1)]
                  property works : live t[0] }
                configuration C { instance ring : Ring(2) }
                """;
        String larger = old.replace("Ring(2)", "Ring(3)");
        try (RevisionGate gate = new RevisionGate(folder)) {
            assertThat(gate.verdict(old, larger)).isEqualTo(Verdict.NOTHING_NEW);
            assertThat(gate.verdict(
                            old,
                            larger.replace("property works : live t[0]", "if n < 3 { property works : live t[0] }")))
                    .isEqualTo(Verdict.UNSURE);
        }
    }

    @Test
    void aCoarserUnitDoesNotMakeALongerBoundLookShorter(@TempDir Path folder) {
        try (RevisionGate gate = new RevisionGate(folder)) {
            assertThat(gate.verdict(OLD, OLD.replace("100ms", "1s").replace("LIMIT = 3s", "LIMIT = 30s")))
                    .isEqualTo(Verdict.UNSURE);
        }
    }
}
