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
