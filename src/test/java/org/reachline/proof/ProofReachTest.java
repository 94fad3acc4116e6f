package org.reachline.proof;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.decide.Question;
import org.reachline.proof.ProofComparison.Outcome;

/** What engineers often write, and plain interfaces or games could not prove. A model's second form makes its claim false. */
class ProofReachTest {
    private static void assertTellsApart(String model, Object ifTrue, Object ifFalse) {
        assertThat(new ProofComparison().outcomeOf("claim", model.formatted(ifTrue)))
                .isEqualTo(Outcome.PROVED);
        assertThat(new ProofComparison().outcomeOf("claim", model.formatted(ifFalse)))
                .isEqualTo(Outcome.FALSE);
    }

    private static String wordsOfProof(String model) {
        return LadderRuns.proofOf(LadderRuns.climb(model), "claim")
                .orElseThrow()
                .provedBy();
    }

    @ParameterizedTest
    @ValueSource(strings = {"AG EF m.fine", "m.torn leads to m.fine"})
    void aRepairThatTakesALeastTimeComesUnlessItsClockKeepsRestarting(String claim) {
        assertTellsApart("""
                module M { place torn = 1, fine, tick = 1  anytime transition mend : torn[5, inf] -> fine  fair mend
                  transition beat : tick[2, inf] %1$s -> tick %1$s }
                configuration C { instance m : M }  property claim :
                """ + claim, "", "+ torn");
    }

    @Test
    void aLoopInNoTimeDoesNotHoldUpAWaitIfItNeedsARareFault() {
        assertTellsApart("""
                module M { place busy = 1, done, fine = 1, broken  transition finish : busy[3, inf] -> done
                  anytime transition fail : fine -> broken  anytime transition reset : broken -> fine  %s }
                configuration C { instance m : M  property claim : m.busy leads to m.done within 3 }
                """, "rare fail", "");
    }

    @Test
    void aStationThatIsPutBackHoldsUpNoWaitUnlessItCanMoveWhileItCanBeTakenOut() {
        assertTellsApart("""
                import standard
                module Panel { output condition started = running  place running = 1, setup
                  transition stop : running[4, inf] -> setup  transition resume : setup[4, inf] -> running }
                module Press { place idle = 1, busy  transition start : idle[1, inf] -> busy  transition done : busy[2, inf] -> idle }
                configuration Out { instance panel : Panel  instance press : Press }
                configuration All extends Out { instance permit : OnDelay(2)  connect panel.started -> permit.run }
                initial All
                switch take_out : All -> Out when panel.%s keep all  switch put_back : Out -> All keep all
                property claim : press.busy leads to press.idle within 2
                """, "setup", "running");
    }

    @Test
    void aPlannedEndWithoutTimersIsNoStandstill() {
        assertThat(LadderRuns.climb("""
                        module Timer { place running = 1, over  transition elapse : running[5, inf] -> over }
                        module Rest { place quiet = 1 }
                        configuration Work { instance timer : Timer }  configuration Off { instance rest : Rest }
                        initial Work  allow deadlock in Off  switch finish : Work -> Off when timer.over
                        """).isOpen(new Question.NoStandstill(1))).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"not (u[1].seq.holding and u[2].seq.holding)", "u[1].seq.holding + u[2].seq.holding <= 1"})
    void mutualExclusionIsProvedOnInterfacesThoughTheStationsIgnoreABroadcast(String exclusion) {
        assertThat(wordsOfProof("""
                        module Seq { input event got, bell  output condition wants = asking  output event done = leave
                          place resting = 1, asking, holding, washing
                          transition ask : resting -> asking on bell  transition enter : asking -> holding on got
                          transition leave : holding[2, 3] -> washing  transition washed : washing[2, 3] -> resting }
                        module Lamp { place dark = 1 }
                        module Unit { input event got, bell  output condition wants = seq.wants  output event done = seq.done
                          instance seq : Seq  instance lamp : Lamp  connect got -> seq.got  connect bell -> seq.bell }
                        module Lock { input condition wants[1..2]  input event done[1..2]  output event got[k in 1..2] = give[k]  place free = 1, held[1..2]
                          transition give[k in 1..2] : free -> held[k] when wants[k]  transition back[k in 1..2] : held[k] -> free on done[k] }
                        module Bell { output event rung = ring  place waiting = 1  transition ring : waiting[1, 4] -> waiting }
                        configuration C { instance u[1..2] : Unit  instance lock : Lock  instance bell : Bell
                          for k in 1..2 { connect u[k].wants -> lock.wants[k]  connect u[k].done -> lock.done[k]
                            connect lock.got[k] -> u[k].got  connect bell.rung -> u[k].bell } }
                        property claim : AG (%s)
                        """.formatted(exclusion))).isNotEqualTo("the whole line");
    }

    @Test
    void aWaitBesideUrgentSwitchesIsProvedOnASliceWithTheStationThatOpensThem() {
        assertThat(wordsOfProof("""
                        module Timer { place running = 1, over  transition elapse : running[5, inf] -> over  transition again : over[2, inf] -> running }
                        configuration A { instance t[1..4] : Timer }  configuration B extends A { }  initial A
                        urgent switch there : A -> B when t[1].over keep all  urgent switch back : B -> A when t[1].running keep all
                        property claim : t[2].running leads to t[2].over within 5
                        """)).isEqualTo("its station and the neighbours");
    }
}
