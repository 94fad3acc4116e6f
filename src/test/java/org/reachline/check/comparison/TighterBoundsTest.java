package org.reachline.check.comparison;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A tighter bound never checks less, wherever it stands, and a looser one always does. */
final class TighterBoundsTest extends WithGate {
    private static final String LINE = """
            constant slack = 5
            module Oven(bake) { place idle = 1, hot
              transition start : idle[1, inf] -> hot  transition done : hot[40, inf] -> idle  #used
            }
            module Spare(bake) { place idle = 1, hot
              transition start : idle[1, inf] -> hot  transition done : hot[40, inf] -> idle  #unused
            }
            module Cell(time) { instance spare : Spare(2 * time + slack) }
            configuration Line { instance oven : Oven(40)  #local
            }
            #top
            """;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            property rule : @start leads to @done within 60          | within 60 | within 50
            property rule : @start leads to @done after 5 within 60  | after 5   | after 30
            property rule : @start leads to @done                    | @done     | @done within 50
            property rule : @start leads to @done within 60          | within    | after 1 within
            property rule : @start leads to @done within $ + slack   | slack = 5 | slack = 2
            property rule : @start leads to @done within 2 * $ + 1   | 2 * $     | $
            property rule : @start leads to @done within 50 + $ mod 7| 50 +      | 45 +
            invariant rule : @hot + @idle <= 3                       | <= 3      | <= 2
            invariant rule : @hot + 4 < $                            | + 4       | + 5
            invariant rule : @hot + @idle >= 0                       | >= 0      | >= 1
            """)
    void aBoundMayBecomeTighterButNotLooser(String claim, String from, String to) {
        List<String> sites = claim.startsWith("property")
                ? List.of("#used", "#unused", "#local", "#top")
                : List.of("#used", "#unused", "#local");
        for (String site : sites) {
            String loose = LINE.replace(site, claim);
            String old = filled(loose, site);
            String tight = filled(loose.replace(from, to), site);

            gate.assertChecksLess(old, tight);
            assertThat(gate.compare(tight, old).against().weakened())
                    .as(site)
                    .anyMatch(line -> line.contains("rule is changed"));
        }
    }

    @Test
    void aBoundThatIsLooserForSomeArgumentsChecksLess() {
        String text = LINE.replace("#unused", "property rule : start leads to done within %s");

        gate.assertChecksLess(
                text.formatted("bake + 100"),
                text.formatted("2 * bake"),
                "property spare.rule is changed in module Cell",
                "property rule is changed in module Spare");
    }

    @Test
    void aShorterTimerMayTightenTheBoundThatIsComputedFromIt() {
        String old = LINE.replace("#unused", "property rule : start leads to done within bake + 3");

        gate.assertChecksLess(old, old.replace("2 * time", "time"));
        gate.assertChecksLess(
                old, old.replace("2 * time", "3 * time"), "property spare.rule is changed in module Cell");
    }

    private static String filled(String text, String site) {
        boolean inModule = site.endsWith("used");
        return text.replace("@", inModule ? "" : "oven.").replace("$", inModule ? "bake" : "40");
    }
}
