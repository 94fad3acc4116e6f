package org.reachline.tools.translate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.nio.charset.StandardCharsets;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.model.Formula;
import org.reachline.model.Model;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.Sources;

/** Holds the rules of the translations. Only {@code bench model} runs the peers on them, and compares the results. */
final class TranslationTest {
    /** Its places are 0 to 2 in this order, and so are its transitions. */
    private static final String PLANT = """
            module Feeder {
              input condition room
              output event put = feed
              place fetching = 1, ready
              transition arrive : fetching[2, 4] -> ready
              transition feed : ready -> fetching when room
            }
            module Store {
              input event put
              output condition room = parts < 3
              place parts
              transition enter : -> parts on put
            }
            configuration Line {
              instance feeder : Feeder
              instance store : Store
              connect feeder.put -> store.put
              connect store.room -> feeder.room
              invariant small : store.parts <= 3
            }
            """;

    @Test
    void spinGetsAWindowAsAGuardAndWaitsOnlyUntilItsEnd() {
        assertThat(PromelaWriter.write(parse(PLANT)))
                .contains(":: d_step { p0>=1&&c0>=2&&c0<=4;p0=p0-1;assert(p1+1<256);p1=p1+1;c0=0 }")
                .contains("!(p0>=1&&c0>=2&&c0<=4&&(c0==4 -> 1 : 0) -> 1 : (p1>=1&&p2<3 -> 1 : 0))")
                .contains("c0=c0+(p0>0&&c0<5)");
        assertThat(PromelaWriter.write(parse(PLANT + "timing earliest"))).doesNotContain("c0==4");
    }

    @Test
    void aForcedTransitionIsJudgedBeforeAnyTokenMoves() {
        assertThat(PromelaWriter.write(parse(PLANT.replace("on put", "when parts < 2 on put"))))
                .containsSubsequence("p1>=1&&p2<3;f2=(p2<2 -> 1 : 0);if :: f2 ->", "p2=p2+1;f2=0", "p1=p1-1");
    }

    @Test
    void tcheckerGetsADeadlineAsAnInvariantAndAConditionAsUrgency() {
        Model model = parse(PLANT);
        Formula small =
                model.configurations().getFirst().invariants().getFirst().formula();

        assertThat(TimedAutomataWriter.write(model, small).lines())
                .contains(
                        "location:A0:l0{initial: : invariant:xA0<=4}",
                        "edge:A0:l0:l1:e0{provided:1&&xA0>=2 : do:wA0=1}",
                        "edge:A0:l1:l0:e2{provided:p2<3 : do:wA0=0;xA0=0}",
                        "edge:Due:l0:l1:look{do:due=(if (if wA0==1 then (if p2<3 then 1 else 0) else 0) then 1 else 0)}",
                        "sync:Data@e1:A0@e2:Due@look",
                        "edge:Observer:good:bad:violate{provided:(if p2<=3 then 0 else 1)}");
    }

    @Test
    void aDelayThatAlsoWaitsForAConditionEndsInALocationOfItsOwn() {
        assertThat(automata(PLANT.replace("ready -> fetching", "ready[7, inf] -> fetching"))
                        .lines())
                .contains(
                        "location:A0:l1{invariant:xA0<=7}",
                        "location:A0:l2{invariant:1}",
                        "edge:A0:l1:l2:e0{provided:xA0>=7 : do:wA0=1}");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            module Store      | firing concurrent module Store | firing concurrent
            -> parts on put   | parts -> on put transition rival : parts -> on put | take from one place
            -> parts on put   | parts[1, 2] -> on put | on a forced transition
            ready -> fetching | ready[1, 2] -> fetching | a window or two delays
            ready -> fetching | ready[1, inf] -> ready + fetching | two running clocks
            transition arrive | anytime transition arrive | anytime
            """)
    void whatWouldChangeTheMeaningIsRefused(String old, String edit, String reason) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> automata(PLANT.replace(old, edit)))
                .withMessageContaining(reason);
    }

    @Test
    void greatSpnGetsWeightsBeforePlacesWhichItCountsFromOne() {
        Model net =
                parse("module M { place a = 5, b transition t : 2 * a -> 3 * b } configuration C { instance m : M }");

        assertThat(GreatSpnWriter.write(net.configurations().getFirst()))
                .contains("f 0 2 0 1 0 0 0\np3 5 ")
                .endsWith("\n   2 1 0 0\n   1\n   3 2 0 0\n   0\n");
        assertThatIllegalArgumentException()
                .isThrownBy(
                        () -> GreatSpnWriter.write(parse(PLANT).configurations().getFirst()));
    }

    private static String automata(String plant) {
        return TimedAutomataWriter.write(parse(plant), Formula.always());
    }

    private static Model parse(String text) {
        return ModelReader.read(new Sources("main.tnces", Map.of("main.tnces", text.getBytes(StandardCharsets.UTF_8))));
    }
}
