package org.reachline.check.comparison;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.check.RevisionComparison.Verdict;

/** An old {@code fair} or {@code rare} line must not rule out a retry that is new and can fail for ever. */
final class HiddenByAssumptionsTest {
    private static final String HIDDEN = "the verdict on the hidden retry";

    private static final String GRIPPER = """
            module Gripper { place idle = 1, trying, missed, done  output condition miss = missed
              transition ask : idle[1, 1] -> trying  transition grip : trying[1, 1] -> done
              transition back : done[1, 1] -> idle  transition again : missed[2, 2] -> trying }
            """;

    private static final String WITH_ALARM = GRIPPER + """
            module Alarm { input condition cause  place armed = 1  %s transition ring : armed[1, inf] -> armed when cause  rare ring }
            module Relay { input condition coil  output condition contact = closed  place open = 1, closed
              transition pull : open -> closed when coil  transition drop : closed -> open when not coil }
            configuration Line { instance gripper : Gripper  instance alarm : Alarm  %s
              property grips : gripper.trying leads to gripper.done }
            """;

    @TempDir
    private Path folder;

    @Test
    void aNewRareHornMayNotForceASwitch() {
        String old = GRIPPER + """
                module Horn { place armed = 1  transition sound : armed[1, inf] -> armed  rare sound }
                module Hand { place ready = 1  transition work : ready[1, 1] -> ready }
                configuration Start { instance horn : Horn }
                configuration Auto { instance gripper : Gripper }
                configuration Manual { instance hand : Hand }
                switch go : Start -> Auto  switch over : Auto -> Manual  initial Start
                property grips : gripper.trying leads to (gripper.done or in Manual)
                """;

        assertEditHidesNoRetry(old, ": Gripper", ": Gripper  instance horn : Horn");
    }

    @Test
    void aRareAlarmMayNotBeWiredToARetryThroughARelay() {
        assertEditHidesNoRetry(
                WITH_ALARM.formatted("", "instance relay : Relay  connect relay.contact -> alarm.cause"),
                "property",
                "connect gripper.miss -> relay.coil  property");
    }

    @Test
    void aRareAlarmMayNotBecomeForced() {
        assertEditHidesNoRetry(WITH_ALARM.formatted("anytime", "connect gripper.miss -> alarm.cause"), "anytime", "");
    }

    @Test
    void aRareChoiceMayNotBeDrawnIntoARetry() {
        String old = GRIPPER.replace(
                        "transition ask", "anytime transition flicker : idle -> idle  rare flicker  transition ask")
                + "configuration Line { instance gripper : Gripper  property grips : gripper.trying leads to gripper.done }";

        assertThat(verdict(old, old.replace("idle -> idle", "trying -> missed")))
                .isEqualTo(Verdict.UNSURE);
    }

    @Test
    void aNewFairOperatorMayNotForceASwitch() {
        String old = GRIPPER + """
                module Hand { place ready = 1, tired  transition work : ready[1, 1] -> ready  anytime transition quit : ready -> tired  fair quit }
                configuration Manual { instance hand : Hand }
                configuration Auto { instance gripper : Gripper }
                switch over : Auto -> Manual  switch resume : Manual -> Auto  initial Auto
                property grips : gripper.trying leads to (gripper.done or in Manual)
                """;

        assertEditHidesNoRetry(
                old,
                ": Gripper }",
                ": Gripper  instance hand : Hand }  urgent switch stop : Auto -> Manual when hand.tired");
    }

    @Test
    void anInstanceThatIsNotWiredToAnAlarmMayBeEdited() {
        for (String kind : List.of("", "anytime")) {
            String old = WITH_ALARM.formatted(kind, "");

            assertThat(verdict(old, old.replace("done[1, 1]", "done[2, 2]"))).isEqualTo(Verdict.NOTHING_NEW);
        }
    }

    @Test
    void aFurtherInstanceMayBringItsOwnFairLineAndProperty() {
        String old =
                GRIPPER.replace("transition ask", "fair grip  property grips : trying leads to done  transition ask")
                        + "configuration Line { instance first : Gripper }";

        assertThat(verdict(old, old.replace(": Gripper", ": Gripper  instance second : Gripper")))
                .isEqualTo(Verdict.NOTHING_NEW);
    }

    @Test
    void aNewModeMayTakeOverAnInstanceWithItsFairLine() {
        String fair =
                GRIPPER + "configuration Day { instance gripper : Gripper  %s }  initial Day  fair gripper.grip  %s ";
        String claim = "property grips : gripper.trying leads to gripper.done";
        for (String old : List.of(fair.formatted(claim, ""), fair.formatted("", claim))) {
            for (String way :
                    List.of("when gripper.done", "keep all", "keep all  switch dawn : Night -> Day keep all")) {
                String revised = old + "configuration Night extends Day { }  switch dusk : Day -> Night " + way;

                assertThat(verdict(old, revised)).as(revised).isEqualTo(Verdict.NOTHING_NEW);
            }
        }
    }

    @Test
    void aFairLineDoesNotBindAModeInWhichNothingWaits() {
        String old = GRIPPER + """
                module Hand { place ready = 1  transition work : ready[7, 7] -> ready }
                configuration Auto { instance gripper : Gripper }  configuration Manual { instance hand : Hand }
                switch over : Auto -> Manual  switch resume : Manual -> Auto when hand.ready  initial Auto
                fair gripper.grip  property grips : gripper.trying leads to not gripper.trying
                """;

        assertThat(verdict(old, old.replace("7, 7", "6, 6"))).isEqualTo(Verdict.NOTHING_NEW);
    }

    @Test
    void anEditInAnEarlierModeMayNotStartARetryThatALineRulesOut() {
        String old = """
                module Gripper { input condition worn  place idle = 1, trying  transition ask : idle[1, 1] -> trying
                  transition grip : trying[1, 1] -> idle  transition slip : trying[1, 1] -> trying when worn }
                module Pad { input condition hot  output condition worn = bald  place good = 1, bald
                  transition wear : good -> bald when hot }
                module Oven { output condition hot = heat  place heat = 0, fan = 1  transition turn : fan[1, 1] -> fan }
                configuration Warm { instance pad : Pad  instance oven : Oven  connect oven.hot -> pad.hot }
                configuration Run { instance pad : Pad  instance gripper : Gripper  connect pad.worn -> gripper.worn
                  property grips : gripper.trying leads to gripper.idle }
                switch go : Warm -> Run keep pad  initial Warm
                """;
        String hot = old.replace("heat = 0", "heat = 1");

        assertThat(verdict(old, hot)).isEqualTo(Verdict.NEW);
        assertThat(verdict(old + "fair gripper.grip", hot + "fair gripper.grip"))
                .isEqualTo(Verdict.UNSURE);
    }

    @Test
    void aLineMayNotHideARestartThatALocalWaitCarriesOver() {
        String old = """
                module Order { input event served  place open = 1, done  transition close : open -> done on served
                  transition next : done[1, 1] -> open }
                module Press { output event served = stroke  place busy = 1  transition stroke : busy[3, 3] -> busy }
                module Guard { place ok = 1, off, tripped  anytime transition knock : ok[1, inf] -> off }
                configuration A { instance order : Order  instance press : Press  instance guard : Guard
                  connect press.served -> order.served  property ends : order.open leads to order.done }
                switch restart : A -> A when guard.tripped keep order  initial A
                """;
        String tripping = old.replace("-> off", "-> tripped");

        assertThat(verdict(old, tripping)).isEqualTo(Verdict.NEW);
        assertThat(verdict(old + "rare guard.knock", tripping + "rare guard.knock"))
                .isEqualTo(Verdict.UNSURE);
    }

    @Test
    void aLineMayNotHideEndlessSwitchingThatKeepsAll() {
        String old = GRIPPER + """
                configuration Day { instance gripper : Gripper }  initial Day
                property grips : AG (gripper.trying implies AF gripper.done)
                """;
        String idling = old + "switch idle : Day -> Day when gripper.trying keep all ";

        assertThat(verdict(old, idling)).isEqualTo(Verdict.NEW);
        assertThat(verdict(old + "fair gripper.grip", idling + "fair gripper.grip"))
                .isEqualTo(Verdict.UNSURE);
    }

    @Test
    void theFirstLineOfAModelMayNotComeWithAnUnusedModule() {
        String old = GRIPPER + """
                module Hand { place asked = 1, gone  anytime transition ack : asked -> gone  fair ack }
                configuration A { instance gripper : Gripper }
                property grips : gripper.trying leads to gripper.done
                """;
        String revised =
                old.replace(": Gripper }", ": Gripper  instance hand : Hand }  switch hold : A -> A when hand.asked");

        assertThat(verdict(old, revised)).isEqualTo(Verdict.UNSURE);
    }

    @Test
    void aLaterDeadlineOfAFairStepMayNotStartARetry() {
        String old = GRIPPER.replace("transition again", "transition slip : trying[3, 3] -> missed  transition again")
                + "configuration Line { instance gripper : Gripper  property grips : gripper.trying leads to gripper.done }";
        String slow = old.replace("trying[1, 1]", "trying[1, 3]");

        assertThat(verdict(old, slow)).isEqualTo(Verdict.NEW);
        assertThat(verdict(old + "fair gripper.grip", slow + "fair gripper.grip"))
                .isEqualTo(Verdict.UNSURE);
    }

    private Verdict verdict(String old, String revised) {
        try (RevisionGate gate = new RevisionGate(folder)) {
            return gate.verdict(old, revised);
        }
    }

    private void assertEditHidesNoRetry(String old, String text, String replacement) {
        String retrying = old.replace("transition again", "transition slip : trying[1, 1] -> missed  transition again");
        try (RevisionGate gate = new RevisionGate(folder)) {
            assertThat(gate.verdict(old, retrying)).isEqualTo(Verdict.NEW);

            assertThat(gate.verdict(old, retrying.replace(text, replacement)))
                    .as(HIDDEN)
                    .isIn(Verdict.NEW, Verdict.UNSURE);
        }
    }
}
