package org.reachline.states.symbolic;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.model.Model;
import org.reachline.model.task.Task;
import org.reachline.semantics.step.Nets;
import org.reachline.testing.Models;

class ClockSetKindTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
     12, 15     | transition idle : lit -> lit when dark                            | DIAGRAMS
     1200, 1500 | transition idle : lit -> lit when dark                            | ZONES
     1200, 1203 | transition dim : lit[900, inf] -> dark                            | ZONES
     1200, 1200 | transition dim : lit[900, inf] -> dark                            | DIAGRAMS
     1200, 1200 | anytime transition dim : lit -> dark                              | ZONES
     1200, 1500 | transition scan : lit[10, 10] -> lit                              | ZONES
     1200, 1500 | transition scan : dark[10, 10] -> dark                            | DIAGRAMS
     1200, 1500 | transition a : lit[9, inf] -> dark  transition b : dark -> lit    | ZONES
     1200, 1500 | transition scan : lit[10, 11] -> lit                              | ZONES
     1200, 1500 | transition scan : lit[500, 500] -> lit                            | ZONES
     """)
    void zonesSuitLongTimersThatSpreadUnlessAShortLoopThatIsNoScanCycleCutsThem(
            String stroke, String lamp, ClockSetKind kind) {
        assertThat(ClockSetKind.suiting(new Nets(Task.of(line(stroke, lamp))))).isEqualTo(kind);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
     8, 9     | 10, 12 | 2, 600  | false
     9, 9     | 12, 12 | 2, 600  | false
     9, 9     | 12, 12 | 2, 80   | false
     800, 801 | 10, 12 | 2, 600  | true
     30, 90   | 20, 99 | 2, 180  | true
     """)
    void oneLongWaitInALineOfShortTimersDoesNotMakeItsTimersLong(
            String stroke, String back, String wait, boolean hasLongTimers) {
        Model line = Models.parse("""
      module Move(lo, hi) { place moving = 1, out  transition arrive : moving[lo, hi] -> out }
      configuration Line {
        instance stroke : Move(%s)  instance back : Move(%s)  instance operator : Move(%s)
        instance filter1 : Move(2, 2)  instance filter2 : Move(3, 3)
      }""".formatted(stroke, back, wait));

        assertThat(ClockSetKind.hasLongTimers(new Nets(Task.of(line)))).isEqualTo(hasLongTimers);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
     instance a : Move(3000, 3000)                                | ZONES
     instance a : Move(3000, 3000)  instance b : Move(900, 2000)  | DIAGRAMS
     """)
    void aConfigurationWithOneClockDoesNotCostAScannedLineItsZones(String beyond, ClockSetKind kind) {
        Model line = Models.parse("""
      module Scan { place waiting = 1  transition turn : waiting[10, 10] -> waiting }
      module Move(lo, hi) { place moving = 1, out  transition arrive : moving[lo, hi] -> out }
      configuration Run { instance scan : Scan  instance a : Move(500, 4000)  instance b : Move(700, 3000) }
      configuration Beyond { %s }
      initial Run  switch stop : Run -> Beyond""".formatted(beyond));

        assertThat(ClockSetKind.suiting(new Nets(Task.of(line)))).isEqualTo(kind);
    }

    @Test
    void onlyAnExactLoopBesideLongTimersIsNamedAsAPossibleCause() {
        String blinking = "transition a : lit[100, inf] -> dark  transition b : dark[8, 8] -> lit";

        assertThat(ExactLoop.adviceFor(line("1200, 1500", blinking)))
                .get()
                .asString()
                .startsWith("cell.lit repeats after exactly 108.")
                .contains("was not measured");
        assertThat(ExactLoop.adviceFor(line("12, 15", blinking))).isEmpty();
        assertThat(ExactLoop.adviceFor(line("1200, 1500", blinking.replace("8, 8", "8, 9"))))
                .isEmpty();
    }

    private static Model line(String stroke, String lamp) {
        return Models.parse("""
      module Cell { place moving = 1, out, lit = 1, dark
        transition arrive : moving[%s] -> out
        %s }
      configuration Line { instance cell : Cell }""".formatted(stroke, lamp));
    }
}
