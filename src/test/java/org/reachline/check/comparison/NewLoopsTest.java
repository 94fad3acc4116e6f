package org.reachline.check.comparison;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.Result;
import org.reachline.check.RevisionComparison.Verdict;
import org.reachline.check.Status;

/** A cycle that takes no time stops the timers before the press overflows, and only a button leads out of it. */
final class NewLoopsTest extends WithGate {
    private static final String LINE = """
            module Press(n) { place idle = 1, busy, room = n, chips
              transition start : idle[1, 1] -> busy when chips < 3  transition finish : busy[3, 3] -> idle
              transition shed : room -> chips on finish }
            module Lamp { place lit = 1, cold = 1, hot, armed, spare  transition blink : lit[2, 2] -> lit
              transition warm : cold[9, 9] -> hot  #lamp
            }
            module Button { place up = 1, down  anytime transition push : up -> down  #button
            }
            configuration Day { instance press : Press(2)  instance lamp : Lamp  instance button : Button
              invariant rule : press.chips <= 2 }
            urgent switch reset : Day -> Day when button.down
            initial Day
            """;

    private static final String NEW_CYCLE = "there is a new cycle that takes no time in Day";
    private static final String FLICKER = "transition flicker : hot -> hot";
    private static final String OLD_CYCLE = "transition bounce : down -> down";

    @ParameterizedTest
    @ValueSource(strings = {"", "allow zero_time_cycle", "allow zero_time_cycle in Day"})
    void aNewCycleIsUnsureWhetherOrNotItsWarningIsAllowed(String allowance) {
        String old = LINE + allowance;

        gate.assertChecksLess(old, old.replace("cold[9, 9]", "cold[8, 8]"));
        gate.assertChecksLess(old, overflowing(old).replace("#lamp", FLICKER), NEW_CYCLE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "allow zero_time_cycle"})
    void aSecondCycleIsUnsureInAModeThatHadOne(String allowance) {
        String old = LINE.replace("#button", OLD_CYCLE) + allowance;

        gate.assertChecksLess(old, old.replace("cold[9, 9]", "cold[8, 8]"));
        gate.assertChecksLess(
                old, overflowing(old).replace("#lamp", FLICKER), "lamp.flicker can newly repeat in no time in Day");
    }

    @Test
    void aCycleIsNewIfItWasWrittenBeforeButNeverReached() {
        String old = LINE.replace("#button", OLD_CYCLE).replace("#lamp", FLICKER + " when armed");

        gate.assertChecksLess(
                old,
                overflowing(old).replace("hot, armed", "hot, armed = 1"),
                "lamp.flicker can newly repeat in no time in Day");
    }

    @Test
    void aNewModeMayHaveTheCycleOfAnOldOne() {
        String old = LINE.replace("#button", OLD_CYCLE);

        gate.assertChecksLess(
                old,
                old
                        + "configuration Night extends Day { }  switch dusk : Day -> Night  urgent switch wake : Night -> Day when button.down");
    }

    @Test
    void aCycleIsFoundBeyondTheStatesThatAPlainCheckSamples() {
        String old = LINE.replace("#lamp", FLICKER + " when armed  transition arm : spare[1, 1] -> armed")
                .replace(
                        "#button",
                        "place left = 120000, gone  transition tick : left[1, 1] -> gone  output condition late = not left")
                .replace("instance press : Press(2)", "")
                .replace("invariant rule : press.chips <= 2", "connect button.late -> lamp.late")
                .replace("Lamp {", "Lamp { input condition late")
                .replace("spare[1, 1] -> armed", "spare -> armed when late")
                .replace("push : up -> down", "push : up -> down when not left");
        String revised = old.replace("armed, spare", "armed, spare = 1");

        assertThat(((Result.Complete) gate.check(revised)).warnings())
                .anyMatch(warning -> warning.message().contains("not ruled out"));
        gate.assertChecksLess(old, revised, NEW_CYCLE);
    }

    @Test
    void aSearchForCyclesThatHasNoVerdictPassesNothing() {
        String old = LINE.replace("#lamp", FLICKER + " when armed") + "allow zero_time_cycle";
        Result failed = new Result.Unanswered("model", "job", Status.FAILED, "no room");

        Result result = gate.compare(
                old, old.replace("cold[9, 9]", "cold[8, 8]"), (_, _) -> CompletableFuture.completedFuture(failed));

        assertThat(result.against().verdict(result.status())).isEqualTo(Verdict.UNSURE);
        assertThat(result.against().weakened()).containsExactly("it is undecided whether " + NEW_CYCLE);
    }

    private static String overflowing(String line) {
        return line.replace("Press(2)", "Press(3)");
    }
}
