package org.reachline.proof;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.decide.Board;
import org.reachline.decide.Question;
import org.reachline.decide.Ruling;
import org.reachline.model.language.ModelReader;
import org.reachline.testing.Models;

/** Small models at the edges of the rules for fair paths, planned ends, exits and timers that run out. Each is held against the plain definitions. */
class ProofEdgeCasesTest {
    private static final String TIMER = """
            module Timer { place running = 1, over  transition elapse : running[5, inf] -> over }
            """;

    private static final String FLICKERING = TIMER + """
            module Lamp { place lit = 1  transition flicker : lit[3, inf] -> lit  rare flicker }
            configuration Starting { instance timer : Timer }
            configuration Running extends Starting { instance lamp : Lamp }
            initial Starting
            """;

    private static Board compare(String text) {
        return new ProofComparison().compare(ModelReader.parse(Models.sources(text)), text);
    }

    private static boolean provesNoStandstillInFirstMode(String text) {
        return compare(text).ruling(new Question.NoStandstill(0)).orElse(null) instanceof Ruling.Passed;
    }

    @Test
    void aStateHasNoFairPathIfAnUrgentSwitchLeadsItToOneThatHasNone() {
        compare(FLICKERING
                + "urgent switch go : Starting -> Running when timer.over keep all  allow fair_path_exists in Running");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "urgent switch go : Starting -> Running when timer.over",
                "switch go : Starting -> Running keep all"
            })
    void aFairPathMustTakeAnUrgentExitButNoOptionalSwitch(String change) {
        assertThat(new ProofComparison()
                        .outcomeOf("claim", FLICKERING + change + " property claim : EG (timer.running or timer.over)"))
                .matches(outcome -> (outcome == ProofComparison.Outcome.FALSE) == change.startsWith("urgent"));
    }

    @Test
    void aLineThatStopsIsNoStandstillOnlyIfAllItsWaysLeadToAPlannedEnd() {
        String model = TIMER + """
                module Rest { place quiet = 1 }
                configuration Work { instance timer : Timer }
                configuration Off { instance rest : Rest }  configuration Broken { instance rest : Rest }
                initial Work  allow deadlock in Off
                switch finish : Work -> Off when timer.over  switch other : Work -> %s when timer.over
                """;

        assertThat(provesNoStandstillInFirstMode(model.formatted("Off"))).isTrue();
        assertThat(provesNoStandstillInFirstMode(model.formatted("Broken"))).isFalse();
    }

    @Test
    void anExitRulesOutAStandstillOnlyIfTheLineMovesBehindIt() {
        String model = TIMER + """
                module Button { place up = 1, down  %s transition press : up[2, inf] -> down }
                configuration Work { instance timer : Timer }  configuration Next { instance button : Button }
                initial Work  switch go : Work -> Next when timer.over
                """;

        assertThat(provesNoStandstillInFirstMode(model.formatted(""))).isTrue();
        assertThat(provesNoStandstillInFirstMode(model.formatted("anytime"))).isFalse();
    }

    @Test
    void aTimerEndsALoopOnlyIfNoStepOfTheLoopRestartsIt() {
        String model = """
                module M { place armed = 1, hit, tick = 1
                  transition elapse : armed[5, inf] -> hit  transition beat : tick[2, inf] %1$s -> tick %1$s }
                configuration C { instance m : M  property claim : AG EF m.hit }
                """;

        assertThat(new ProofComparison().outcomeOf("claim", model.formatted("")))
                .isEqualTo(ProofComparison.Outcome.PROVED);
        assertThat(new ProofComparison().outcomeOf("claim", model.formatted("+ armed")))
                .isEqualTo(ProofComparison.Outcome.FALSE);
    }

    @Test
    void urgentSwitchesCatchAWaitOnlyIfTheyKeepTheTimerThatOpensThem() {
        String model = TIMER + """
                module Slow { place busy = 1, done  transition finish : busy[9, inf] -> done }
                configuration A { instance timer : Timer  instance slow : Slow }  configuration B extends A { }
                initial A
                urgent switch there : A -> B when timer.over keep slow, timer
                urgent switch back : B -> A when timer.over keep slow %s
                property claim : slow.busy leads to slow.done within 9
                """;

        assertThat(new ProofComparison().outcomeOf("claim", model.formatted("")))
                .isEqualTo(ProofComparison.Outcome.PROVED);
        assertThat(new ProofComparison().outcomeOf("claim", model.formatted(", timer")))
                .isEqualTo(ProofComparison.Outcome.FALSE);
    }
}
