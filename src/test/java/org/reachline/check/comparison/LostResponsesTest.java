package org.reachline.check.comparison;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A response that no longer comes is found, however the waits end. */
final class LostResponsesTest extends WithGate {
    private static final String LOST = "the response of property cycle no longer comes";

    /** The jam is cleared in no time, and the part is then finished. */
    private static final String PRESS = """
            module Press { place idle = 1, busy, jammed, cleared, lit = 1  transition blink : lit[1, 1] -> lit
              output event acts = start or finish
              transition start : idle[1, 1] -> busy  anytime transition jam : busy[0, 0] -> jammed
              transition clear : jammed -> cleared
              transition work : busy[3, 3] -> cleared  transition finish : cleared[0, 1] -> idle }
            configuration Run { instance press : Press  #local
            }
            #top
            """;

    private static final String MODES = """
            module Press { place idle = 1, loading, pressing, tripped
              transition start : idle[1, 1] -> loading  transition loaded : loading[3, 3] -> pressing
              transition finish : pressing[3, 3] -> idle  anytime transition overload : pressing -> tripped
              property cycle : WAIT }
            configuration Loading { instance press : Press }
            configuration Pressing { instance press : Press }
            urgent switch close : Loading -> Pressing when press.pressing keep press
            urgent switch open : Pressing -> Loading when press.idle keep press
            urgent switch abort : Pressing -> Loading when press.tripped
            urgent switch reset : Loading -> Loading when press.tripped
            initial Loading
            """;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "press.start leads to press.finish", "press.start leads to press.idle",
                        "press.busy leads to press.finish",
                "press.busy leads to press.idle", "press.start leads to press.start",
                        "press.start leads to (press.idle and EF press.busy)"
            })
    void anExcuseMayNotEndEveryWait(String wait) {
        for (String site : List.of("#local", "#top")) {
            String old = PRESS.replace(site, "property cycle : " + wait + " within 9 unless press.jammed");
            String jamming = old.replace("anytime transition jam", "transition jam");

            gate.assertChecksLess(old, old.replace("busy[3, 3]", "busy[2, 2]"));
            gate.assertChecksLess(old, jamming, LOST + (site.equals("#top") ? "" : " in Run"));
            gate.assertChecksLess(jamming, jamming.replace("cleared[0, 1]", "cleared[0, 2]"));
        }
    }

    /** The excuse comes no later than the response, so the property would hold without that. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "press.start leads to press.work",
                "press.start leads to press.cleared",
                "press.start leads to press.acts"
            })
    void aResponseCountsThoughTheExcuseComesWithIt(String wait) {
        String old = PRESS.replace("#local", "property cycle : " + wait + " unless press.jammed or press.cleared");
        String jamming = old.replace("anytime transition jam", "transition jam");

        gate.assertChecksLess(old, old.replace("busy[3, 3]", "busy[2, 2]"));
        gate.assertChecksLess(old, jamming, wait.endsWith("acts") ? new String[0] : new String[] {LOST + " in Run"});
    }

    /** The switch after a trip leads to a mode in which the response holds, but it has ended the wait. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "loading leads to idle within 7",
                "start leads to idle within 7",
                "start leads to finish unless tripped",
                "loading leads to idle unless tripped or idle"
            })
    void aResponseInAnotherModeCounts(String wait) {
        String old = MODES.replace("WAIT", wait) + "allow vacuous_property";

        gate.assertChecksLess(old, old.replace("pressing[3, 3]", "pressing[2, 2]"));
        String tripping = old.replace("anytime transition overload", "transition overload");
        assertThat(gate.compare(old, tripping).against().weakened())
                .containsExactly("the response of property press.cycle no longer comes in Loading");
    }
}
