package org.reachline.check.comparison;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.RevisionComparison.Verdict;
import org.reachline.model.Move;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.testing.Models;
import org.reachline.testing.WholeGraph;

/** An urgent switch comes before a deadlock or a standstill. The jam is then not reachable, and only a requirement can object. */
final class ForestalledJamsTest extends WithGate {
    private static final String MODULES = """
            module Shift(n) { place early = 1, over  transition end : early[n, n] -> over }
            module Press(n) { output event made = finish  place idle = 1, busy, room = n, chips
              transition start : idle[1, 1] -> busy when chips < 3  transition finish : busy[3, 3] -> idle
              transition shed : room -> chips on finish }
            module Door { place shut = 1, ajar
              anytime transition open : shut[1, inf] -> ajar  anytime transition close : ajar[1, inf] -> shut }
            module Lamp { place lit = 1  transition blink : lit[2, 2] -> lit }
            initial Day
            """;

    private static final String SHIFTS = MODULES + """
            configuration Day { instance press : Press(2)  instance shift : Shift(30)  %s }
            configuration Night { instance press : Press(2)  %s }
            urgent switch dusk : Day -> Night when shift.over and press.busy keep press
            allow %s in Night
            """;

    private static final String DOOR = "instance door : Door";

    @ParameterizedTest
    @CsvSource({
        "'', '', deadlock",
        DOOR + ", '', deadlock",
        "''," + DOOR + ", no_standstill",
        DOOR + "," + DOOR + ", no_standstill"
    })
    void aJamMayMoveToAModeThatAllowsIt(String byDay, String byNight, String allowed) {
        String old = SHIFTS.formatted(byDay, byNight, allowed);
        String shorter = old.replace("Shift(30)", "Shift(5)");
        gate.assertForestalls(old, shorter, shorter.replace("Press(2)", "Press(3)"));
    }

    @Test
    void aJamThatAPlannedEndForestallsIsNewOnlyIfTheWorkIsRequired() {
        String brake = "instance brake : Brake  connect brake.holds -> press.braked";
        String old = SHIFTS.formatted("", brake, "deadlock")
                        .replace("output event made", "input condition braked  output event made")
                        .replace("busy[3, 3] -> idle", "busy[3, 3] -> idle when not braked")
                + "module Brake { output condition holds = shut  place shut = 1 }";
        String shorter = old.replace("Shift(30)", "Shift(5)");
        String roomier = shorter.replace("Press(2)", "Press(3)");
        String work = " property works : AG (in Night implies press.chips >= 2)";

        gate.assertForestalls(old, shorter, roomier);
        assertThat(edges(roomier)).as("the graph cannot tell the two apart").isEqualTo(edges(shorter));
        assertThat(gate.compare(old + work, roomier + work).against().fresh()).containsExactly("works");
    }

    @Test
    void aNewModeMayEndBeforeItJams() {
        String old = SHIFTS.formatted("", "", "deadlock")
                        .replace("when chips < 3", "when chips < 2 or not hot")
                        .replace("output event made", "input condition hot  output event made")
                + """
                module Heater { output condition glows = warm  place warm = 1 }
                """;
        String evening = old + """
                configuration Evening extends Day { instance shift : Shift(5)  instance heater : Heater  %s }
                switch tea : Day -> Evening
                urgent switch late : Evening -> Night when shift.over and press.busy keep press
                """;
        gate.assertForestalls(old, evening.formatted(""), evening.formatted("connect heater.glows -> press.hot"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "configuration Day extends Line { }  urgent switch done : Day -> Off when tally.count >= 10 keep tally",
                "configuration Day extends Line { instance flap : Flap }  urgent switch done : Day -> Day when tally.count >= 10"
            })
    void editsPassThoughOnlyAnUrgentSwitchBoundsABatch(String end) {
        String old = MODULES + """
                module Counter { input event part  place count  transition add : -> count on part }
                module Flap { place up = 1, down  anytime transition drop : up -> down  anytime transition lift : down -> up }
                configuration Off { instance tally : Counter }
                configuration Line extends Off { instance press : Press(2)  instance lamp : Lamp  connect press.made -> tally.part }
                allow deadlock in Off
                """ + end;
        assertThat(gate.verdict(old, old.replace("lit[2, 2]", "lit[3, 3]"))).isEqualTo(Verdict.NOTHING_NEW);
        assertThat(gate.verdict(old, old.replace("busy[3, 3]", "busy[4, 4]"))).isEqualTo(Verdict.NOTHING_NEW);
    }

    private static List<List<Move>> edges(String text) {
        ParsedModel parsed = ModelReader.parse(Models.sources(text));
        Interpreter interpreter = new Interpreter(parsed.model());
        return new WholeGraph(parsed)
                .states().stream()
                        .map(state -> Lists.transform(interpreter.edges(state), edge -> edge.move()))
                        .toList();
    }
}
