package org.reachline.semantics.warning;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.model.Model;
import org.reachline.model.State;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.Task;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.semantics.warning.Warning.Kind;
import org.reachline.testing.Models;
import org.reachline.testing.PlainExplorer;

class WarningsTest {
    private static final String TIMER =
            "module Timer { place a = 1 transition tick : a[5, inf] -> a output event done = tick }\n";

    @Test
    void aSoundLineHasNoWarnings() {
        assertThat(warnings(TIMER + """
                module Follower { input event go place a = 1, b transition up : a -> b on go transition down : b -> a }
                configuration C { instance t : Timer instance f : Follower connect t.done -> f.go }
                """)).isEmpty();
    }

    @Test
    void anUnconnectedInputIsReportedOnceForAllConfigurations() {
        assertThat(messages(Kind.UNCONNECTED_INPUT, """
                module M { input condition ok place p = 1 transition t : p -> p when not ok }
                configuration A {
                  instance m : M }
                configuration B extends A { }
                initial A
                """))
                .containsExactly(
                        "main.tnces:3:12: warning: input m.ok is unconnected in A and B, so it is always false");
    }

    @Test
    void aConfigurationNeverEnteredDoesNotAlsoBlameItsTransitions() {
        assertThat(warnings(TIMER
                        + "configuration A { instance t : Timer }\nconfiguration B { instance u : Timer } initial A"))
                .map(Warning::toString)
                .containsExactly("main.tnces:3:15: warning: configuration B is never entered");
    }

    @Test
    void onlyATransitionThatFiresInNoConfigurationIsReported() {
        assertThat(messages(Kind.NEVER_FIRES, """
                module M(n) { place p = n, q
                  transition sometimes : p -> p
                  transition never : q -> p }
                configuration A { instance m : M(0) }
                configuration B { instance m : M(1) }
                initial A switch s : A -> B
                """))
                .containsExactly("main.tnces:3:14: warning: transition m.never never fires");
    }

    @Test
    void aStateThatOnlyASwitchCanLeaveIsReported() {
        assertThat(messages(Kind.SWITCH_ONLY, Models.PUSHER))
                .singleElement()
                .asString()
                .contains(":21:", "Fast");
    }

    @Test
    void anUntimedLoopBesideATimerFreezesIt() {
        assertThat(messages(Kind.ZERO_TIME_CYCLE, TIMER + """
                module Lamp { place lit = 1, dark transition off : lit -> dark transition glow : dark -> lit }
                configuration C { instance t : Timer instance l : Lamp }
                """))
                .singleElement()
                .asString()
                .contains("main.tnces:2:", "l.off and l.glow takes no time");
    }

    @ParameterizedTest
    @CsvSource({"'', 1", "'[1, inf]', 0"})
    void aHandshakeFreezesTimeUnlessOneSideWaits(String delay, int expected) {
        assertThat(messages(Kind.ZERO_TIME_CYCLE, TIMER + """
                module Ask { input condition ack output condition req = b place a = 1, b
                  transition up : a -> b when not ack transition down : b -> a when ack }
                module Answer { input condition req output condition ack = b place a = 1, b
                  transition up : a%s -> b when req transition down : b -> a when not req }
                configuration C { instance t : Timer instance x : Ask instance y : Answer
                  connect x.req -> y.req connect y.ack -> x.ack }
                """.formatted(delay))).hasSize(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"p -> p", "p[0, 3] -> p"})
    void aLoopIsFineWithoutTimersOrWithAWindow(String arcs) {
        assertThat(warnings("module M { place p = 1 transition t : " + arcs + " } configuration C { instance m : M }"))
                .isEmpty();
    }

    @Test
    void aDeadlockSaysWhatEachModuleWaitsFor() {
        Model model = Models.parse(Models.PUSHER);
        Interpreter interpreter = new Interpreter(model);
        State end = interpreter
                .replay(
                        interpreter.initial(),
                        PlainExplorer.explore(model).witnesses().getFirst().moves())
                .end();
        assertThat(Standstill.at(model, end))
                .containsExactly(
                        new Standstill(
                                "ctl", List.of("no transition takes from ctl.worn"), Standstill.Role.DEAD_END, true),
                        new Standstill(
                                "cyl",
                                List.of("cyl.back waits for an event from ctl.release"),
                                Standstill.Role.UNDER_WAY,
                                false));
    }

    @Test
    void waitingNamesAGuardWhoseRangeIsEmpty() {
        Model model = Models.parse("""
                module M { place a = 1, b[1..0] transition t : a -> when any k in 1..0 : b[k] }
                configuration C { instance m : M }
                """);
        assertThat(Standstill.at(model, State.declared(model, 0)).getFirst().reasons())
                .containsExactly("m.t waits for one of an empty range of conditions");
    }

    @Test
    void waitingNamesMissingTokensAndConditions() {
        Model model = Models.parse("""
                module M { input condition c place a = 1, b transition t : a + 2 * b -> when c and not a }
                configuration C { instance m : M }
                """);
        assertThat(Standstill.at(model, State.declared(model, 0)).getFirst().reasons())
                .containsExactly(
                        "m.t waits for 2 tokens in m.b, a condition input that is not connected and m.a to be empty");
    }

    private static List<String> messages(Kind kind, String text) {
        return warnings(text).stream()
                .filter(warning -> warning.kind() == kind)
                .map(Warning::toString)
                .toList();
    }

    private static List<Warning> warnings(String text) {
        ParsedModel parsed = ModelReader.parse(Models.sources(text));
        return Warnings.of(
                parsed,
                PlainExplorer.explore(parsed.model()).shares(),
                new FrozenStates(Task.of(parsed.model()), 100_000),
                List.of(),
                List.of());
    }
}
