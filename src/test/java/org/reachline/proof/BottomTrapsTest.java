package org.reachline.proof;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.reachline.decide.Question;
import org.reachline.decide.Resources;
import org.reachline.model.Formula;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.Task;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.proof.cover.Logic;
import org.reachline.proof.line.Lemmas;
import org.reachline.proof.line.LineCondition;
import org.reachline.proof.line.StationLine;
import org.reachline.property.PlainVerdicts;
import org.reachline.testing.MemoryStore;
import org.reachline.testing.Models;

/** Each side condition of the proofs from bottom components has a model whose property {@code p} is false, and a near twin for which it is proved. */
class BottomTrapsTest {
    private static final String LIVE = "live m.goal";

    /** @param text has {@code %s} where the two differ */
    record Trap(String name, String text, String wrong, String right) {
        @Override
        public String toString() {
            return name;
        }
    }

    private static String alone(String body) {
        return alone(body, LIVE);
    }

    private static String alone(String body, String property) {
        return "module M { " + body + " }\nconfiguration C { instance m : M  property p : " + property + " }\n";
    }

    /** The input {@code go} is true just in mode Two, and the switch has some further words. */
    private static String twoModes(String body, String inTwo, String change, String atTop) {
        return "module M { input condition go  " + body + " }\n" + """
                module Power { output condition high = wire  place wire = 1 }
                initial One
                configuration One { instance m : M  instance power : Power }
                configuration Two extends One { connect power.high -> m.go\s""" + inTwo + " }\n" + change + "\n" + atTop;
    }

    static Stream<Trap> missedWindows() {
        String lateGuard = "place a = 1, b = 1, c, d  transition open : b[5, inf] -> c\n";
        return Stream.of(
                new Trap(
                        "a window closes while its guard is false",
                        alone(lateGuard + "transition goal : a[1, %s] -> a when c"),
                        "2",
                        "inf"),
                new Trap(
                        "the guards of two ways out of a place leave a gap",
                        alone(
                                lateGuard
                                        + "transition goal : a[1, 2] -> a when c  transition skip : a[2, 2] -> a when not c %s  transition idle : d -> b"),
                        "and d",
                        ""),
                new Trap(
                        "the other way out needs more tokens",
                        alone(
                                lateGuard
                                        + "transition goal : a[1, 2] -> a when c  transition skip : %1$s * a[2, 2] -> %1$s * a"),
                        "2",
                        "1"),
                new Trap(
                        "the other way out needs a second place",
                        alone(lateGuard
                                + "transition goal : a[1, 2] -> a when c  transition skip : a[2, 2]%1$s -> a%1$s"),
                        " + d",
                        ""),
                new Trap(
                        "the other way out is never due",
                        alone(lateGuard + "transition goal : a[1, 2] -> a when c  %s transition skip : a[2, 2] -> a"),
                        "anytime",
                        ""),
                new Trap("the other way out has closed by then", alone("""
                        place a = 1, early = 1, between, late  transition drop : early[2, inf] -> between  transition rise : between[3, inf] -> late
                        transition goal : a[3, 3] -> a when not between  transition skip : a[%1$s, %1$s] -> a when between"""), "1", "3"),
                new Trap("the other way out comes after the window", alone("""
                        place a = 1, b = 1, c  transition open : b[3, inf] -> c  transition clear : c -> b on skip
                        transition goal : a[1, %s] -> a when c  transition skip : a[4, 4] -> a"""), "2", "4"),
                new Trap("a rival's window ends later", alone("""
                        place a = 1, b = 1, c  transition open : b[3, inf] -> c  transition clear : c -> b on rival
                        transition goal : a[0, %s] -> a when c  transition rival : a[4, 5] -> a"""), "1", "5"),
                new Trap(
                        "a switch keeps a clock that is late",
                        twoModes(
                                "place a = 1  transition goal : a[1, 2] -> a when go",
                                "property p : " + LIVE,
                                "switch forth : One -> Two %s",
                                ""),
                        "keep all",
                        ""),
                new Trap(
                        "a switch keeps a clock that is past the target's way out",
                        twoModes("""
                        place a = 1, b = 1, c  transition open : b[9, inf] -> c  transition goal : a[0, 5] -> a when c
                        transition early : a[2, 2] -> a when go  transition late : a[%1$s, %1$s] -> a when not go""", "property p : " + LIVE, "switch forth : One -> Two keep all", ""),
                        "4",
                        "2"),
                new Trap(
                        "two windows never meet",
                        alone("place a = 1, b = 1  transition goal : a[3, inf] + b[0, %s] -> a + b"),
                        "2",
                        "inf"),
                new Trap(
                        "a forced transition's window closes",
                        alone(
                                "place a = 1, q = 1  transition tick : q[3, inf] -> q  transition goal : a[0, %s] -> a on tick"),
                        "2",
                        "inf"));
    }

    static Stream<Trap> waitsInVain() {
        return Stream.of(
                new Trap(
                        "a loop in no time stops the clocks",
                        alone("place a = 1, s = 1  transition goal : a[3, inf] -> a  transition spin : s%s -> s"),
                        "",
                        "[1, inf]"),
                new Trap(
                        "an urgent switch stops the clocks",
                        twoModes(
                                "place a = 1, done  transition goal : a[3, inf] -> done",
                                "property p : AG EF m.done",
                                "switch forth : One -> Two  %s switch off : Two -> One when m.a",
                                ""),
                        "urgent",
                        ""),
                new Trap(
                        "an urgent switch opens on the way",
                        twoModes(
                                "place a = 1, b = 1, c  transition goal : a[3, inf] -> a  transition end : b[1, inf] -> c",
                                "property p : " + LIVE,
                                "switch forth : One -> Two  %s switch off : Two -> One when m.c",
                                ""),
                        "urgent",
                        ""),
                new Trap(
                        "a rival is due first",
                        alone("place a = 1  transition goal : a[3, 4] -> a  transition rival : a[1, %s] -> a"),
                        "2",
                        "3"),
                new Trap(
                        "a rival must not linger",
                        "%s\n" + alone("place a = 1  transition goal : a[3, 4] -> a  transition rival : a[1, 5] -> a"),
                        "timing earliest",
                        ""),
                new Trap(
                        "a rival is due by another place",
                        alone("place a = 1, b = 1  transition goal : a[3, 4] -> a  transition rival : %s -> a + b"),
                        "a[1, 5] + b[0, 1]",
                        "a[3, 5] + b[0, 4]"),
                new Trap(
                        "a rival on another place shares a token",
                        alone("""
                        place a = 1, b = 1  transition goal : a[3, inf] + b[1, inf] -> a + b  transition rival : %s"""),
                        "a[2, inf] + b[2, inf] -> a + b",
                        "a[3, inf] + b[2, inf] -> a + b"),
                new Trap("an event restarts the clock", alone("""
                        place a = 1, q = 1  transition goal : a[3, inf] -> a
                        %s transition tick : q[2, inf] -> q  transition poke : a -> a on tick"""), "", "anytime"),
                new Trap("an arrival restarts the clock", alone("""
                        place a = 2, b  transition goal : a[3, inf] -> a  transition away : 2 * a[3, inf] -> a + b
                        %s transition back : b[1, inf] -> a  transition again : 2 * a[1, inf] -> a + b"""), "", "anytime"),
                new Trap("the guard falls before the window opens", alone("""
                        place a = 1, dark = 1, lit  transition goal : a[%s, 9] -> a when lit  transition skip : a[9, 9] -> a when not lit
                        transition rise : dark[1, inf] -> lit  transition fall : lit[1, inf] -> spent
                        place spent  transition rearm : spent -> dark on skip"""), "3", "0"),
                new Trap("an operator must act at once", alone("""
                        place a = 1, q = 1  anytime transition tick : q[0, %s] -> q  transition goal : a[3, inf] -> a on tick"""), "0", "inf"));
    }

    static Stream<Trap> severalArcs() {
        return Stream.of(
                new Trap("one of two clocks restarts while the other is late", alone("""
                        place a = 1, b = 1  transition goal : a[3, inf] + b[0, %s] -> a + b  anytime transition poke : a -> a"""), "2", "inf"),
                new Trap("a rival waits for only one of two windows", alone("""
                        place a = 1, b = 1  transition goal : a[3, inf] + b[5, inf] -> a + b  transition rival : a[3, inf] + b%s -> a + b"""), "", "[5, inf]"),
                new Trap("a receiver lets the goal's guard fall in the same step", alone("""
                        place a, b = 1, lit = 1, dark  transition go : a[1, inf] -> b  transition back : b[1, inf] -> a
                        transition off : lit -> dark on %s  transition again : dark -> lit on back  transition goal : b -> a when lit"""), "go", "goal"),
                new Trap("the starter behind the driver takes the token", alone("""
                        place a = 1, b = 1, q = 1  transition tick : a[1, inf] -> a
                        transition relay : q -> q on tick  transition goal : %1$s -> %1$s on relay"""), "a", "b"));
    }

    static Stream<Trap> stepsAndSwitches() {
        String once = "place a = 1, b  transition goal : a[1, 2] -> b when not go  transition lose : a[3, 3] -> b";
        String cycle = "place a = 1, b  transition forth : a[1, inf] -> b  transition back : b[1, inf] -> a";
        return Stream.of(
                new Trap(
                        "the driver takes the token",
                        alone(
                                "place a = 1, b = 1  transition tick : a[1, inf] -> a  transition goal : %1$s -> %1$s on tick"),
                        "a",
                        "b"),
                new Trap("a forced driver takes the token", alone("""
                        place a = 1, b = 1, q = 1  transition tick : q[1, inf] -> q
                        transition relay : a -> a on tick  transition goal : %1$s -> %1$s on relay"""), "a", "b"),
                new Trap("two drivers never meet", alone("""
                        place a = 1, q = 1, r = 1  transition tick : q[1, inf] -> q  transition tock : r[1, inf] -> r
                        transition goal : a -> a on tick %s tock"""), "and", "or"),
                new Trap(
                        "two machines start at once",
                        "%s\n" + alone("""
                        place a = 1, b, c = 1, d  transition goal : a[1, inf] -> b when not d  transition other : c[1, 2] -> d when not b
                        transition done : b[1, inf] -> a when not d  transition ends : d[1, inf] -> c when not b""", "AG EF (m.a and m.c)"),
                        "firing concurrent",
                        ""),
                new Trap(
                        "a fault that the path avoids has happened",
                        alone("""
                        place a = 1, broken  transition goal : a[1, inf] -> a  anytime transition fail : a -> broken  %s"""),
                        "",
                        "anytime transition mend : broken -> a"),
                new Trap("a step leaves the premise", alone("""
                        place a = 1, lost, done  %s transition lose : a[1, 1] -> lost  transition win : a[2, 2] -> done""", "AG (m.a implies EF m.done)"), "", "anytime"),
                new Trap("the goal is a sum", alone(cycle, "AG EF m.a + m.b >= %s"), "2", "1"),
                new Trap(
                        "the premise is a sum",
                        alone("place a = 1, b = 1, c", "AG (m.a + m.b >= %s)"),
                        "2 implies EF m.c",
                        "2 implies EF m.b"),
                new Trap(
                        "a switch waits for a sum",
                        twoModes(
                                cycle,
                                "",
                                "switch forth : One -> Two when m.a + m.b >= %s",
                                "property p : AG EF in Two"),
                        "2",
                        "1"),
                new Trap(
                        "a switch restarts the goal's station",
                        twoModes(
                                "place a = 1, b  transition forth : a[1, inf] -> b when not go",
                                "",
                                "switch forth : One -> Two when m.b %s",
                                "property p : AG EF (in Two and m.b)"),
                        "",
                        "keep all"),
                new Trap(
                        "a switch brings a marking that the target lacks by itself",
                        twoModes(
                                "place a = 1, b  transition forth : a[1, inf] -> b when not go  transition goal : a[1, inf] -> a",
                                "property p : " + LIVE,
                                "switch forth : One -> Two %s keep all",
                                ""),
                        "",
                        "when m.a"),
                new Trap(
                        "a switch to the first mode keeps what a run has used up",
                        twoModes(once, "", "switch forth : One <-> Two %s", "property p : " + LIVE),
                        "keep all",
                        ""),
                new Trap(
                        "a switch restarts another mode than the first",
                        twoModes(
                                once,
                                "",
                                "switch forth : One -> Two  switch again : Two -> %s",
                                "property p : " + LIVE),
                        "Two",
                        "One"),
                new Trap(
                        "no run has had the goal",
                        twoModes(
                                once.replace("[1, 2]", "[%s, 4]"),
                                "",
                                "switch forth : One <-> Two",
                                "property p : " + LIVE),
                        "4",
                        "1"),
                new Trap(
                        "a local path takes no switch",
                        twoModes(
                                "place a = 1  transition goal : a[1, inf] -> a when %s  property p : live goal",
                                "", "switch forth : One <-> Two", ""),
                        "go",
                        "go or not go"));
    }

    @ParameterizedTest
    @MethodSource({"missedWindows", "waitsInVain", "severalArcs", "stepsAndSwitches"})
    void aFalseClaimStaysOpenAndItsTwinIsProved(Trap trap) {
        ParsedModel wrong = parse(trap.text.formatted(trap.wrong));
        Resources resources = new Resources(() -> 1, new MemoryAccount(new MemoryPool(1 << 28)), new MemoryStore());
        Task task = Task.of(wrong.model())
                .withClaims(List.of(wrong.properties().getFirst().claim()));

        assertThat(PlainVerdicts.of(task).getFirst().holds())
                .as("the definition")
                .isFalse();
        assertThat(isProved(parse(trap.text.formatted(trap.right)), false, resources))
                .as("the twin")
                .isTrue();
        assertThat(isProved(wrong, false, resources))
                .as("a false pass, with the twin's answers in the store")
                .isFalse();
        assertThat(isProved(wrong, true, resources))
                .as("a false pass, with the transitions that never fire")
                .isFalse();
    }

    @Test
    void aGraphWithoutEndNeedHaveNoBottom() {
        String line = alone(
                "place a = 1, heap, never  anytime transition grow : a -> a + heap  transition goal : never -> never");

        assertThat(isProved(parse(line))).isFalse();
    }

    @Test
    void aLemmaOfOneModeServesNoOtherThatLooksLikeIt() {
        ParsedModel parsed = parse("""
                module M { place a = 1, stuck  transition goal : a[1, 2] -> a  transition stick : a[3, inf] -> stuck }
                initial One
                configuration One { instance m : M  property p : live m.goal }
                configuration Two { instance m : M }
                switch forth : One -> Two
                """);
        StationLine line = new StationLine(parsed.model());
        LineCondition healthy = line.condition(0, Logic.not(Logic.marked(1)));

        assertThat(isProved(parsed, Lemmas.NONE.withInvariant(0, healthy))).isFalse();
        assertThat(isProved(parsed, Lemmas.NONE.withInvariant(0, healthy).withInvariant(1, healthy)))
                .isTrue();
    }

    private static ParsedModel parse(String text) {
        return ModelReader.parse(Models.sources(text));
    }

    @Test
    void aLemmaOnASumTellsNothing() {
        ParsedModel parsed = parse(
                alone(
                        "place a = 1, b = 1, never  transition goal : never -> never  transition tick : a[1, inf] + b -> a + b"));
        Formula both = new Formula.Comparison(
                new Formula.Sum(List.of(0, 1), 0), Formula.Relation.AT_LEAST, new Formula.Sum(List.of(), 2));

        assertThat(isProved(parsed, Lemmas.NONE.withInvariant(0, new StationLine(parsed.model()).condition(0, both))))
                .isFalse();
    }

    private static boolean isProved(ParsedModel parsed) {
        return isProved(parsed, Lemmas.NONE);
    }

    private static boolean isProved(ParsedModel parsed, Lemmas lemmas) {
        return BottomComparison.prove(parsed, lemmas)
                .ruling(new Question.PropertyHolds(0))
                .isPresent();
    }

    private static boolean isProved(ParsedModel parsed, boolean timed, Resources resources) {
        return BottomComparison.prove(BottomComparison.afterWalks(parsed), Lemmas.NONE, timed, resources)
                .ruling(new Question.PropertyHolds(0))
                .isPresent();
    }
}
