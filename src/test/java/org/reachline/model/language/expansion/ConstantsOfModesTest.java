package org.reachline.model.language.expansion;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableTable;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.model.Instance;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.text.Definitions;
import org.reachline.testing.Models;

/** Every index, range and position is worked out with the constants of the configuration that uses it. */
final class ConstantsOfModesTest {
    private static final String HEAD = """
            module Oven(time) { place p = 1  transition t : p[time, inf] -> p }
            constant R = 1  constant N = 2  constant T[1] = 10  constant T[2] = 90
            """;

    /** Returns the delays of each configuration's instances. */
    private static List<String> delays(String text) {
        return Models.parse(HEAD + text).configurations().stream()
                .map(net -> Arrays.toString(net.clockStops()))
                .toList();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            constant B = T[R]                                               | R = 2             | [90]
            constant A = T[R]  constant B = A + 0                           | R = 2             | [90]
            constant S = R + 0  constant B = T[S]                           | R = 2             | [90]
            constant I[k in 1..2] = k  constant B = T[I[R]]                 | R = 2             | [90]
            constant B = 10                                                 | B = T[R], R = 2   | [90]
            constant B = T[R]                                               | T[R] = 5, R = 2   | [5]
            constant B = T[1]                                               | T[R] = 5, R = 2   | [10]
            constant U[k in 1..N] = 5 * k  constant B = U[N]                | N = 4             | [20]
            constant U[k in 1..N] = 5 * k  constant B = U[N]                | N = 4, U[4] = 7   | [7]
            constant U[k in 1..N] = 5 * k  constant B = U[N]                | N = 4, U[1..N] = 3 | [3]
            constant U[k in 1..2 where k != R] = 7  constant U[R] = 10  constant B = U[1] | R = 2 | [7]
            type Lanes = Lane[k in 1..N], Last  constant B = 5 * Last       | N = 3             | [15]
            type Lanes = Lane[k in 1..N], Last  constant U[k in Lanes] = 5 * k  constant B = U[Last] | N = 3 | [15]
            """)
    void aDefinitionFollowsWhatIsSet(String constants, String assignments, String expected) {
        assertThat(delays(constants + " mode M = Usual, Other(" + assignments
                        + ") configuration L[M] { instance o : Oven(B) }"))
                .containsExactly("[10]", expected);
        assertThat(delays(constants + " configuration L { instance o : Oven(B) } initial L"
                        + " configuration K extends L { set " + assignments + " }"))
                .containsExactly("[10]", expected);
    }

    @ParameterizedTest
    @CsvSource({"T[N]", "T[N - 1]"})
    void aDefinitionWithoutAValueInAModeIsAMistakeOnlyIfThatReadsIt(String element) {
        String text = "constant LAST = %s  constant B = LAST + 0  mode M = Usual, Bare(N = 0)\n".formatted(element);
        assertThat(delays(text + "configuration L[M] { if N > 0 { instance o : Oven(B) } }"))
                .endsWith("[]");
        Texts.assertRefused(HEAD + text + "configuration L[M] { instance o : Oven(B) }", "(for LAST in L[Bare])");
    }

    @Test
    void aModuleReadsAnElementThatOnlyItsModeHas() {
        String text = """
                constant U[k in 1..N] = 5 * k  mode M = Usual, Wide(N = 3)
                module Bake(k) { place p = 1  transition t : p[U[k], inf] -> p }
                """;
        assertThat(delays(text + "configuration L[M] { instance o[k in 1..N] : Bake(k) }"))
                .containsExactly("[5, 10]", "[5, 10, 15]");
        Texts.assertRefused(HEAD + text + "configuration L[M] { instance o : Bake(3) }", "unknown constant 'U[3]'");
    }

    @Test
    void whatFollowsFromAModeIsNotListedAsALineOfItsText() {
        String text = HEAD + "constant B = T[R]  mode M = Usual, Other(R = 2)  configuration L[M] { }";
        Definitions.Title other = new Definitions.Title("configuration", "L[Other]");

        assertThat(ModelReader.definitions(Models.sources(text))
                        .blocks()
                        .get(other)
                        .statements()
                        .apply(ImmutableTable.of()))
                .containsOnlyKeys("set R", "constant B");
    }

    @Test
    void anInheritedAssignmentReadsTheHeirsConstants() {
        assertThat(delays("""
                constant B = 1  initial L
                configuration L { set B = T[R]  instance o : Oven(B) }
                configuration K extends L { set R = 2 }
                """)).containsExactly("[10]", "[90]");
    }

    @Test
    void aTypeThatStartsWithAnElementIsARangeOnlyIfOneFollows() {
        assertThat(delays("type A = X[1..2], Y  type B = T[1]..T[R] + 1  configuration L { instance a[A] : Oven(A + 1)"
                        + " instance b[B] : Oven(B) }"))
                .containsExactly("[1, 2, 3, 10, 11]");
    }

    @Test
    void anEnumerationHasTheValuesOfTheMode() {
        String lanes = "type Lanes = Bypass, Lane[k in 1..N]  mode M = Usual, Wide(N = 3), Narrow(N = 1)\n";
        assertThat(Models.parse(HEAD + lanes + "configuration L[M] { instance o[k in Lanes] : Oven(k + 1) }")
                        .configurations())
                .map(net -> net.instances().stream().map(Instance::path).toList())
                .containsExactly(
                        List.of("o[Bypass]", "o[Lane[1]]", "o[Lane[2]]"),
                        List.of("o[Bypass]", "o[Lane[1]]", "o[Lane[2]]", "o[Lane[3]]"),
                        List.of("o[Bypass]", "o[Lane[1]]"));
        Texts.assertRefused(
                HEAD + lanes + "module Rack { place p[Lanes] }  configuration L[M] { instance r : Rack }",
                "decides what a module declares");
    }

    @Test
    void aValueKeepsThePositionOfItsOwnEnumerationAsASize() {
        String dwell = """
                constant U[k in 0..9] = k + 1
                module Dwell(step) { place p = 1  transition t : p[U[step + 0], inf] -> p }
                module Outer(step) { instance d : Dwell(step) }
                """;
        assertThat(delays(dwell + """
                type Lamp = Full, Green  type Speed = Creep, Slow, Full
                configuration L { instance a[k in Lamp] : Outer(k)  instance b[k in Speed] : Outer(k) }
                """)).containsExactly("[1, 2, 1, 2, 3]");
        assertThat(delays(dwell + """
                type Lanes = Lane[k in 1..N], Last  mode M = Usual, Wide(N = 4)
                configuration L[M] { instance a : Outer(Last) }
                """)).containsExactly("[3]", "[5]");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            mode M = A, B(N = 4)  configuration L[M, k in 1..N] { }                         | could be the top level's 2 or the 4
            mode M = A, B(N = 4)  configuration L[M where N == 2] { }                       | could be the top level's 2 or the 4
            mode M = A, B(R = 2)  configuration K[1..2] { }  configuration L[M] extends K[R] { } | could be the top level's 1 or the 2
            constant V[1..2] = 1  configuration L { set V[V[1]] = 2 }                       | decides which constant is set
            constant B = T[R]  configuration L { set R = B }                                | is defined through itself
            constant B = T[R]  configuration L { set R = 3  instance o : Oven(B) } | (for B in L)
            configuration L { set T[3] = 1 }                                                | unknown constant 'T[3]'
            """)
    void textWithTwoReadingsOrNoneIsRefused(String text, String message) {
        Texts.assertRefused(HEAD + text, message);
    }

    @Test
    void aRingOfThousandsOfModesIsRead() {
        assertThat(Models.parse(HEAD + """
                                constant MODES = 4000  mode M = Step[k in 1..MODES]
                                configuration L[M] { instance o : Oven(1) }
                                switch next[k in 1..MODES] : Step[k] -> Step[k mod MODES + 1]
                                """).switches()).hasSize(4000);
    }
}
