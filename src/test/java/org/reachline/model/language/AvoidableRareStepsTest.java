package org.reachline.model.language;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.model.Claim;
import org.reachline.testing.Models;

/** The check that {@code rare} leaves a path is spared only if each rare step that falls due has a rival that is due with it. */
class AvoidableRareStepsTest {
    private static Claim checkWith(String rival) {
        return ModelReader.parse(Models.sources("""
                        module Tester { place busy = 1, done, armed = 1, clean
                          transition retry : busy[2, inf] -> busy when armed  rare retry  %s }
                        configuration C { instance tester : Tester }
                        property ends : tester.busy leads to tester.done
                        """.formatted(rival)))
                .properties()
                .getFirst()
                .claim();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"transition pass : busy[2, inf] -> done when armed", "transition pass : busy[2, inf] -> done"})
    void aRivalWithTheSameArcsAndNoFurtherConditionSparesTheCheck(String rival) {
        assertThat(checkWith(rival)).isEqualTo(Claim.Holds.ALWAYS);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "transition pass : busy[2, inf] -> done when armed and clean",
                "transition pass : busy[3, inf] -> done",
                "transition pass : 2 * busy[2, inf] -> done",
                "transition pass : busy[2, inf] + clean -> done",
                "anytime transition pass : busy[2, inf] -> done",
                "transition pass : busy[2, inf] -> done  rare pass"
            })
    void aRivalThatMayNotBeDueWithTheRareStepDoesNot(String rival) {
        assertThat(checkWith(rival)).isNotEqualTo(Claim.Holds.ALWAYS);
    }
}
