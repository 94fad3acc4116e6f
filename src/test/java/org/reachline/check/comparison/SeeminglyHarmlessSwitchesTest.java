package org.reachline.check.comparison;

import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An urgent switch hides a fault although the claim also stands where it leads. Each fault shows once nothing is urgent. */
final class SeeminglyHarmlessSwitchesTest {
    private static final String MODULES = """
            module Press { output condition overfull = chips >= 3  output condition runs = busy  output event spilt = spill
              place idle = 1, busy, room = 2, chips, fresh = 1, heap
              transition start : idle[1, 1] -> busy  transition finish : busy[3, 3] -> idle
              transition shed : room -> chips on finish  transition spill : fresh -> heap when chips >= 3 }
            module Lamp { place lit = 1  transition blink : lit[2, 2] -> lit }
            module Shift { place early = 1, over  transition end : early[30, 30] -> over }
            configuration Base { instance press : Press  instance lamp : Lamp }
            initial Day
            """;

    private static final String EYE = """
            module Eye { input condition full  place blind = 1, seen  transition see : blind -> seen when full %s }
            configuration Night extends Base { instance eye : Eye }
            configuration Day extends Night { instance shift : Shift  connect press.overfull -> eye.full }
            urgent switch dusk : Day -> Night when shift.over and press.idle keep all
            """;

    private static final String DUSK = "urgent switch dusk : Day -> Night when shift.over and press.idle keep all\n";
    private static final String ALARM = "property alarm : eye.seen leads to not in Day within 0";
    private static final String CATCH = "transition catch : free -> used on spilt";

    private static final String TRAY = """
            module Tray { input required event spilt  place free, used  %s }
            configuration Day extends Base { instance shift : Shift  instance tray : Tray  connect press.spilt -> tray.spilt }
            urgent switch dusk : Day -> Night when shift.over and press.idle keep all
            """.formatted(CATCH);

    @TempDir
    Path folder;

    static Stream<Named<String>> plants() {
        return Stream.of(
                Named.of(
                        "an invariant of a sensor that is not wired by night", EYE.formatted("invariant calm : blind")),
                Named.of("a top-level property of it", EYE.formatted("") + "property calm : AG eye.blind"),
                Named.of("a wait that it begins", EYE.formatted("") + ALARM),
                Named.of("such a wait through a relay that is absent by night", """
                        module Relay { input condition full  output condition closed = shut  place open = 1, shut
                          transition close : open -> shut when full }
                        module Eye { input condition full  place blind = 1, seen  transition see : blind -> seen when full }
                        configuration Night extends Base { instance eye : Eye }
                        configuration Day extends Night { instance shift : Shift  instance relay : Relay
                          connect press.overfull -> relay.full  connect relay.closed -> eye.full }
                        """ + DUSK + ALARM),
                Named.of("such a wait beside another wire that stays", """
                        module Eye { input condition full, runs  place blind = 1, seen
                          transition see : blind -> seen when full and runs }
                        configuration Night extends Base { instance eye : Eye  connect press.runs -> eye.runs }
                        configuration Day extends Night { instance shift : Shift  connect press.overfull -> eye.full }
                        """ + DUSK + ALARM),
                Named.of(
                        "an event that may be lost by night",
                        TRAY + "configuration Night extends Day { remove shift }  allow no_event_lost in Night"),
                Named.of("an event whose last handler goes", TRAY + "configuration Night extends Base { }"),
                Named.of("a top-level live", """
                        module Robot { input condition full  place ok = 1, stuck
                          transition move : ok[1, 1] -> ok  transition jam : ok -> stuck when full }
                        configuration Night extends Base { }
                        configuration Day extends Base { instance shift : Shift  instance robot : Robot
                          connect press.overfull -> robot.full }
                        urgent switch dusk : Day -> Night when shift.over and robot.ok keep press
                        switch dawn : Night -> Day
                        property alive : live robot.move
                        """));
    }

    @ParameterizedTest
    @MethodSource("plants")
    void aShorterShiftHidesAnOverflow(String plant) {
        String old = MODULES + plant;
        String shorter = old.replace("early[30, 30]", "early[5, 5]").replace(CATCH, "");
        assertPassesAndHides(old, shorter, shorter.replace("room = 2", "room = 3"));
    }

    @Test
    void aNewCauseIsNoNarrowerGuard() {
        String old = MODULES.replace("early[30, 30]", "early[5, 5]").replace("room = 2", "room = 3") + """
                module Eye { input condition full  place blind = 1, seen  transition see : blind -> seen when full }
                configuration Night extends Base { instance eye : Eye }
                configuration Day extends Base { instance shift : Shift }
                urgent switch dusk : Day -> Night when shift.over and press.idle keep press
                property rule : AG (in Day implies press.idle + press.busy == 1 and not eye.seen)
                """;
        String watched =
                old.replace("shift : Shift", "shift : Shift  instance eye : Eye  connect press.overfull -> eye.full");
        assertPassesAndHides(old, watched.replace("room = 3", "room = 2"), watched);
    }

    @ParameterizedTest
    @ValueSource(strings = {"keep press", ""})
    void aSlowerResponseIsCutShort(String keep) {
        String old = """
                module Press { output condition ready = done  place idle = 1, busy, done
                  transition start : idle[1, 1] -> busy  transition finish : busy[3, 3] -> done }
                module Robot { input condition ready  place empty = 1, holds  transition take : empty -> holds when ready }
                module Lamp { place lit = 1  transition blink : lit[2, 2] -> lit }
                module Shift { place early = 1, over  transition end : early[6, 6] -> over }
                configuration Day { instance press : Press  instance robot : Robot  instance shift : Shift  instance lamp : Lamp
                  connect press.ready -> robot.ready
                  property cycle : press.start leads to robot.take within 7 }
                configuration Night { instance press : Press  instance lamp : Lamp }
                urgent switch dusk : Day -> Night when shift.over %s
                initial Day
                """.formatted(keep);
        assertPassesAndHides(old, old.replace("busy[3, 3]", "busy[2, 2]"), old.replace("busy[3, 3]", "busy[50, 50]"));
    }

    @Test
    void twoModesPassAJamBetweenThem() {
        String old = """
                module Press { place idle = 1, busy, jammed
                  transition start : idle[1, 1] -> busy  transition finish : busy[3, 3] -> idle
                  property alive : live finish }
                module Horn { place armed = 1, done  transition sound : armed -> done }
                configuration Run { instance press : Press }
                configuration Alarm extends Run { instance horn : Horn }
                switch drill : Run -> Alarm when press.idle keep press
                urgent switch trip : Run -> Alarm when press.jammed keep press
                urgent switch back : Alarm -> Run keep press
                initial Run
                """;
        assertPassesAndHides(
                old,
                old.replace("busy[3, 3]", "busy[2, 2]"),
                old.replace("property alive", "anytime transition jam : busy -> jammed  property alive"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"in Day", "in Day and lamp.lit"})
    void anOverflowWouldOpenAForbiddenSwitch(String premise) {
        String old = MODULES.replace("early[30, 30]", "early[5, 5]") + """
                configuration Night extends Base { }
                configuration Day extends Base { instance shift : Shift }
                configuration Scrap { instance lamp : Lamp }
                switch fail : Day -> Scrap when press.overfull
                switch drill : Night -> Scrap
                urgent switch dusk : Day -> Night when shift.over keep press
                property never : AG (%s implies not EX in Scrap)
                """.formatted(premise);
        assertPassesAndHides(old, old.replace("busy[3, 3]", "busy[2, 2]"), old.replace("room = 2", "room = 3"));
    }

    @Test
    void aWaitInCtlIsCutShort() {
        String old = MODULES + """
                configuration Night { instance lamp : Lamp }
                configuration Day extends Base { instance shift : Shift }
                urgent switch dusk : Day -> Night when shift.over
                property ends : AG (press.busy implies AF not press.busy)
                """;
        assertPassesAndHides(
                old, old.replace("busy[3, 3]", "busy[2, 2]"), old.replace("-> idle", "-> idle when chips < 1"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"module", "top level"})
    void aNewModeEndsBeforeItsFaultShows(String site) {
        String old = MODULES.replace("room = 2", "room = 3")
                + """
                module Eye { input condition full  place blind = 1, seen  transition see : blind -> seen when full %s }
                configuration Day extends Base { instance eye : Eye }
                configuration Night extends Day { }
                switch dusk : Day -> Night keep all
                """.formatted(site.equals("module") ? "invariant calm : blind" : "")
                + (site.equals("module") ? "" : "property calm : AG eye.blind\n");
        String evening = old.replace("early[30, 30]", "early[5, 5]") + """
                configuration Evening extends Day { instance shift : Shift }
                switch tea : Day -> Evening
                urgent switch late : Evening -> Night when shift.over keep all
                """;
        assertPassesAndHides(
                old, evening, evening.replace("shift : Shift", "shift : Shift  connect press.overfull -> eye.full"));
    }

    private void assertPassesAndHides(String old, String harmless, String hiding) {
        try (RevisionGate gate = new RevisionGate(folder)) {
            gate.assertPassesAndHides(old, harmless, hiding);
        }
    }
}
