package org.reachline.check.comparison;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.reachline.check.Result;
import org.reachline.check.RevisionComparison.Verdict;
import org.reachline.check.Status;
import org.reachline.model.task.CheckOptions;

/** A switch that newly ends a wait hides how long that would have taken. Only the states can tell whether a wait meets it. */
final class CutWaitsTest extends WithGate {
    private static final String SHIFTS = """
            module Press { output condition ready = done  place idle = 1, busy, done
              transition start : idle[1, 1] -> busy  transition finish : busy[3, 3] -> done }
            module Robot { input condition ready  place empty = 1, holds  transition take : empty -> holds when ready }
            module Lamp { place lit = 1  transition blink : lit[2, 2] -> lit }
            module Shift { place early = 1, over  transition end : early[6, 6] -> over }
            configuration Day { instance press : Press  instance robot : Robot  instance shift : Shift  instance lamp : Lamp
              connect press.ready -> robot.ready
              property cycle : %s within 7 }
            configuration Night { instance press : Press  instance lamp : Lamp }
            urgent switch dusk : Day -> Night when shift.over %s
            initial Day
            """;

    private static final String LINE = """
            module Press(stroke) { place idle = 1, busy
              transition start : idle[1, 1] -> busy  transition finish : busy[stroke, stroke] -> idle }
            configuration A { instance press : Press(3)  property quick : press.busy leads to press.idle within 5 }
            initial A
            """;

    @ParameterizedTest
    @EnumSource(CheckOptions.Method.class)
    void aSlowerResponseMayNotRunIntoAnOldSwitch(CheckOptions.Method method, @TempDir Path folder) {
        try (RevisionGate forced =
                new RevisionGate(folder, new CheckOptions(true, method, 0, 1_000_000, false, 5_000))) {
            for (String sides : List.of(
                    "press.start leads to robot.take",
                    "press.busy leads to robot.holds",
                    "press.start leads to (AG robot.holds)")) {
                for (String keep : List.of("keep press", "")) {
                    String old = SHIFTS.formatted(sides, keep);

                    forced.assertChecksLess(old, old.replace("busy[3, 3]", "busy[4, 4]"));
                    forced.assertChecksLess(
                            old,
                            old.replace("busy[3, 3]", "busy[50, 50]"),
                            "an urgent switch to Night newly ends the wait of property cycle in Day");
                }
            }
        }
    }

    @Test
    void aSwitchMayGoOnEndingTheWaitsThatItEnded() {
        String old = SHIFTS.formatted("press.start leads to robot.take", "").replace("busy[3, 3]", "busy[2, 9]");

        gate.assertChecksLess(old, old.replace("busy[2, 9]", "busy[2, 12]"));
    }

    @ParameterizedTest
    @EnumSource(CheckOptions.Method.class)
    void aSwitchMayNotComeToEndEveryWait(CheckOptions.Method method, @TempDir Path folder) {
        try (RevisionGate forced =
                new RevisionGate(folder, new CheckOptions(true, method, 0, 1_000_000, false, 5_000))) {
            for (String sides : List.of(
                    "press.start leads to robot.take",
                    "press.start leads to robot.holds",
                    "press.busy leads to robot.take",
                    "press.busy leads to robot.holds")) {
                String old = SHIFTS.formatted(sides, "").replace("busy[3, 3]", "busy[2, 9]");

                forced.assertChecksLess(old, old.replace("busy[2, 9]", "busy[5, 9]"));
                forced.assertChecksLess(
                        old,
                        old.replace("busy[2, 9]", "busy[6, 9]"),
                        "the response of property cycle no longer comes in Day");
            }
        }
    }

    @Test
    void anExcuseMayNotComeToEndEveryWait() {
        String old = """
                module Press { place idle = 1, busy, jammed
                  transition start : idle[1, 1] -> busy  transition finish : busy[3, 3] -> idle
                  transition jam : busy[3, 3] -> jammed  transition clear : jammed[1, 1] -> idle
                  property cycle : start leads to finish within 3 unless jammed }
                configuration Day { instance press : Press }
                """;

        gate.assertChecksLess(old, old.replace("finish : busy[3, 3]", "finish : busy[2, 3]"));
        gate.assertChecksLess(
                old,
                old.replace("finish : busy[3, 3]", "finish : busy[9, 9]"),
                "the response of property press.cycle no longer comes in Day");
    }

    @Test
    void anEmergencyStopExcusesNoOtherSwitchToItsMode() {
        String old = SHIFTS.formatted("press.start leads to robot.take", "")
                        .replace("instance shift : Shift", "instance shift : Shift  instance button : Button")
                + """
                module Button { place calm = 1, hit  anytime transition push : calm -> hit }
                urgent switch stop : Day -> Night when button.hit
                """;
        String slower = old.replace("busy[3, 3]", "busy[3, 50]");
        String dusk = "urgent switch dusk : Day -> Night when shift.over";
        String cut = "an urgent switch to Night newly ends the wait of property cycle in Day";

        gate.assertChecksLess(old, old.replace("busy[3, 3]", "busy[3, 4]").replace("switch stop", "switch halt"));
        gate.assertChecksLess(old, slower, cut);
        gate.assertChecksLess(old.replace(dusk, ""), slower, cut);
        gate.assertChecksLess(
                old.replace(dusk, ""), slower.replace(dusk, "").replace("button.hit", "button.hit or shift.over"), cut);
    }

    @Test
    void anOptionalSwitchCountsOnlyInPlaceOfOneThatCarriedTheWait() {
        String old = LINE + "configuration B extends A { }  switch go : A -> B when press.busy keep press";

        gate.assertChecksLess(old, old + "  switch restart : A -> B when press.busy");
        gate.assertChecksLess(
                old, old.replace(" keep press", ""), "a switch to B newly ends the wait of property quick in A");
    }

    @Test
    void aWaitMayNotBeCarriedToANewModeThatEndsIt() {
        String revised = LINE + """
                configuration B extends A { }  configuration C { instance press : Press(9) }
                urgent switch go : A -> B when press.busy keep press  urgent switch away : B -> C
                """;

        gate.assertChecksLess(LINE, revised, "an urgent switch to C newly ends the wait of property quick in A and B");
    }

    @Test
    void aNewModeMayEndAWaitAsTheOldOnesDo() {
        String old = LINE
                + "configuration Off { instance press : Press(1) }  urgent switch stop : A -> Off when press.busy ";
        String mode =
                "configuration B extends A { }  switch go : A -> B when press.idle  urgent switch halt : B -> %s when press.busy";

        gate.assertChecksLess(old, old + mode.formatted("Off"));
        gate.assertChecksLess(
                old, old + mode.formatted("A"), "an urgent switch to A newly ends the wait of property quick in B");
    }

    @Test
    void aFurtherCheckWithoutAVerdictPassesNothing() {
        String old = SHIFTS.formatted("press.start leads to robot.take", "");
        Result failed = new Result.Unanswered("model", "job", Status.FAILED, "no room");

        Result result = gate.compare(
                old, old.replace("busy[3, 3]", "busy[2, 2]"), (_, _) -> CompletableFuture.completedFuture(failed));

        assertThat(result.against().verdict(result.status())).isEqualTo(Verdict.UNSURE);
        assertThat(result.against().weakened())
                .containsExactly(
                        "it is undecided whether an urgent switch to Night newly ends the wait of property cycle in Day");
    }
}
