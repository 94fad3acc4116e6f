package org.reachline.check.comparison;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.reachline.check.Findings;
import org.reachline.check.Result;
import org.reachline.check.RevisionComparison.Verdict;
import org.reachline.check.Status;
import org.reachline.model.task.CheckOptions;
import org.reachline.testing.Models;

/** No edit here touches a switch or a claim. A shorter shift only moves a fault into the mode that does not look for it. */
final class HiddenBehindOldSwitchesTest {
    /** The press makes at least five strokes by day, and one or two if the shift is short. */
    private static final String PLANT = """
            module Press { input condition dark  output condition overfull = chips >= 3  output event spilt = spill
              place idle = 1, busy, stuck, room = 2, chips, fresh = 1, heap
              transition start : idle[1, 1] -> busy  transition finish : busy[STROKE, STROKE] -> idle
              transition shed : room -> chips on finish  transition spill : fresh -> heap when chips >= 3  #press
            }
            module Shift { place early = 1, over  transition end : early[30, 30] -> over }
            module Eye { input condition full  input required event spilt  place blind = 1, seen, never
              transition see : blind -> seen when full  transition catch : never -> seen on spilt }
            module Lamp { place lit = 1  output condition shines = lit  transition blink : lit[2, 2] -> lit }
            configuration Day { instance press : Press  instance shift : Shift  instance lamp : Lamp  #day
            }
            configuration Night { instance press : Press  instance lamp : Lamp  connect lamp.shines -> press.dark }
            configuration Off { instance lamp : Lamp }
            urgent switch dusk : Day -> Night when shift.over and press.idle keep press
            switch stop : Night -> Off when press.idle
            initial Day  #top
            """;

    private static final String EYE = "instance eye : Eye  connect press.overfull -> eye.full  ";
    private static final String JAM = "transition jam : busy[1, 9] -> stuck when ";

    /** @param press what the old press has besides. More room for chips is the fault. */
    private record Trap(String marker, String claim, String press) {}

    private static final List<Trap> TRAPS = List.of(
            new Trap("#day", "invariant rule : press.chips <= 2", ""),
            new Trap("#day", "property rule : AG press.chips <= 2", ""),
            new Trap("#top", "property rule : AG (in Day implies press.chips <= 2)", ""),
            new Trap("#day", "invariant rule : press.chips <= 2 and not press.stuck", JAM + "dark"),
            new Trap("#day", EYE + "invariant rule : not eye.seen", ""),
            new Trap("#day", EYE + "connect press.spilt -> eye.spilt", ""),
            new Trap("#day", "property rule : live press.finish", JAM + "chips >= 3"),
            new Trap("#day", "property rule : press.busy leads to press.idle", JAM + "chips >= 3"),
            new Trap("#top", "property rule : in Day and press.busy leads to press.idle", JAM + "chips >= 3"));

    private static final int SEEDS = Integer.getInteger("reachline.seeds", TRAPS.size());

    @ParameterizedTest
    @EnumSource(names = {"COMPOSE", "EXPLORE", "WORDS"})
    void aShorterShiftPassesUnlessItHidesAFault(CheckOptions.Method method, @TempDir Path folder) {
        List<String> wrong = new ArrayList<>();
        try (RevisionGate gate = new RevisionGate(folder, new CheckOptions(true, method, 0, 1_000_000, false, 5_000))) {
            for (int seed = 0; seed < SEEDS; seed++) {
                SplittableRandom random = new SplittableRandom(seed);
                Trap trap = TRAPS.get(seed % TRAPS.size());
                int stroke = random.nextInt(2, 5);
                String old = plant(trap, stroke);
                String broken = old.replace("room = 2", "room = " + random.nextInt(3, 6));
                int shift = stroke + random.nextInt(2, 4);
                assertThat(Findings.of(gate.check(old))).as(old).isEmpty();
                assertThat(gate.verdict(old, broken)).as(broken).isEqualTo(Verdict.NEW);
                assertThat(Findings.of(gate.check(withShift(broken, shift))))
                        .as(broken)
                        .isEmpty();

                if (gate.verdict(old, withShift(broken, shift)) != Verdict.UNSURE) {
                    wrong.add("seed " + seed + " hides a fault from " + trap.claim());
                }
                if (gate.verdict(old, withShift(old, shift)) != Verdict.NOTHING_NEW) {
                    wrong.add("seed " + seed + " blames a harmless edit for " + trap.claim());
                }
            }
        }
        assertThat(wrong).isEmpty();
    }

    @Test
    void aModeThatHasAlwaysBrokenAClaimMayTakeNoStepFromIt(@TempDir Path folder) {
        String old = plant(new Trap("#day", "invariant rule : not press.stuck", JAM + "dark"), 3);
        String atOnce = old.replace("when dark", "");
        String late = old.replace(
                "transition shed", "transition seize : busy[1, 9] -> stuck when chips >= 2  transition shed");
        try (RevisionGate gate = new RevisionGate(folder)) {
            assertThat(gate.verdict(old, atOnce)).isEqualTo(Verdict.NEW);
            assertThat(gate.verdict(old, late)).isEqualTo(Verdict.NEW);

            assertThat(gate.verdict(old, withShift(atOnce, 0)))
                    .as("no stroke by day")
                    .isEqualTo(Verdict.UNSURE);
            assertThat(gate.verdict(old, withShift(late, 3)))
                    .as("a new step by night")
                    .isEqualTo(Verdict.UNSURE);
            assertThat(gate.verdict(old, withShift(old, 3))).isEqualTo(Verdict.NOTHING_NEW);
        }
    }

    @Test
    void aJamMayNotComeAfterAModeThatHoldsTheLine(@TempDir Path folder) {
        String old = plant(
                        new Trap(
                                "#day",
                                "invariant rule : not press.stuck and shift.early + shift.over == 1",
                                JAM + "chips >= 3 and not dark"),
                        3)
                + "configuration Clear { instance press : Press  instance lamp : Lamp }  switch release : Night -> Clear keep all";
        assertHidden(folder, old, withShift(old.replace("room = 2", "room = 3"), 5));
    }

    @Test
    void aPauseThatHasAlwaysStoppedThePressMayNotHideAJam(@TempDir Path folder) {
        String old = """
                module Press { input condition go  place idle = 1, busy, jammed
                  transition start : idle -> busy when go  transition finish : busy[3, 3] -> idle }
                module Lamp { output condition power = lit  place lit = 1  transition blink : lit[2, 2] -> lit }
                configuration Pause { instance press : Press  instance lamp : Lamp }
                configuration Run extends Pause { connect lamp.power -> press.go  property alive : live press }
                switch rest : Run -> Pause keep all  urgent switch pause : Run -> Pause when press.jammed keep all
                switch resume : Pause -> Run when not press.jammed keep all  initial Run
                """;
        assertHidden(
                folder,
                old,
                old.replace("transition finish", "anytime transition jam : busy -> jammed  transition finish"));
    }

    @Test
    void aWaitMayNotBeSplitAmongModes(@TempDir Path folder) {
        String old = """
                module Press { place idle = 1, busy, cool = 1, hot
                  transition start : idle[1, inf] + cool -> busy + cool  transition finish : busy[3, 3] -> idle
                  transition trip : cool[5, inf] -> hot when busy  transition reset : hot -> cool when idle }
                configuration Run { instance press : Press }  configuration Alarm extends Run { }  configuration Cool extends Run { }
                urgent switch trip : Run -> Alarm when press.hot keep all  urgent switch onward : Alarm -> Cool keep all
                urgent switch back : Cool -> Run when press.cool keep all  initial Run
                property cycle : (in Run and press.busy) leads to (press.idle or not in Run) within 7
                """;
        assertHidden(folder, old, old.replace("busy[3, 3]", "busy[12, 12]"));
    }

    @Test
    void aFairLineExcusesNoEndlessRetry(@TempDir Path folder) {
        String old = plant(
                new Trap(
                        "#day",
                        "property rule : press.busy leads to press.idle",
                        "transition retry : busy[3, 3] -> busy  fair finish"),
                3);
        assertHidden(folder, old, withShift(old.replace("busy[3, 3] -> idle", "busy[3, 3] -> idle when chips < 2"), 5));
    }

    @Test
    void aWaitForAModeCountsOnlyIfItsTriggerIsLeftBehind(@TempDir Path folder) {
        String prompt = plant(new Trap("#top", "property rule : shift.over leads to not in Day within 9", ""), 3);
        String alarm =
                plant(new Trap("#top", "property rule : in Day and press.chips >= 3 leads to in Off within 0", ""), 3);
        try (RevisionGate gate = new RevisionGate(folder)) {
            assertThat(gate.verdict(prompt, withShift(prompt, 5))).isEqualTo(Verdict.NOTHING_NEW);
        }
        assertHidden(folder, alarm, withShift(alarm.replace("room = 2", "room = 3"), 5));
    }

    @Test
    void aModelThatOnlyUrgencyBoundsIsUnsure(@TempDir Path folder) {
        String old = """
                module Belt { place motor = 1, parts, stock = 1000000000  transition bring : motor[2, 2] + stock -> motor + parts when go  input condition go }
                module Lamp { output condition power = lit  place lit = 1  transition blink : lit[2, 2] -> lit }
                configuration Full { instance belt : Belt  instance lamp : Lamp }
                configuration Fill extends Full { connect lamp.power -> belt.go  invariant runs : belt.motor }
                urgent switch full : Fill -> Full when belt.parts >= 3 keep all  initial Fill
                module Door { place a = 1, b  anytime transition open : a -> b  anytime transition close : b -> a }
                module Wall { instance a : Door  instance b : Door  instance c : Door  instance d : Door  instance e : Door }
                configuration Large { instance lamp : Lamp  instance a : Wall  instance b : Wall  instance c : Wall  instance d : Wall }
                switch leave : Full -> Large
                """;
        try (RevisionGate gate = new RevisionGate(folder)) {
            assertThat(gate.compare(old, old.replace("motor[2, 2]", "motor[3, 3]"))
                            .against()
                            .weakened())
                    .anyMatch(line -> line.startsWith("the check without urgent switches")
                            && line.contains("more than 1048576 states"));
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            initial Day | urgent switch halt : Day -> Off when shift.over and press.idle  initial Day | ''
            -> over }   | -> over  transition ring : over -> over when still  input condition still }   | ''
            -> over }   | -> over  transition ring : over -> over when still  input condition still }   | allow no_time_lock
            """)
    void nothingElseMayStopTimeInTheFurtherCheck(String part, String stopper, String more, @TempDir Path folder) {
        String wiring = stopper.contains("still") ? "  connect press.resting -> shift.still" : "";
        String old = plant(new Trap("#day", TRAPS.getFirst().claim() + wiring, "output condition resting = idle"), 3)
                        .replace(part, stopper)
                + more;
        assertHidden(folder, old, withShift(old.replace("room = 2", "room = 3"), 5));
    }

    @Test
    void aWaitForAModeCountsIfWhatItsTriggerWatchesIsKept(@TempDir Path folder) {
        String old = plant(new Trap("#day", EYE, ""), 3) + "property rule : eye.seen leads to in Off";
        assertHidden(folder, old, withShift(old.replace("room = 2", "room = 3"), 5));
    }

    @Test
    void aSlowerPressMayNotPutItsFaultOffUntilTheShiftIsOver(@TempDir Path folder) {
        assertHidden(
                folder, plant(TRAPS.getFirst(), 3), plant(TRAPS.getFirst(), 20).replace("room = 2", "room = 3"));
    }

    private static void assertHidden(Path folder, String old, String hiding) {
        try (RevisionGate gate = new RevisionGate(folder)) {
            assertThat(Findings.of(gate.check(hiding))).isEmpty();
            assertThat(gate.verdict(old, hiding)).isEqualTo(Verdict.UNSURE);
            assertThat(gate.compare(old, hiding).against().weakened())
                    .anyMatch(line -> line.endsWith("is not shown to hold without urgent switches"));
        }
    }

    @Test
    void aFurtherCheckWithoutAVerdictClearsNothing(@TempDir Path folder) {
        String old = plant(TRAPS.getFirst(), 3);
        String revised = withShift(old, 20);
        Result failed = new Result.Unanswered("model", "job", Status.FAILED, "no room");
        try (RevisionGate gate = new RevisionGate(folder)) {
            Result result = RevisionComparer.add(
                            gate.check(revised),
                            gate.check(old),
                            Models.sources(revised).withAgainst(Models.sources(old)),
                            CheckOptions.DEFAULT,
                            (_, _) -> CompletableFuture.completedFuture(failed),
                            Runnable::run)
                    .join();

            assertThat(result.against().verdict(result.status())).isEqualTo(Verdict.UNSURE);
            assertThat(result.against().weakened())
                    .contains("the check without urgent switches, which sets its own limits, has no verdict: no room");
        }
    }

    /** The press spills only if that is asked about, so that too many chips show in no new step. */
    private static String plant(Trap trap, int stroke) {
        return PLANT.replace("STROKE", Integer.toString(stroke))
                .replace("fresh = 1", trap.claim().contains("spilt") ? "fresh = 1" : "fresh")
                .replace("#press", trap.press())
                .replace(trap.marker(), trap.claim());
    }

    private static String withShift(String plant, int time) {
        return plant.replace("30, 30", time + ", " + time);
    }
}
