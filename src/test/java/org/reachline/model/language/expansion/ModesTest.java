package org.reachline.model.language.expansion;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.decide.KeepLoss;
import org.reachline.model.Claim;
import org.reachline.model.Model;
import org.reachline.model.Switch;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.testing.Models;

final class ModesTest {
    private static final String LINE = """
            constant BAKE = 3  constant LAG = 0  constant STROKE = 2 + LAG  constant OUT = 0
            module Oven { place a = 1, b, c  transition x : a[BAKE, inf] -> b  transition y : b[STROKE, inf] -> c
              transition z : c[1, 4] -> a  property cycle : x leads to z within STROKE + 4 }
            mode Recipe = White, Red(BAKE = 5), Blue(BAKE = 7)
            mode Air = Full, Low(LAG = 1)
            configuration Line[Recipe, Air] { instance oven[k in 1..2 where k != OUT] : Oven }
            """;

    private static List<String> switches(String text) {
        Model model = Models.parse(text);
        return model.switches().stream()
                .map(change -> Stream.of(change.source(), change.target())
                        .map(index -> model.configurations().get(index).name().replaceAll("Line|[\\[\\]]", ""))
                        .collect(Collectors.joining(">")))
                .toList();
    }

    @Test
    void aProductHasAConfigurationForEachCombinationAndStartsInTheFirst() {
        ParsedModel parsed = Texts.parse(LINE.replace("Air] {", "Air where Recipe != Blue or Air == Full] {"));
        assertThat(parsed.model().initial()).isZero();
        assertThat(parsed.model().configurations())
                .map(net -> net.name() + " " + net.clockStops()[0] + " " + net.clockStops()[1])
                .containsExactly(
                        "Line[White,Full] 3 2",
                        "Line[White,Low] 3 3",
                        "Line[Red,Full] 5 2",
                        "Line[Red,Low] 5 3",
                        "Line[Blue,Full] 7 2");
        assertThat(parsed.properties())
                .filteredOn(property -> property.name().equals("oven[1].cycle"))
                .map(property -> ((Claim.LeadsTo) property.claim()).limit())
                .containsExactly(6L, 7L, 6L, 7L, 6L);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Full -> Low                  | White,Full>White,Low Red,Full>Red,Low Blue,Full>Blue,Low
            Red, Full <-> Low            | Red,Full>Red,Low Red,Low>Red,Full
            White, Low -> any Recipe     | White,Low>Red,Low White,Low>Blue,Low
            any Recipe, Low -> Red, Full | White,Low>Red,Full Red,Low>Red,Full Blue,Low>Red,Full
            Red -> Red                   | Red,Full>Red,Full Red,Low>Red,Low
            Blue -> Line[White, Full]    | Blue,Full>White,Full Blue,Low>White,Full
            Red <-> Off                  | Red,Full>Off Off>Red,Full Red,Low>Off Off>Red,Low
            Off -> Line, Low             | Off>White,Low Off>Red,Low Off>Blue,Low
            """)
    void aSwitchChangesOnlyTheModesThatItsTargetNames(String sides, String pairs) {
        assertThat(String.join(" ", switches(LINE + "configuration Off { } initial Off  switch s : " + sides)))
                .isEqualTo(pairs);
    }

    @Test
    void setReachesEveryModuleAndEveryConstantThatIsDefinedByIt() {
        Texts.assertSameMeaning("""
                constant A = 1  constant B = 2 * A
                module M { place p = 1  transition t : p[B, inf] -> p  invariant i : p <= A  property r : EF p == A }
                module Outer { instance m : M }
                configuration C { instance o : Outer  invariant j : o.m.p < B }
                configuration D extends C { set A = 3 }
                configuration F extends D { set B = A + 1 }
                initial C  switch s : D -> F when o.m.p < B  switch u : C -> D
                """, """
                module M(A, B) { place p = 1  transition t : p[B, inf] -> p  invariant i : p <= A }
                module Outer(A, B) { instance m : M(A, B) }
                configuration C { instance o : Outer(1, 2)  invariant j : o.m.p < 2  property r : EF o.m.p == 1 }
                configuration D { instance o : Outer(3, 6)  invariant j : o.m.p < 6  property r : EF o.m.p == 3 }
                configuration F { instance o : Outer(3, 4)  invariant j : o.m.p < 4  property r : EF o.m.p == 3 }
                initial C  switch s : D -> F when o.m.p < 6  switch u : C -> D
                """);
    }

    @Test
    void aFormulaAndAnAllowanceMayNameAModesValue() {
        String rest = "property p : AG EF %s  allow oven[2].cycle in %s";
        Texts.assertSameMeaning(
                LINE + rest.formatted("in Red", "Blue"),
                LINE
                        + rest.formatted(
                                "(in Line[Red, Full] or in Line[Red, Low])",
                                "Line[Blue, Full]  allow oven[2].cycle in Line[Blue, Low]"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            keep all                                   | ''
            keep oven[1]                               | false false false
            keep oven[1] restarting changed clocks     | true false true
            keep oven[1..2]                            | false false false false false false
            keep all restarting changed clocks         | true false true true false true
            """)
    void onlyTheFormThatSaysSoLetsUnchangedClocksRunOn(String keep, String runningOn) {
        Switch change =
                Models.parse(LINE + "switch s : Full -> Low " + keep).switches().getFirst();
        assertThat(String.join(" ", Lists.transform(change.kept(), place -> "" + place.keepsClock())))
                .isEqualTo(runningOn);
    }

    @Test
    void keepAllIsWatchedForAnInstanceWhoseSizeChanges() {
        Model model = Models.parse("""
                constant N = 1  mode Size = Small, Large(N = 2)
                module Row(n) { place slot[1..n] }
                configuration C[Size] { instance row : Row(N) }
                switch grow : Small -> Large keep all
                """);
        assertThat(KeepLoss.in(model)).hasSize(1);
    }

    @Test
    void aConstantThatAnInstanceDoesNotReadLeavesItsClocksRunning() {
        Switch change = Models.parse(LINE + "configuration One extends Line[White, Full] { set BAKE = 3 }"
                        + " initial One  switch s : One -> Line[White, Full] keep all")
                .switches()
                .getFirst();
        assertThat(change.kept()).hasSize(6).allMatch(Switch.KeptPlace::keepsClock);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            configuration D extends Line[Red, Low] { set OUT = 1 }  | 'D' gives 'OUT' another value, but at main.tnces:6:70
            module M { place p[1..STROKE] }                         | decides what a module declares
            configuration D[Recipe] { set BAKE = 1 }                | 'BAKE' is set twice in 'D[Red]'
            configuration D { set BAKES = 1 }                       | unknown constant 'BAKES'; did you mean 'BAKE'?
            configuration D { set LAG = STROKE }                    | defined through itself
            mode Shift = Day, Red                                   | 'Red' is repeated
            configuration Low { }                                   | 'Low' is repeated
            switch s : Full -> Lo                                   | unknown configuration or value of a mode 'Lo'; did you mean 'Low'?
            switch s : any Aire -> Low                              | unknown mode 'Aire'; did you mean 'Air'?
            mode Shift = Day, Night  switch s : any Shift -> any Shift | no configuration has the mode 'Shift'
            mode Shift = Day, Night  switch s : Day <-> Night       | no configuration has the mode 'Shift'
            switch s : Full -> Low keep oven                        | no such instance; it is an array, so name an element such as 'oven[1]'
            switch s : Full -> Low when oven.a                      | unknown instance 'oven'; it is an array, so name an element such as 'oven[1]'
            switch s : Red, Blue -> Low                             | has 'Recipe' twice
            switch s : Red -> Blue when oven[3].a                   | (for Recipe = Red, Air = Full)
            """)
    void aMistakeIsNamed(String text, String message) {
        Texts.assertRefused(LINE + text, message);
    }

    @Test
    void aValueFromOutsideThatNoConfigurationWouldSeeIsRefused() {
        var sources = Models.sources(LINE.replace("White,", "White(BAKE = 4),"));
        assertThatThrownBy(() -> ModelReader.parse(sources.withConstants(Map.of("BAKE", 9))))
                .hasMessageContaining("every configuration sets it itself");
    }
}
