package org.reachline.check.comparison;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.check.RevisionComparison;
import org.reachline.check.RevisionComparison.Growth;
import org.reachline.check.RevisionComparison.Verdict;
import org.reachline.testing.KnownIssue;

/** A revision passes if each of the old model's claims is still checked in its context, and only then. */
final class ObligationsTest extends WithGate {
    private static final String PRESS = """
            module Press(stroke) { place idle = 1, busy  output condition working = busy
              transition start : idle[1, 1] -> busy  transition finish : busy[stroke, stroke] -> idle  %s }
            """;

    private static final String QUICK = PRESS.formatted("property quick : busy leads to idle within 5");

    private static final String LINE = PRESS.formatted("") + """
            configuration A { instance press : Press(3)  property quick : press.busy leads to press.idle within 5 }
            initial A
            """;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            remove property quick                                      | property quick is gone in B
            property quick : press.busy leads to press.idle within 50  | property quick is changed in B
            property quick : EF press.idle                             | property quick is changed in B
            property quick : press.busy leads to press.idle within 4   |
            instance press : Press(4)                                  |
            remove press  instance other : Press(9)                    |
            """)
    void aNewModeIsHeldToThePropertiesOfItsBase(String members, String told) {
        expect(LINE, LINE + "configuration B extends A { " + members + " } switch go : A -> B", told);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            required          | ''               | required event press.load is gone in B
            property works : live start | ''     | property press.works is gone in B
            working = busy    | working = busy and idle | output press.working, which property used reads, is changed or gone in B
            live start        | live start fair finish | fair press.finish is new in B
            stroke, stroke    | 1, stroke        |
            """)
    void aNewModeThatSwapsAModuleIsHeldToWhatTheFirstOneHad(String from, String to, String told) {
        String module = PRESS.formatted("input required event load  property works : live start");
        String old = module + module.replace("Press", "Spare").replace(from, to)
                + "configuration A { instance press : Press(3) } initial A  property used : EF press.working ";

        expect(old, old + "configuration B extends A { instance press : Spare(3) } switch go : A -> B", told);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            urgent switch go : A -> B when press.busy keep press | an urgent switch to B newly ends the wait of property quick in A
            urgent switch go : A -> B when press.idle and press.busy == 0 | property quick is newly vacuous in A
            switch go : A -> B when press.busy                   |
            """)
    void aNewSwitchCutsAWaitOnlyIfTheWaitHasToTakeIt(String change, String told) {
        expect(LINE, LINE + "configuration B { instance press : Press(3) } " + change, told);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            place lit = 1  transition blink : lit[1, 1] -> lit | property works is met by other transitions in A
            place late  transition lag : busy[1, 3] -> late  transition mend : late[1, 1] -> idle |
            """)
    void aLiveInstanceMayGainTransitionsThatCannotGoOnAlone(String members, String told) {
        String line = "configuration A { instance press : Press(3)  property works : live press }";

        expect(PRESS.formatted("") + line, PRESS.formatted(members) + line, told);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            invariant fits : not over | ''       | invariant fits is gone in module Store
            parts >= most     | parts >= 9       | invariant fits is changed in module Store
            required          | ''               | required event put is gone in module Store
            connect enable -> store.armed | ''   | property safe is changed in module Cell
            place parts       | place parts  transition lamp : -> | property works is changed in module Cell
            place parts       | place parts  rare add | rare add is new in module Store
            """)
    void aModuleWithoutInstancesKeepsItsDemands(String from, String to, String told) {
        String old = LINE + """
                module Store(most) { input required event put  input condition armed  place parts
                  output condition over = parts >= most and armed  transition add : -> parts on put  invariant fits : not over }
                module Cell { input condition enable  instance store : Store(3)  connect enable -> store.armed
                  property safe : AG not store.over  property works : live store }
                """;

        assertThat(against(old, old.replace(from, to)).weakened()).contains(told);
        expect(old, old.replaceAll("\\b(Store|store|parts|over|put|most|Cell|fits|armed)\\b", "$1_2"), null);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            initial A | initial A  configuration B extends A { }  switch go : A -> B
            initial A | initial A  configuration B { instance other : Press(1) }  switch go : A -> B
            Press(3)  | Press(3)  instance second : Press(2)
            """)
    void aModulesOldFairLineIsNotNewWhereTheModuleIs(String from, String to) {
        String old = PRESS.formatted("fair finish") + "configuration A { instance press : Press(3) } initial A";

        expect(old, old.replace(from, to), null);
    }

    @ParameterizedTest
    @CsvSource({
        "initial B, initial A",
        "initial A timing earliest, timing windows",
        "initial A firing concurrent, firing single"
    })
    void aSettingMustStay(String settings, String lost) {
        String old = LINE + "configuration B extends A { }  switch go : A -> B  switch back : B -> A";

        expect(old, old.replace("initial A", settings), "the setting '" + lost + "' is changed");
    }

    @ParameterizedTest
    @CsvSource({"first, ''", "second, instance second : Alarm"})
    void aRareAlarmMayNotBeWiredToARetry(String alarm, String added) {
        String text = PRESS + """
                module Alarm { input condition cause  place armed = 1  transition ring : armed[1, inf] -> armed when cause  rare ring }
                configuration A { instance press : Press(1)  instance first : Alarm  property ends : press.busy leads to press.idle  %s }
                """;
        String retry =
                "place missed  output condition miss = missed  transition slip : busy[1, 1] -> missed  transition again : missed[2, 2] -> busy";

        expect(
                text.formatted("", ""),
                text.formatted(retry, added + " connect press.miss -> " + alarm + ".cause"),
                "property ends newly needs 'fair' or 'rare' in A");
    }

    @Test
    @KnownIssue(
            because = "loops are written out before the models are compared",
            failsWith = "unconnected_input is now allowed")
    void anOldAllowInALoopMayComeWithANewConfiguration() {
        String old = """
                constant N = 2
                module Lamp { input condition dark  place lit = 1  transition blink : lit[1, 1] -> lit }
                configuration Hall[1..N] { instance lamp : Lamp }
                for k in 1..N { allow unconnected_input in Hall[k]  switch next[k] : Hall[k] -> Hall[k mod N + 1] }
                """;

        assertThat(gate.compare(old, old.replace("N = 2", "N = 3")).against().weakened())
                .isEmpty();
    }

    @Test
    void aRareLineThatMovesIsNewThoughNoPropertyHeedsIt() {
        String text = PRESS.formatted(
                        "anytime transition flicker : idle[1, 1] -> idle  anytime transition slip : busy[1, 1] -> busy")
                + "configuration A { instance press : Press(3) } rare press.";

        expect(text + "flicker", text + "slip", "rare press.slip is new");
    }

    @Test
    void aNameInATopLevelPropertyKeepsItsKindAndItsDefinition() {
        String line = PRESS.formatted("")
                + "configuration A { instance press : Press(3) } property quick : press.start leads to ";
        String byPlace = line + "press.idle";
        String quoted = line + "\"press.working\"";

        expect(byPlace, byPlace.replace(" idle", " ready").replace("finish", "idle"), "property quick is changed");
        expect(
                quoted,
                quoted.replace("= busy", "= busy or idle"),
                "output press.working, which property quick reads, is changed or gone in A");
    }

    @Test
    void parenthesesAroundAPlaceMeanNothing() {
        String old = PRESS.formatted("property own : start leads to (idle)")
                + "configuration A { instance press : Press(3) } property whole : press.start leads to (press.idle)";

        expect(
                old,
                old.replace("(idle)", "idle")
                        .replace("(press.idle)", "press.idle")
                        .replace("(3)", "(2)"),
                null);
    }

    @Test
    void anotherModeMayGainALiveInstanceButNoLampOfItsName() {
        String text = PRESS.formatted("") + """
                module Lamp { place lit = 1  transition blink : lit[2, 2] -> lit }
                configuration A { instance m : Press(3) }  configuration B { instance lamp : Lamp  %s }
                switch go : A -> B  switch back : B -> A  initial A  property works : live m
                """;

        expect(text.formatted(""), text.formatted("instance m : Press(2)"), null);
        expect(
                text.formatted(""),
                text.formatted("instance m : Lamp"),
                "property works is met by other transitions in a further configuration");
    }

    @Test
    void aNewWayIntoAKnownDeadlockChangesItsLine() {
        String old = LINE
                + "module Brake { place held = 1 } configuration Halt { instance brake : Brake } switch trip : A -> Halt when press.idle ";

        assertThat(against(old, old + "switch jam : A -> Halt when press.busy").lineChanged())
                .contains("deadlock in Halt");
    }

    @Test
    void anUrgentSwitchElsewhereChangesNoLine() {
        String old = PRESS.formatted("place never  transition rest : never -> never  property works : live rest") + """
                configuration A { instance press : Press(1) }  configuration B extends A { }  configuration C extends A { }
                switch b : A -> B  switch c : B -> C when press.busy  initial A
                """;

        assertThat(against(old, old.replace("switch c", "urgent switch c")).known())
                .containsExactly("press.works in A");
    }

    @Test
    void aFindingOfTheTextThatMovesIsNew() {
        String text = PRESS.formatted("input condition spare") + """
                configuration A { instance left : Press(3)  instance right : Press(2)  invariant load : left.busy + right.busy <= 2 %s }
                initial A
                """;
        String drops = text.formatted("")
                + "configuration B extends A { remove right %s }  configuration C extends A { remove left %s }";
        String open = text + "deny unconnected_input";

        assertThat(against(drops.formatted("", "remove invariant load"), drops.formatted("remove invariant load", ""))
                        .fresh())
                .containsExactly("no_invariant_dropped in C");
        assertThat(against(
                                open.formatted("connect left.working -> right.spare"),
                                open.formatted("connect right.working -> left.spare"))
                        .fresh())
                .containsExactly("unconnected_input right.spare in A");
    }

    @Test
    void renumberedStationsMayChangePlacesButNotTheirFaults() {
        String text = QUICK + "configuration %s { instance %s : Press(%d)  instance %s : Press(%d) }";
        String old = text.formatted("A", "s1", 3, "s2", 9);

        expect(old, text.formatted("A", "s3", 9, "s2", 3), null);
        assertThat(against(old, text.formatted("A", "s0", 3, "s1", 9)).grown()).isEmpty();
        assertThat(gate.verdict(old, text.formatted("A", "s1", 9, "s2", 3))).isEqualTo(Verdict.NEW);
        assertThat(gate.verdict(old, text.formatted("B", "s1", 9, "s2", 3))).isEqualTo(Verdict.NEW);
    }

    @Test
    void anOldFindingIsNotNewAfterARenameWithAnEditElsewhere() {
        String text = QUICK + """
                configuration A { instance press : Press(%d) }  configuration B { instance %s : Press(9) }
                switch go : A -> B  initial A
                """;

        assertThat(against(text.formatted(3, "worn"), text.formatted(3, "spare"))
                        .fresh())
                .isEmpty();
        assertThat(against(text.formatted(3, "worn"), text.formatted(2, "worn")).fresh())
                .isEmpty();
        assertThat(against(text.formatted(3, "worn"), text.formatted(2, "spare"))
                        .fresh())
                .as("the findings called new")
                .isEmpty();
    }

    @Test
    void aValueGrowsInItsOwnConfiguration() {
        String first = QUICK + "configuration A { instance press : Press(%d) } initial A ";
        String both = first + "configuration B { instance press : Press(5) } switch go : A -> B";

        assertThat(against(both.formatted(1), both.formatted(3)).grown())
                .containsExactly(new Growth("press.quick", "A", BigInteger.ONE, BigInteger.valueOf(3), null));
        assertThat(against(first.formatted(1), both.formatted(1)).grown()).isEmpty();
    }

    @Test
    void aValueThatLosesItsBoundHasGrown() {
        String text = PRESS
                + "configuration A { instance press : Press(2) } fair press.finish  property ends : press.busy leads to press.idle";

        assertThat(against(text.formatted(""), text.formatted("anytime transition slip : busy[2, 2] -> busy"))
                        .grown())
                .containsExactly(new Growth("ends", null, BigInteger.TWO, null, null));
    }

    @Test
    void anUnusedModuleOfAMillionInstancesIsNotWrittenOutForAnEditInsideIt() {
        String text = QUICK + "configuration A { instance press : Press(1) } module L0 { instance press : Press(1) }"
                + levels(20, "module L%d { instance a : L%2$d  instance b : L%2$d }");

        expect(text, text.replace("idle[1, 1]", "idle[2, 2]"), null);
    }

    /** Written out with its names, the invariant has more characters than a string can hold. */
    @Test
    void anInvariantOfManyTermsWithLongPathsIsCompared() {
        String text =
                "module L0 { output condition x = a  output condition y = a  place a = 1  transition t : a[1, 1] -> a }"
                        + levels(
                                14,
                                "module L%d { instance @ : L%d  output condition x = @.x or @.y  output condition y = @.x and @.y }")
                        + "module W0 { instance @ : L14  output condition x = @.x }"
                        + levels(80, "module W%d { instance @ : W%d  output condition x = @.x }")
                        + "configuration A { instance top : W80  invariant some : top.x or top.x }";
        String old = text.replace("@", "n".repeat(900));

        expect(old, old.replace("[1, 1]", "[2, 2]"), null);
    }

    /** The pattern takes the number of a level, and that of the one below. */
    private static String levels(int count, String pattern) {
        return IntStream.rangeClosed(1, count)
                .mapToObj(level -> pattern.formatted(level, level - 1))
                .collect(Collectors.joining());
    }

    private void expect(String old, String revised, String told) {
        List<String> lines = Stream.ofNullable(told).toList();
        assertThat(against(old, revised).weakened()).isEqualTo(lines);
        assertThat(gate.verdict(old, revised)).isEqualTo(lines.isEmpty() ? Verdict.NOTHING_NEW : Verdict.UNSURE);
    }

    private RevisionComparison against(String old, String revised) {
        return gate.compare(old, revised).against();
    }
}
