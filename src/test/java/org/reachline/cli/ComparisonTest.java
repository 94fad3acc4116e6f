package org.reachline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.Counterexample;
import org.reachline.check.Finding;
import org.reachline.check.Result;
import org.reachline.check.RevisionComparison;
import org.reachline.check.report.Json;
import org.reachline.cluster.local.LocalChecker;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.Sources;
import org.reachline.model.task.CheckOptions;
import org.reachline.semantics.warning.Warning;
import org.reachline.testing.Comparisons;
import org.reachline.testing.Models;

/** A comparison with an old model calls nothing fixed or fine that it has not checked. */
final class ComparisonTest {
    private static final String PARTS = """
            module Belt { place a = 1, b  transition x : a[1, inf] -> b  transition y : b[1, inf] -> a }
            module Jam { place a = 1, b  transition x : a[1, inf] -> b }
            initial A
            """;

    private static final String BROKEN_IN_B = PARTS + """
            configuration A { instance m : Belt }
            configuration B { instance m : Belt  invariant stays : m.a }
            switch go : A -> B when m.a
            """;

    private static final String JAMS_IN_B = PARTS + """
            configuration A { instance m : Belt }
            configuration B { instance m : Jam }
            switch go : A -> B when m.a
            """;

    private static final String STANDS_IN_B = PARTS + """
            configuration A { instance m : Belt }
            configuration B { instance m : Jam }
            configuration C { instance m : Belt }
            switch b : A -> B  switch c : A -> C
            switch againB : B -> B keep all  switch againC : C -> C keep all
            """;

    private static final String PRESS = """
            module %1$s { place a = 1  transition x : a[1, inf] -> a  %2$s }
            configuration A { instance m : %1$s  %3$s }
            """;

    private static final String LOCAL = """
            module Belt(n) { place a = 1, b  transition x : a[1, inf] -> b  transition y : b[n, inf] -> a
              property back : x leads to y after 1 within 5  property works : live x }
            configuration A { instance m : Belt(1) }  configuration B { instance m : Belt(2) }
            switch go : A -> B when m.a  initial A
            """;

    private static final String ENDLESS =
            "module M { place p  transition t : -> p } configuration A { instance m : M } ";

    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource({
        "when m.a, when m.a and m.b allow every_target_entered",
        "switch go : A -> B when m.a, ''",
        "invariant stays : m.a, ''",
        "stays : m.a, stays : m.a or m.b"
    })
    void aFindingThatIsNoLongerLookedForIsUncheckedAndNotFixed(String from, String to) throws IOException {
        String revised = BROKEN_IN_B.replaceAll("\\b" + from + "\\b", to);

        RevisionComparison against = compare(BROKEN_IN_B, revised);

        assertThat(against.fixed()).isEmpty();
        assertThat(against.unchecked()).containsExactly("B.stays");
        assertThat(check(BROKEN_IN_B, revised, "--new-only")
                        .expect(against.fresh().isEmpty() ? 3 : 1)
                        .out())
                .contains("Unchecked, so not known to be fixed: B.stays")
                .doesNotContain("Fixed", "nothing new");
    }

    @Test
    void aFindingThatIsLookedForAndGoneIsFixed() throws IOException {
        String revised = BROKEN_IN_B.replace("B { instance m : Belt", "B { instance m : Idle")
                + "module Idle { place a = 1  transition t : a[1, inf] -> a }";

        assertThat(compare(BROKEN_IN_B, revised).fixed()).containsExactly("B.stays");
        assertThat(check(BROKEN_IN_B, revised, "--new-only").expect(0).out()).contains("nothing new");
    }

    @ParameterizedTest
    @ValueSource(strings = {"--method=compose", "--no-reuse"})
    void aKnownStandstillHidesNoNewOne(String method) throws IOException {
        String both = STANDS_IN_B.replace("C { instance m : Belt", "C { instance m : Jam");

        RevisionComparison against = compare(STANDS_IN_B, both, method);

        assertThat(against.fresh()).containsExactly("no_standstill in C");
        assertThat(against.known()).containsExactly("no_standstill in B");
        assertThat(check(STANDS_IN_B, both, method, "--new-only").expect(1).out())
                .contains("Property no_standstill fails in C, after 2 steps")
                .doesNotContain("Property no_standstill fails in B");
        assertThat(compare(both, STANDS_IN_B, method).fixed()).containsExactly("no_standstill in C");
    }

    @ParameterizedTest
    @ValueSource(strings = {"--method=compose", "--no-reuse"})
    void aStandstillCountsWhereAnUrgentSwitchOnlyLeadsToAnother(String method) throws IOException {
        String optional = PARTS + """
                configuration A { instance m : Jam }
                configuration B { instance m : Jam }
                switch go : A -> B when m.b keep all  switch again : B -> B keep all
                """;
        String urgent = optional.replace("switch go", "urgent switch go");

        assertThat(compare(optional, urgent, method).lineChanged())
                .containsExactly("no_standstill in A", "no_standstill in B");
        assertThat(compare(urgent, optional, method).fresh()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"allow no_standstill", "allow no_standstill in B"})
    void aWaiverFixesNothing(String waiver) throws IOException {
        RevisionComparison against = compare(STANDS_IN_B, STANDS_IN_B + waiver);

        assertThat(against.fixed()).isEmpty();
        assertThat(against.unchecked()).containsExactly("no_standstill in B");
        assertThat(against.edits()).containsExactly("added " + waiver);
    }

    @Test
    void aWarningIsNewByItsSubjectAndNotByItsLine() throws IOException {
        String old = PARTS + """
                module Cell { place a = 1, never  transition run : a[1, inf] -> a  transition rest : never -> a }
                configuration A { instance first : Cell }
                """;
        String revised = "\n\n" + old.replace("first : Cell", "first : Cell  instance second : Cell");

        assertThat(compare(old, "\n\n" + old).newWarnings()).isEmpty();
        assertThat(compare(old, revised).newWarnings())
                .flatExtracting(Warning::subjects)
                .containsExactly(new Warning.Subject("second.rest", null));
        assertThat(check(old, revised, "--new-only").expect(0).out()).contains("no new finding, but 1 NEW warning");
        assertThat(compare(old + "deny never_fires", revised + "deny never_fires")
                        .fresh())
                .containsExactly("never_fires second.rest");
    }

    @Test
    void aNewWarningIsFoundBehindMoreThanAreListed() throws IOException {
        String inputs = IntStream.range(0, 60).mapToObj(index -> "e" + index).collect(Collectors.joining(", "));
        String text = PARTS + "module Open { input event %s } configuration A { instance m : Belt  instance o : Open }";

        assertThat(compare(text.formatted(inputs), text.formatted(inputs + ", last"))
                        .newWarnings())
                .flatExtracting(Warning::subjects)
                .containsExactly(new Warning.Subject("o.last", "A"));
    }

    @ParameterizedTest
    @CsvSource({
        "invariant one : m.a or m.b, '', invariant one is gone in A",
        "m.a or m.b, m.a or not m.a, invariant one is changed in A",
        "deny never_fires, '', never_fires is no longer denied in A and B",
        "deny never_fires, deny never_fires allow deadlock in B, deadlock is now allowed in B",
        "switch go : A -> B, allow never_entered in B, nothing is checked any more in B",
        "one : m.a or m.b, other : m.b or m.a,"
    })
    void aRevisionThatAsksLessOfItselfIsNotCalledFine(String from, String to, String remark) throws IOException {
        String old = PARTS + """
                configuration A { instance m : Belt  invariant one : m.a or m.b }
                configuration B { instance m : Belt }
                switch go : A -> B  deny never_fires
                """;

        assertThat(compare(old, old.replace(from, to)).weakened())
                .isEqualTo(Stream.ofNullable(remark).toList());
        assertThat(check(old, old.replace(from, to)).expect(0).out())
                .contains(remark == null ? "nothing new" : "no new finding, but it CHECKS LESS");
        check(old, old.replace(from, to), "--new-only").expect(remark == null ? 0 : 3);
    }

    @Test
    void anEventThatIsNoLongerRequiredIsNotCalledFixed() throws IOException {
        String old = """
                module Lamp { output event on_off = blink  place lit = 1  transition blink : lit[1, inf] -> lit }
                module Deaf { input required event call }
                configuration A { instance lamp : Lamp  instance deaf : Deaf  connect lamp.on_off -> deaf.call }
                """;

        assertThat(compare(old, old.replace("required ", "")).weakened())
                .containsExactly("required event deaf.call is gone in A", "required event call is gone in module Deaf");
        assertThat(compare(old, old.replace("required ", "")).fixed()).isEmpty();
        check(old, old, "--new-only").expect(0);
    }

    @Test
    void deletingAnInvariantThatTheRevisionBreaksIsNoPass() throws IOException {
        String old = PARTS + "configuration A { instance m : Belt  invariant one : m.a + m.b <= 1 }";
        String broken = old.replace("a = 1", "a = 2");
        Path junit = folder.resolve("junit.xml");
        check(old, broken, "--new-only").expect(1);

        check(old, broken.replace("invariant one : m.a + m.b <= 1", ""), "--new-only", "--junit=" + junit)
                .expect(3);

        assertThat(junit).content().contains("<error message=\"UNSURE: no new finding, but it CHECKS LESS");
    }

    @Test
    void aNewModeThatWaivesAnInvariantOfItsBaseChecksLess() throws IOException {
        String old = PARTS + "configuration A { instance m : Belt  instance n : Belt  invariant one : m.a + m.b <= 1 }";
        String revised = old + """
                configuration Between extends A { }
                configuration B extends Between { %s }
                switch go : A -> B when m.a
                """;

        for (String waiver : List.of("remove invariant one", "invariant one : m.a + m.b <= 2")) {
            assertThat(check(old, revised.formatted(waiver), "--new-only")
                            .expect(3)
                            .out())
                    .containsPattern("invariant one is (gone|changed) in B");
        }
        String waived = revised.formatted("remove invariant one");
        check(old, waived.replaceAll("\\bb\\b", "c"), "--new-only").expect(3);
        String factored = waived.replace(
                        "configuration A {", "configuration A extends Common { }  configuration Common {")
                .replace("Between extends A", "Between extends Common");
        check(old, factored, "--new-only").expect(3);
        check(waived, waived + "configuration C extends B { }  switch toC : B -> C when m.a", "--new-only")
                .expect(0);
        for (String harmless : List.of("", "remove m", "remove n", "invariant one : m.b + m.a <= 1")) {
            check(old, revised.formatted(harmless), "--new-only").expect(0);
        }
    }

    @Test
    void aNewModeIsHeldToWhatItsTemplateHadInTheOldModel() throws IOException {
        String text = PARTS + "configuration Common { instance m : Belt  %s }  configuration A extends Common { %s }";
        String invariant = "invariant one : m.a + m.b <= 1";
        String old = text.formatted(invariant, "");
        String moved = text.formatted("", invariant);
        String mode = "configuration B extends Common { }  switch go : A -> B when m.a";

        check(old, moved, "--new-only").expect(3);
        check(old, old + mode, "--new-only").expect(0);
        assertThat(check(old, moved + mode, "--new-only").expect(3).out()).contains("invariant one is gone in Common");
    }

    @Test
    void aNewModeIsHeldToWhatItsTemplateHadUnderAnotherName() throws IOException {
        String text = PARTS + """
                configuration Root { instance m : Belt  %s }
                configuration Common extends Root { invariant own : m.b <= 1  %s }
                configuration A extends Common { }
                """;
        String invariant = "invariant one : m.a + m.b <= 1";
        String old = text.formatted(invariant, "");
        String mode = "configuration B extends Root { }  switch go : A -> B when m.a";
        UnaryOperator<String> renamed = model -> model.replace("Root", "Top").replace("Common", "Shared");

        check(old, renamed.apply(old), "--new-only").expect(0);
        assertThat(check(old, renamed.apply(text.formatted("", invariant) + mode), "--new-only")
                        .expect(3)
                        .out())
                .contains("invariant one is gone in Root and Common");
    }

    @Test
    void aTemplateThatLosesAnInstanceLosesItsInvariants() throws IOException {
        String text = PARTS + """
                module Safe { place a = 1  transition x : a[1, inf] -> a  invariant one : a == 1 }
                configuration Common { instance m : Safe  %s }
                configuration A extends Common { %s }
                """;
        String instance = "instance n : Safe";
        String mode = "configuration B extends Common { }  switch go : A -> B";

        assertThat(compare(text.formatted(instance, ""), text.formatted("", instance) + mode)
                        .weakened())
                .containsExactly("invariant n.one is gone in Common");
    }

    @Test
    void aNewInstanceIsHeldToWhatItsModuleHadInTheOldModel() throws IOException {
        String text = PARTS + """
                module Press { place up = 1, down  transition x : up[1, inf] -> down  transition y : down[1, inf] -> up  %s }
                module Cell { instance press : Press }
                configuration A { instance m : Belt  %s }
                """;
        String invariant = "invariant one : up + down <= 1";
        String old = text.formatted(invariant, "");
        String cell = "instance cell : Cell";

        check(old, text.formatted("", ""), "--new-only").expect(3);
        check(old, text.formatted(invariant, cell).replace("down", "low"), "--new-only")
                .expect(0);
        check(old, text.formatted(invariant.replace("one", "single"), cell), "--new-only")
                .expect(0);
        for (String weaker : List.of("", invariant.replace("1", "2"))) {
            assertThat(check(old, text.formatted(weaker, cell), "--new-only")
                            .expect(3)
                            .out())
                    .contains("invariant one is", " in module Press");
        }
    }

    @Test
    void aNewModeThatInheritsEveryInvariantChecksNoLess() throws IOException {
        String text = PARTS + """
                module Safe { place a = 1  transition x : a[1, inf] -> a  %s }
                configuration Line { instance m : Safe  %s }
                configuration A extends Line { }
                """;
        String inModule = text.formatted("invariant one : a == 1", "");
        String inLine = text.formatted("", "invariant one : m.a == 1");
        String split = inLine.replace(
                "Line { instance m : Safe", "Core { instance m : Safe } configuration Line extends Core {");
        String mode = "configuration B extends Line { }  switch go : A -> B";

        check(inModule, inModule + mode, "--new-only").expect(0);
        check(inModule, inLine, "--new-only").expect(3);
        check(inLine, split + mode, "--new-only").expect(0);
    }

    @Test
    void aNewModeIsHeldToItsTemplateThoughAnInstanceThereHasANewName() throws IOException {
        String text = PARTS + """
                configuration Line { instance %s : Belt  %s }
                configuration A extends Line { %s }
                configuration Setup { instance m : Belt }
                """;
        String old = text.formatted("m", "invariant one : m.a <= 1", "");
        String moved = text.formatted("n", "", "invariant one : n.a <= 1");

        assertThat(check(old, moved + "configuration B extends Line { }  switch go : A -> B", "--new-only")
                        .expect(3)
                        .out())
                .contains("invariant one is gone in Line");
    }

    @Test
    void aNewModeIsHeldToItsTemplateThoughAnInstanceHasMovedToTheHeirsUnderANewName() throws IOException {
        String text = PARTS + """
                configuration Line { instance lamp : Belt  %s }
                configuration A extends Line { %s }
                """;
        String old = text.formatted("instance m : Belt  invariant one : m.a <= 1", "");
        String moved = text.formatted("", "instance n : Belt  invariant one : n.a <= 1");
        String mode = "configuration B extends Line { instance n : Belt }  switch go : A -> B";

        assertThat(check(old, moved + mode, "--new-only").expect(3).out()).contains("invariant one is gone in Line");
    }

    @Test
    void aNewInstanceIsHeldToWhatItsModuleHadUnderAnotherName() throws IOException {
        String old = PRESS.formatted("Press", "invariant one : a == 1", "");
        String moved = "invariant one : m.a == 1  ";

        check(old, PRESS.formatted("Stamp", "", moved), "--new-only").expect(3);
        check(old, PRESS.formatted("Stamp", "invariant one : a == 1", "instance n : Stamp"), "--new-only")
                .expect(0);
        check(old, PRESS.formatted("Stamp", "invariant one : a <= 1", "instance n : Stamp"), "--new-only")
                .expect(3);
        assertThat(check(old, PRESS.formatted("Stamp", "", moved + "instance n : Stamp"), "--new-only")
                        .expect(3)
                        .out())
                .contains("invariant one is gone in module Press");
    }

    @Test
    void aNewInstanceIsHeldToWhatItsModuleHadUnderAnotherNameAndWithOtherMembers() throws IOException {
        check(
                        PRESS.formatted("Press", "invariant one : a == 1", ""),
                        PRESS.formatted(
                                "Stamp",
                                "transition y : a[2, inf] -> a",
                                "invariant one : m.a == 1  instance n : Stamp"),
                        "--new-only")
                .expect(3);
    }

    @Test
    void aModeThatIsEnteredForTheFirstTimeIsHeldToItsBase() throws IOException {
        String text = PARTS + """
                configuration A { instance m : Belt  instance n : Belt  invariant one : n.a <= 1 }
                configuration B extends A { %s }
                """;

        check(text.formatted("remove n"), text.formatted("remove invariant one") + "switch go : A -> B", "--new-only")
                .expect(3);
    }

    @Test
    void aPropertyThatARenamedPlaceHasLeftIsNotCalledFixed() throws IOException {
        String text = PARTS + """
                module Press { place a = 1, %1$s  transition x : a[1, inf] -> %1$s  transition y : %1$s[1, inf] -> a }
                module Hand { place a = 1, jam  transition x : a[1, inf] -> a }
                configuration A { instance m : Belt  %2$s }
                configuration B { instance press : Hand }
                switch go : A -> B
                property safe : AG not press.jam
                """;
        String press = "instance press : Press";
        String old = text.formatted("jam", press);

        assertThat(check(old, text.formatted("jammed", press), "--new-only", "--json")
                        .expect(3)
                        .out())
                .contains("\"unchecked\":[\"safe\"]", "property safe no longer reads press.jam in A");
        assertThat(compare(old, text.formatted("jam", "")).unchecked()).containsExactly("safe");
        assertThat(compare(old, text.formatted("jam", "instance press : Hand")).fixed())
                .containsExactly("safe");
    }

    @Test
    void aTimeLockThatMayBeUndecidedWithoutAWordIsNotCalledFixed() throws IOException {
        String text = PARTS + """
                module Spin { place a = 1, b, c = 1  transition x : a -> b  transition y : b -> a  transition z : c[5, inf] -> c }
                configuration A { instance m : Belt }
                configuration B { instance m : %s }
                configuration C { instance m : Spin }
                switch toB : A -> B
                switch toC : A -> C
                """;
        for (String rule : List.of("", "allow time_lock_undecided")) {
            CommandRun run = check(text.formatted("Spin") + rule, text.formatted("Belt") + rule, "--json");

            assertThat(run.out())
                    .contains("\"%s\":[\"no_time_lock in B\"]".formatted(rule.isEmpty() ? "fixed" : "unchecked"));
        }
    }

    @Test
    void aSecondCauseOfAKnownFindingIsNoPass() throws IOException {
        String text = """
                module Fork { place a = 1, b, c  transition x : a -> b  transition y : a -> c  %s }
                configuration A { instance m : Fork }
                """;

        assertThat(check(text.formatted("transition back : c -> a"), text.formatted(""), "--new-only")
                        .exitCode())
                .isNotZero();
    }

    @Test
    void aNewNameForAPlaceInAPropertyChecksNoLess() throws IOException {
        assertThat(weakenedByRenaming("b")).isEmpty();
    }

    @Test
    void aNewNameForAnInstanceChecksNoLess() throws IOException {
        assertThat(weakenedByRenaming("m")).isEmpty();
    }

    @Test
    void aNewNameForAConfigurationChecksNoLess() throws IOException {
        assertThat(weakenedByRenaming("A")).isEmpty();
    }

    private List<String> weakenedByRenaming(String name) throws IOException {
        String old =
                PARTS + "configuration A { instance m : Belt  invariant one : m.a + m.b == 1 } property p : EF m.b";
        return compare(old, old.replaceAll("\\b" + name + "\\b", "other")).weakened();
    }

    @Test
    void aFindingWhoseLineHasChangedIsKnownOnlyByName() throws IOException {
        String slower = JAMS_IN_B.replace("a[1, inf] -> b }", "a[2, inf] -> b }");

        assertThat(check(JAMS_IN_B, slower, "--new-only").expect(3).out())
                .contains("UNSURE: fails as before, but its line has changed: deadlock in B")
                .contains("line changed: DEADLOCK", "Deadlock in B")
                .doesNotContain("known", "not known to be fixed");
        assertThat(compare(JAMS_IN_B, slower).unchecked()).containsExactly("deadlock in B");
        check(JAMS_IN_B, slower, "--new-only", "--known-by-name").expect(0);
        RevisionComparison byName = compare(JAMS_IN_B, slower, "--known-by-name");
        assertThat(byName.known()).isEqualTo(byName.lineChanged()).containsExactly("deadlock in B");
        assertThat(byName.unchecked()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ''                       | b[1, inf] -> a | b[2, inf] -> a        | true
            ''                       | when m.a       | when m.b              | false
            ''                       | initial A      | timing earliest initial A | false
            ''                       | when m.a       | when m.a switch back : B -> B when m.a | false
            property p : AG not in B | b[1, inf] -> a | b[2, inf] -> a        | false
            """)
    void anEditOfAnotherLineLeavesAFindingKnown(String property, String from, String to, boolean known)
            throws IOException {
        String old = JAMS_IN_B + property;

        check(old, old.replace(from, to), "--new-only").expect(known ? 0 : 3);
    }

    @Test
    void anEditOfAnotherLineThatOpensASecondEntryIsAFurtherCause() throws IOException {
        String text = PARTS + """
                module Fork { place a = %s, b  transition x : a[1, inf] -> b }
                configuration A { instance m : Belt }
                configuration B { instance f : Fork  instance m : Belt  invariant once : f.a }
                configuration C { instance f : Fork }
                switch toB : A -> B  switch toC : A -> C when %s
                switch there : B -> C keep f  switch back : C -> B keep f
                """;

        assertThat(compare(text.formatted(1, "m.a and m.b"), text.formatted(1, "m.a"))
                        .lineChanged())
                .containsExactly("B.once");
    }

    @Test
    void aStandstillBehindAWaiverIsAFurtherCause() throws IOException {
        String text = PARTS + """
                module Fork { place a = 1, b, c  transition x : a[1, inf] -> b  transition y : a[1, inf] -> c }
                configuration A { instance m : Fork }
                configuration B { instance m : %s }
                module Still { place a }
                switch again : A -> A when m.b keep all  switch out : A -> B when m.c  switch stay : B -> B
                allow no_standstill in B
                """;

        assertThat(compare(text.formatted("Belt"), text.formatted("Still")).lineChanged())
                .containsExactly("no_standstill in A");
    }

    @Test
    void aModuleThatIsNotYetUsedKeepsTheInvariantsOfItsParts() throws IOException {
        String text = PARTS + """
                module Store(most) { place items  invariant fits : items <= most }
                module Cell { instance store : Store(%s) }
                configuration A { instance m : Belt  %s }
                """;

        assertThat(compare(text.formatted(1, ""), text.formatted(2, "instance cell : Cell"))
                        .weakened())
                .containsExactly("invariant store.fits is changed in module Cell");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            initial A             | initial A                         | 0 | failures="0" errors="0"
            a[1, inf] -> b }      | a[2, inf] -> b }                  | 3 | failures="0" errors="3"
            A { instance m : Belt | A { invariant i : m.a instance m : Belt | 1 | failures="2" errors="0"
            """)
    void theJUnitFileAgreesWithTheExitCodeOfNewOnly(String from, String to, int exitCode, String counts)
            throws IOException {
        String old = JAMS_IN_B + "property p : AG not in B";
        Path junit = folder.resolve("junit.xml");

        check(old, old.replace(from, to), "--new-only", "--junit=" + junit).expect(exitCode);

        assertThat(Files.readAllLines(junit).get(1)).contains(counts);
    }

    @Test
    void aRequiredEventMayBeRenamedButNotMoved() throws IOException {
        String text = """
                module Clock { place a = 1, b  transition x : a[1, inf] -> b  transition y : b[1, inf] -> a  output event tick = x  output event tock = y }
                module Gate { input %s event open  input %s event shut  place a = 1, b  transition up : a -> b on open  transition down : b -> b on shut }
                configuration A { instance clock : Clock  instance gate : Gate  connect clock.tick -> gate.open  connect clock.tock -> gate.shut }
                """;
        String old = text.formatted("required", "");

        assertThat(compare(old, old.replace("gate", "door").replace("open", "lift"))
                        .known())
                .containsExactly("no_event_lost in A");
        check(old, old.replace("gate", "door").replace("open", "lift"), "--new-only")
                .expect(0);
        assertThat(compare(old, text.formatted("", "required")).weakened())
                .contains("required event gate.open is gone in A");
    }

    @Test
    void onlyNewFindingsCountWithNewOnly() throws IOException {
        check(BROKEN_IN_B, BROKEN_IN_B).expect(1);
        check(BROKEN_IN_B, BROKEN_IN_B, "--new-only").expect(0);
        check(BROKEN_IN_B, BROKEN_IN_B.replace("A { instance m : Belt", "A { instance m : Jam"), "--new-only")
                .expect(1);
        check(BROKEN_IN_B, "module {", "--new-only").expect(2);
        assertThat(CommandRun.of("check", "--new-only", folder.resolve("old.tnces"))
                        .expect(2)
                        .err())
                .contains("--new-only needs --against");
    }

    @Test
    void anAcceptedChangePassesAndIsReported() throws IOException {
        String looser = LOCAL.replace("within 5", "within 6");

        assertThat(check(LOCAL, looser, "--new-only", "--accept=works")
                        .expect(3)
                        .out())
                .contains("give --accept for each of: m.back", "Nothing to accept for works");
        assertThat(check(LOCAL, looser, "--new-only", "--accept=m.back")
                        .expect(0)
                        .out())
                .contains("no new finding, but 1 ACCEPTED change", "property m.back is changed in A and B");
        assertThat(CommandRun.of("check", "--accept=m.back", folder.resolve("old.tnces"))
                        .expect(2)
                        .err())
                .contains("--accept needs --against");
    }

    @Test
    void stoppingAtAKnownFindingIsUnsure() throws IOException {
        Path junit = folder.resolve("junit.xml");

        assertThat(check(BROKEN_IN_B, BROKEN_IN_B, "--fail-fast", "--new-only", "--junit=" + junit)
                        .expect(3)
                        .out())
                .contains("UNSURE: stopped at a known finding")
                .doesNotContain("nothing new");
        assertThat(Files.readString(junit)).contains("<error message=\"UNSURE");
    }

    @Test
    void findingsThatAnOldModelWithoutAVerdictLacksAreOnlyPerhapsNew() throws IOException {
        assertThat(check(ENDLESS, BROKEN_IN_B, "--new-only").expect(3).out())
                .contains("UNSURE: the old model has no verdict, so these may be old: B.stays")
                .doesNotContain("NEW");
    }

    @Test
    void anOldModelWithoutAVerdictIsNamedBesideACleanRevision() throws IOException {
        Path junit = folder.resolve("junit.xml");
        String clean = PARTS + "configuration A { instance m : Belt }";
        Object second = Files.writeString(folder.resolve("second.tnces"), clean);

        String text = check(ENDLESS, clean, "--new-only", "--junit=" + junit, second.toString())
                .expect(0)
                .out();

        assertThat(text.lines().filter(line -> line.endsWith(": no new finding, but the old model has NO VERDICT")))
                .as("each report, and the summary")
                .hasSize(4);
        assertThat(junit).content().contains("The old model has no verdict");
    }

    @Test
    void aRevisionWithoutAVerdictLeavesAllUnchecked() throws IOException {
        assertThat(compare(BROKEN_IN_B, ENDLESS).unchecked()).containsExactly("B.stays");
    }

    @Test
    void aComparisonThatAnEarlierReleaseStoredStillTellsWhatIsNew() {
        String stored = """
                {"modules": [], "edits": [], "new": ["no_standstill"], "known": ["deadlock in A"], "fixed": []}""";

        RevisionComparison against = Json.read(stored.getBytes(StandardCharsets.UTF_8), RevisionComparison.class);

        assertThat(against.unchecked()).isEmpty();
        assertThat(against.isNew(new Finding(Counterexample.Kind.PROPERTY, "no_standstill", null, "B")))
                .isTrue();
        assertThat(against.isNew(new Finding(Counterexample.Kind.INVARIANT, "no_standstill", null, "B")))
                .isFalse();
    }

    @ParameterizedTest
    @CsvSource({
        "left.b, right.b, false, invariant safe is changed in A",
        "left.b, right.stuck, false, invariant safe is changed in A",
        "left.b, right.b, true,",
        "left.b, right.stuck, true,",
        "left.b, left.b, true,",
        "left.b, left.stuck, false,"
    })
    void anInvariantThatWatchesATwinIsChangedUnlessTheTwinsOnlySwapNames(
            String from, String to, boolean swapped, String remark) throws IOException {
        String text = """
                module Cell { place a = 1, %1$s  transition t : a[1, inf] -> a }
                configuration A { instance %2$s : Cell  instance %3$s : Cell  invariant safe : not %4$s }
                """;
        String revised = text.formatted(
                to.substring(to.indexOf('.') + 1), swapped ? "right" : "left", swapped ? "left" : "right", to);

        assertThat(compare(text.formatted("b", "left", "right", from), revised).weakened())
                .isEqualTo(Stream.ofNullable(remark).toList());
    }

    @Test
    void lostChecksAreListedWithoutAVerdictOfEitherModel() throws IOException {
        String old = ENDLESS.replace("m : M", "m : M  invariant some : m.p >= 0") + "property more : EF m.p";
        String bounded = PARTS + "configuration A { instance m : Belt }";

        assertThat(check(old, bounded).out()).contains("no new finding, but it CHECKS LESS");
        for (String revised : List.of(bounded, ENDLESS)) {
            assertThat(compare(old, revised).weakened())
                    .containsExactly("property more is gone", "invariant some is gone in A");
        }
    }

    @Test
    void aKnownFindingStaysKnownBesideANewOne() throws IOException {
        String old = PARTS + "configuration A { instance m : Jam }";
        Path junit = folder.resolve("junit.xml");

        assertThat(check(old, old.replace("m : Jam", "m : Jam  invariant safe : m.a"), "--junit=" + junit)
                        .out())
                .contains("NEW: VIOLATES safe, known: DEADLOCK");
        assertThat(junit).content().contains("NEW: VIOLATES safe, known: DEADLOCK");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 60})
    void aNewWarningAndADeniedOneHaveTheMessageAndLineOfTheirOwnSubject(int known) throws IOException {
        String idle = IntStream.range(0, known)
                .mapToObj(index -> "transition idle" + index + " : never -> a ")
                .collect(Collectors.joining());
        String text = PARTS + """
                module Cell { place a, never  input event e  %s }
                module Late { place a, never  transition rest : never -> a }
                configuration A { instance m : Belt  instance first : Cell %%s }
                configuration B extends A { %%s }  switch go : A -> B  deny never_fires
                """.formatted(idle);
        String old = text.formatted("", "remove first");
        String revised = text.formatted("instance late : Late  instance second : Cell", "");

        assertThat(compare(old, revised).newWarnings())
                .map(warning -> warning.location().line() + ": " + warning.message())
                .contains(
                        "6: input first.e is unconnected in B, so it never occurs",
                        "4: transition second.idle0 never fires")
                .noneMatch(line -> line.contains("first.idle"));
        Result.Complete result =
                (Result.Complete) check(old, revised, "--json").results().getFirst();
        assertThat(result.propertyFailures())
                .map(failure -> failure.location().line() + ": " + failure.message())
                .contains("4: transition second.idle0 never fires", "5: transition late.rest never fires");
    }

    @Test
    void aFailingPropertyThatIsRewrittenIsNotFixed() throws IOException {
        String old = PARTS + "configuration A { instance m : Belt }  property home : AG m.a";
        RevisionComparison against = compare(old, old.replace("AG", "EF"));

        assertThat(against.fixed()).isEmpty();
        assertThat(against.unchecked()).containsExactly("home");
    }

    @Test
    void aChangedFormulaOfANetIsListed() {
        Sources old = netWithLimit(0);
        Sources revised = netWithLimit(9).withAgainst(old);
        try (LocalChecker checker = new LocalChecker(folder, 1, 1 << 28)) {
            List<Result> results = Stream.of(revised, old)
                    .map(net -> checker.check("net", () -> ModelReader.parse(net), CheckOptions.DEFAULT)
                            .result()
                            .join())
                    .toList();

            assertThat(Comparisons.compared(results.getFirst(), results.getLast(), revised)
                            .against()
                            .weakened())
                    .containsExactly("property few is changed");
        }
    }

    private static Sources netWithLimit(int tokens) {
        String formulas = """
                <property-set><property><id>few</id><formula><all-paths><globally><integer-le>
                <tokens-count><place>p</place></tokens-count><integer-constant>%d</integer-constant>
                </integer-le></globally></all-paths></formula></property></property-set>
                """.formatted(tokens);
        return Models.sources("<pnml><net id='n'><place id='p'/></net></pnml>")
                .withFormulas(new Sources("f.xml", Map.of("f.xml", formulas.getBytes(StandardCharsets.UTF_8))));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            '' | configuration B { instance m : Jam } switch go : A -> B allow deadlock in B | deadlock is now allowed in B
            '' | configuration B { instance m : Belt } allow never_entered in B | never_entered is now allowed in B
            configuration B { instance m : Belt invariant stays : m.a } | configuration B { instance m : Belt } switch go : A -> B | invariant stays is gone in B
            """)
    void lessIsCheckedAlsoInAConfigurationThatTheOldModelDoesNotEnter(String old, String revised, String line)
            throws IOException {
        String base = PARTS + "configuration A { instance m : Belt } ";

        assertThat(compare(base + old, base + revised).weakened()).containsExactly(line);
    }

    @Test
    void aDeniedWarningThatTakesThePlaceOfAnotherIsNewAlsoAmongThousands() throws IOException {
        String text = PARTS + "module Cell { place never\n"
                + IntStream.range(0, 5_100)
                        .mapToObj(index -> "transition idle" + index + " : never -> never\n")
                        .collect(Collectors.joining())
                + "} configuration A { instance m : Belt  instance c : Cell } deny never_fires";

        assertThat(compare(text, text).fresh()).isEmpty();
        assertThat(compare(text, text.replace("idle5099", "other")).fresh()).isEmpty();
        assertThat(compare(text, text.replace("idle5099 : never -> never", "other : never ->"))
                        .fresh())
                .hasSize(1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            initial A          | initial A fair m.y             | fair m.y is new
            place a            | rare y  place a                | rare m.y is new
            initial A          | initial A allow m.back in B    | allow m.back is new
            within 5           | within 6                       | property m.back is changed
            after 1 within     | within                         | property m.back is changed
            property works     | fair x property other          | fair m.x is new
            """)
    void askingLessOfARequirementIsAWeakening(String before, String after, String told) throws IOException {
        assertThat(compare(LOCAL, LOCAL.replace(before, after)).weakened()).anyMatch(line -> line.contains(told));
    }

    @Test
    void aLocalPropertyIsAFindingOfItsOwnConfiguration() throws IOException {
        String slow = LOCAL.replace("m : Belt(2)", "m : Belt(9)");

        assertThat(compare(LOCAL, slow).fresh()).containsExactly("m.back in B");
        assertThat(compare(slow, LOCAL).fixed()).containsExactly("m.back in B");
        assertThat(compare(slow, slow.replace("m : Belt(1)", "m : Belt(3)")).known())
                .containsExactly("m.back in B");
    }

    private RevisionComparison compare(String old, String revised, String... options) throws IOException {
        return check(old, revised, ObjectArrays.concat("--json", options))
                .results()
                .getFirst()
                .against();
    }

    private CommandRun check(String old, String revised, String... options) throws IOException {
        Object[] command = {
            "check",
            "--cluster=",
            "--threads=2",
            "--data=" + folder.resolve("data"),
            "--against=" + Files.writeString(folder.resolve("old.tnces"), old),
            Files.writeString(folder.resolve("new.tnces"), revised)
        };
        return CommandRun.of(ObjectArrays.concat(command, options, Object.class));
    }
}
