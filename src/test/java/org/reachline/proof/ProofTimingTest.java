package org.reachline.proof;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A cover must allow each place of a station at each moment at which the model does. A clock counts the moments, and an invariant denies
 * each pair of a place and a moment. The ladder must prove just the true ones, though each false one also meets the station's interface.
 * A third station sees to that: a slice that was the whole line would refute it first.
 */
class ProofTimingTest {
    private static String line(String transitions, String switching) {
        return """
            module Cell(d) { input condition may  place a = 1, b = 1, after_a, after_b  %s }
            module Lamp { place lit = 1 }
            module Box(d) { input condition may  instance c : Cell(d)  instance l : Lamp  connect may -> c.may }
            module Clock { output condition begun = n >= 1  place beat = 1, n, spare
              transition tick : beat[1, 1] -> beat + n when n < 12 }
            configuration A { instance s : Box(0)  instance clock : Clock  instance other : Lamp  connect clock.begun -> s.may
              for k in 0..12 {
                invariant no_a[k] : not (clock.n == k and s.c.a)  invariant not_after_a[k] : not (clock.n == k and s.c.after_a)
                invariant no_b[k] : not (clock.n == k and s.c.b)  invariant not_after_b[k] : not (clock.n == k and s.c.after_b) } }
            configuration B extends A { instance s : Box(1) }
            switch change : A -> B when clock.n == 3 and %s
            initial A
            """.formatted(transitions, switching);
    }

    private static void assertProvesJustTheTrueOnes(String transitions, String switching) {
        ProofComparison ladder = new ProofComparison();
        ladder.compare(line(transitions, switching), transitions);
        assertThat(ladder.proved.count("InvariantHolds"))
                .isEqualTo(ladder.holding.count("InvariantHolds"))
                .isPositive();
    }

    @ParameterizedTest
    @CsvSource({
        "'s.c.a keep clock, s', 5",
        "'s.c.a keep clock, s restarting changed clocks', 5",
        "'s.c.a keep clock, s restarting changed clocks', 9",
        "s.c.after_b keep clock, 2"
    })
    void aSwitchRestartsAllClocksOfAStationOrSomeOrTheStationItself(String switching, int other) {
        assertProvesJustTheTrueOnes(
                "transition ta : a[4 + d, 4 + d] -> after_a  transition tb : b[%d, inf] -> after_b".formatted(other),
                switching);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "a[2, inf] + b[5, inf] -> after_a",
                "a[5, inf] + b[2, 7] -> after_a",
                "a[0, 2] + b[4, inf] -> after_a",
                "a[1, 6] + b[3, 4] -> after_a",
                "a[0, 5] -> after_a when may",
                "a[5, inf] -> after_a when may",
                "a[0, 0] -> after_a when may"
            })
    void timePassesUntilAllWindowsOfATransitionAreDueOrOneIsMissed(String arcs) {
        // A window that differs keeps the two modes apart.
        assertProvesJustTheTrueOnes(
                "transition never : after_b[1 + d, inf] -> b  transition t : " + arcs,
                "s.l.lit keep clock, s restarting changed clocks");
    }
}
