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
    void aCoarserUnitDoesNotMakeALongerBoundLookShorter(@TempDir Path folder) {
        try (RevisionGate gate = new RevisionGate(folder)) {
            assertThat(gate.verdict(OLD, OLD.replace("100ms", "1s").replace("LIMIT = 3s", "LIMIT = 30s")))
                    .isEqualTo(Verdict.UNSURE);
        }
    }
}
