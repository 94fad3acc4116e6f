package org.reachline.proof;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each test fails if one rule of the games, the waits or the proofs about time is left out, where random models seldom notice. Its model
 * has two forms. The claim is true and proved in the first, and false in the second.
 */
class ProofRulesTest {
    /** Its output is true if it starts with a token. Only a cover that has it can tell. */
    private static final String KEY = """
            module Key(n) { output condition turned = inserted  place inserted = n
              transition jiggle : inserted[9, 9] -> inserted }
            """;

    private static final String TIMER = """
            module Timer { place busy = 1, done  transition finish : busy[3, 3] -> done }
            """;

    private static void assertTellsApart(String model, Object ifTrue, Object ifFalse) {
        assertThat(new ProofComparison().outcomeOf("claim", model.formatted(ifTrue)))
                .isEqualTo(ProofComparison.Outcome.PROVED);
        assertThat(new ProofComparison().outcomeOf("claim", model.formatted(ifFalse)))
                .isEqualTo(ProofComparison.Outcome.FALSE);
    }

    @Test
    void aRunThatADeadlineEndsMustStayInTheFirstSideOfUntil() {
        assertTellsApart(TIMER + """
                module Blink { place dark = 1, lit, over
                  transition up : dark[%s, inf] -> lit  transition down : lit[1, inf] -> over }
                configuration M { instance t : Timer  instance b : Blink  property claim : E[not b.lit U t.done] }
                """, 4, 1);
    }

    @Test
    void aPathCannotChooseWhetherAForcedTransitionsWindowIsOpen() {
        assertTellsApart("""
                module A { place start = 1, armed, shot, waiting = 1, hit
                  transition arm : start[0, 3] -> armed  transition shoot : armed[1, 1] -> shot
                  transition catch : waiting[%s, inf] -> hit on shoot }
                configuration M { instance a : A  property claim : AG (a.armed implies EF a.hit) }
                """, 1, 3);
    }

    @Test
    void aPathCannotChooseATransitionWhoseGuardIsUnknown() {
        assertTellsApart(KEY + """
                module A { input condition may  place start = 1, good, bad
                  transition miss : start[2, 2] -> bad  transition hit : start[2, 2] -> good when may }
                configuration M { instance a : A  instance k : Key(%s)  connect k.turned -> a.may  property claim : EF a.good }
                """, 1, 0);
    }

    @Test
    void aPathCannotRefuseAnEventThatAMissingStationMustSend() {
        assertTellsApart("""
                module A { input event abort  place start = 1, good, bad
                  transition hit : start[5, 5] -> good  transition miss : start -> bad on abort }
                module B { output event abort = ring  place set = 1, rung  transition ring : set[%s, inf] -> rung }
                configuration M { instance a : A  instance b : B  connect b.abort -> a.abort  property claim : EF a.good }
                """, 6, 2);
    }

    @Test
    void anOperatorCannotSurelyActBehindAnInterfaceWhoseGuardIsUnknown() {
        assertTellsApart(KEY + """
                module Button { input condition may  output condition down = pushed  place up = 1, pushed
                  anytime transition push : up -> pushed when may }
                module Lamp { place lit = 1 }
                module Panel { input condition may  output condition down = b.down  instance b : Button  instance l : Lamp
                  connect may -> b.may }
                module A { input condition go  place idle = 1, started  transition start : idle -> started when go }
                configuration M { instance a : A  instance p : Panel  instance k : Key(%s)
                  connect k.turned -> p.may  connect p.down -> a.go
                  invariant stays : a.idle  property claim : EF a.started }
                """, 1, 0);
    }

    @Test
    void aFairTransitionWithAnUnknownGuardNeedNotEverBeAbleToFire() {
        assertTellsApart(KEY + """
                module A { input condition may  place up = 1, down, alarm = 1, cleared
                  anytime transition push : up -> down  transition release : down[1, 1] -> up
                  transition clear : alarm -> cleared when may on push }
                configuration M { instance a : A  instance k : Key(%s)  connect k.turned -> a.may
                  property claim : a.alarm leads to a.cleared }
                fair a.clear  fair a.push
                """, 1, 0);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "switch again : M -> M when %s keep t  property claim : AF t.done",
                "switch away : M -> N when %s  property claim : AG (in M implies not EF in N)",
                "urgent switch again : M -> M when %s keep t  property claim : t.busy leads to t.done"
            })
    void aPathMaySwitchForEverOrIntoAnotherCluster(String lines) {
        assertTellsApart(
                TIMER + "configuration M { instance t : Timer }  configuration N extends M { }  initial M " + lines,
                "t.busy and t.done",
                "t.busy");
    }

    @Test
    void aSwitchOfOneModeIsNoWayOutOfAnotherThatLooksAlike() {
        assertTellsApart(TIMER + """
                configuration A { instance t : Timer }  configuration B extends A { }  configuration Home extends A { }
                switch on_to : A -> B keep t  switch home : A -> Home keep t  %s
                initial A  property claim : AG EF in Home
                """, "switch too : B -> Home keep t", "");
    }

    @Test
    void aLocalFormulaMustHoldWhereASwitchWithKeepEntersItsMode() {
        assertTellsApart(TIMER + """
                configuration A { instance t : Timer  property claim : EF t.%s }
                switch again : A -> A when t.done keep t
                """, "done", "busy");
    }

    @ParameterizedTest
    @ValueSource(strings = {"within %s|within 9|3|2", "after %s|after 1|3|4"})
    void eachModeIsHeldToItsOwnBound(String bounds) {
        String[] parts = bounds.split("\\|", -1);
        assertTellsApart("""
                module A { place idle = 1, busy  transition go : idle[1, 1] -> busy  transition end : busy[3, 3] -> idle }
                configuration M { instance a : A  property claim : a.go leads to a.end %s }
                configuration N { instance a : A  property claim : a.go leads to a.end %s }
                switch there : M -> N keep a  initial M
                """.formatted(parts[0], parts[1]), parts[2], parts[3]);
    }

    @Test
    void aResponseThatInterfacesCannotShowMayComeAtAnyTime() {
        assertTellsApart("""
                module Cell(delay) { place idle = 1, busy  transition go : idle[delay, delay] -> busy }
                module Lamp { place lit = 1 }
                module Box(delay) { instance c : Cell(delay)  instance l : Lamp }
                configuration M { instance a : Box(1)  instance b : Box(3)
                  property claim : a.c.go leads to (a.c.busy + b.c.busy >= 2) after %s }
                """, 2, 3);
    }

    @Test
    void aPhaseThatMayLastForEverIsNotMergedWithOneThatMustEnd() {
        assertTellsApart("""
                module Cell { place first = 1, shown, later, dead
                  transition show : first[3, 3] -> shown  transition hide : shown[1, 1] -> later
                  transition again : later[3, 3] -> shown  transition die : first[%s, inf] -> dead }
                module Lamp { place lit = 1 }
                module Box { instance c : Cell  instance l : Lamp }
                module Rest { place a, b, c }
                configuration M { instance s : Box  instance r : Rest  property claim : (not s.c.shown) leads to s.c.shown within 3 }
                """, 4, 3);
    }

    @Test
    void aHullThatIsWidenedStillReachesItsDeadline() {
        assertTellsApart("""
                module A { place tick = 1, busy = 1, done
                  transition beat : tick[1, 1] -> tick  transition finish : busy[900, 900] -> done }
                configuration M { instance a : A  property claim : a.busy leads to a.done within %s }
                """, 2000, 899);
    }

    @Test
    void aSwitchThatKeepsNothingCanRepeatAFirstStepInNoTime() {
        assertTellsApart(TIMER + """
                module A { place first = 1, second, third, late
                  transition one : first -> second  transition two : second -> third  transition never : late[1, 1] -> late }
                configuration M { instance t : Timer  instance a : A }
                switch again : M -> M when a.%s  property claim : t.busy leads to t.done
                """, "late", "second");
    }

    @Test
    void switchesBetweenTwoDeclaredMarkingsCanDriveALoopInNoTime() {
        assertTellsApart(TIMER + KEY + """
                module Follower { input condition high  place x = 1, y
                  transition rise : x -> y when high  transition fall : y -> x when not high }
                configuration M { instance t : Timer  instance f : Follower  instance k : Key(1)  connect k.turned -> f.high
                  property claim : t.busy leads to t.done within 3 }
                configuration N extends M { instance k : Key(%s) }
                switch there : M -> N keep t, f  switch back : N -> M keep t, f  initial M
                """, 1, 0);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"x|t.busy leads to t.done within 3", "not w|t.busy leads to t.done within 3", "x|AF t.done"})
    void aRestartedStationMayMoveAtOnceForWhatAKeptOneHasBecome(String guardAndClaim) {
        String[] parts = guardAndClaim.split("\\|", -1);
        assertTellsApart(TIMER + """
                module Kept { input condition high  output condition ready = %s  place w = 1, x, y
                  transition wake : w[1, 1] -> x  transition rise : x -> y when high  transition fall : y -> x when not high }
                module Restarted { input condition ready  output condition high = q  place p = 1, q
                  transition set : p[%%s, inf] -> q when ready }
                configuration M { instance t : Timer  instance k : Kept  instance r : Restarted
                  connect k.ready -> r.ready  connect r.high -> k.high }
                switch again : M -> M when r.q and k.y keep t, k  property claim : %s
                """.formatted(parts[0], parts[1]), 1, 0);
    }

    /** The events come later than any walk goes, and the second only after the first. */
    @Test
    void aGuessThatWasWidenedIsProvedAgain() {
        assertTellsApart("""
                module Cell { input event kick, push  place whole = 1, cracked, broken
                  transition crack : whole -> cracked on kick  transition break : cracked -> broken on push }
                module Lamp { place lit = 1 }
                module Box { input event kick, push  instance c : Cell  instance l : Lamp
                  connect kick -> c.kick  connect push -> c.push }
                module Lock { output event kick = first  output event push = second  place n, trying = 1, open, over
                  transition count : trying[1, 1] -> trying + n when n < 3000
                  transition first : trying[1, 1] -> open when n >= 3000  transition second : open[1, 1] -> over when n >= %s }
                configuration M { instance s : Box  instance k : Lock  connect k.kick -> s.kick  connect k.push -> s.push
                  property claim : AG not s.c.broken }
                """, 3001, 3000);
    }
}
