package org.reachline.proof;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.proof.ProofComparison.Outcome;

/**
 * Tests the rules for timers, operators, ignored events and sums behind an interface. A model's first form is proved with the station
 * {@code a} on its interface, or missing. Its second form makes the claim false, in a way that only the rule's side condition sees.
 */
class InterfaceTimersTest {
    /** Takes the net of a.m. It may wait for the key, and gets the bell. The watcher has seen it done at once. */
    private static final String LINE = """
            module Net(d) { input condition may  input event bell  output condition over = done  place busy = 1, done  %s }
            module Spare { place idle = 1 }
            module Station(d) { input condition may  input event bell  output condition over = m.over
              instance m : Net(d)  instance spare : Spare  connect may -> m.may  connect bell -> m.bell }
            module Key { output condition turned = inserted  output event rung = ring  place inserted = 1
              transition ring : inserted[2, 2] -> inserted }
            module Watcher { input condition over  place waiting = 1, seen  transition see : waiting -> seen when over }
            configuration A { instance a : Station(0)  instance key : Key  instance w : Watcher  instance x : Spare
              connect key.turned -> a.may  connect key.rung -> a.bell  connect a.over -> w.over }
            initial A
            """;

    private static final String REFILL = "transition again : busy[2, inf] -> busy";

    private static void assertTellsApart(String ifTrue, String ifFalse) {
        assertThat(new ProofComparison().outcomeOf("claim", ifFalse)).isEqualTo(Outcome.FALSE);
        assertThat(new ProofComparison().outcomeOf("claim", ifTrue)).isEqualTo(Outcome.PROVED);
        assertThat(LadderRuns.proofOf(LadderRuns.climb(ifTrue), "claim")
                        .orElseThrow()
                        .provedBy())
                .isNotEqualTo("the whole line");
    }

    @ParameterizedTest
    @ValueSource(strings = {REFILL, "transition again : busy -> busy on bell"})
    void aGuardedTimerRunsOutUnlessAHiddenStepRestartsIt(String restart) {
        String model = LINE.formatted("transition finish : busy[5, inf] -> done when may  %s")
                + "property claim : w.waiting leads to w.seen within 5";

        assertTellsApart(model.formatted(""), model.formatted(restart));
    }

    @Test
    void aGuardedTimerIsDueOnlyWhileItsGuardHolds() {
        String model = LINE.formatted("transition finish : busy[5, inf] -> done when %s")
                + "property claim : w.waiting leads to w.seen within 5";

        assertTellsApart(model.formatted("may"), model.formatted("not may"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"EF w.seen", "AG EF w.seen", "w.waiting leads to w.seen"})
    void anOperatorsLateStepComesUnlessAHiddenStepRestartsItsClock(String claim) {
        String model = LINE.formatted("anytime transition finish : busy[5, inf] -> done  fair finish  %s")
                + "property claim : " + claim;

        assertTellsApart(model.formatted(""), model.formatted(REFILL));
    }

    @Test
    void anOperatorsStepWhoseWindowClosesMayBeMissed() {
        String model =
                LINE.formatted("anytime transition finish : busy[5, %s] -> done") + "property claim : AG EF w.seen";

        assertTellsApart(model.formatted("inf"), model.formatted(6));
    }

    @Test
    void aSwitchLeavesTheClockOfAnInterfaceAloneOnlyWhileItRestartsNoRunningClock() {
        String model = LINE.formatted("""
                        transition finish : busy[5 + %s, inf] -> done when may
                        place later  transition cool : done[1 + d, inf] -> later""") + """
                configuration B extends A { instance a : Station(1) }
                switch there : A -> B keep all restarting changed clocks
                property claim : w.waiting leads to w.seen within 6
                """;

        assertTellsApart(model.formatted("0"), model.formatted("d"));
    }

    @Test
    void anIgnoredEventLeavesThePhaseAndItsClockAlone() {
        String model = LINE.formatted("""
                        place resting  transition finish : busy[5, 5] -> done  transition rest : done[3, inf] -> resting
                        transition wake : resting -> busy on bell""") + "property claim : w.waiting leads to w.seen within %s";

        assertTellsApart(model.formatted(5), model.formatted(4));
    }

    @Test
    void anEventThatAPhaseMayTakeOrIgnoreDoesEither() {
        String model = LINE.formatted("""
                        place arming = 1, armed  transition arm : arming[1, 3] -> armed
                        transition finish : busy -> done %s on bell""") + "property claim : w.waiting leads to w.seen within 2";

        assertTellsApart(model.formatted(""), model.formatted("when armed"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "anytime transition cancel : busy -> done when not may",
                "transition cancel : busy[7, inf] -> done when not may",
                "place spare  transition cancel : busy + spare -> done when not may",
                "transition cancel : busy -> done when not may and done",
                "transition cancel : 2 * busy -> done when not may"
            })
    void aTimerWithAnUnknownGuardEndsInTimeOnlyIfItsRivalIsThenDueAtOnce(String weakRival) {
        String model = """
                module Net { input condition may  place busy = 1, done  transition finish : busy[5, inf] -> done when may  %s }
                module Key { output condition turned = inserted  place inserted = 1  anytime transition pull : inserted -> }
                configuration A { instance m : Net  instance key : Key  connect key.turned -> m.may }
                property claim : m.busy leads to m.done within 5
                """;
        String proved = model.formatted("transition cancel : busy -> done when not may");

        assertTellsApart(proved, model.formatted(weakRival));
        assertThat(LadderRuns.proofOf(LadderRuns.climb(proved), "claim")
                        .orElseThrow()
                        .provedBy())
                .isEqualTo("its station alone");
    }

    @Test
    void aSumIsReadFromInterfacesOnlyIfEachPlaceHoldsOneTokenAtMost() {
        String model = """
                module Net(n) { place room = n, parts  transition load : room[2, 3] -> parts }
                module Spare { place idle = 1 }
                module Station(n) { instance m : Net(n)  instance spare : Spare }
                configuration A { instance a : Station(%s)  instance b : Station(1)  instance x : Spare }
                property claim : AG (a.m.parts + b.m.parts <= 2)
                """;

        assertTellsApart(model.formatted(1), model.formatted(2));
    }
}
