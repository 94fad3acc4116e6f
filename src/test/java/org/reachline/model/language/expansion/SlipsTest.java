package org.reachline.model.language.expansion;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.Sources;
import org.reachline.model.language.text.IdleLine;

/** Text that would be written out to less than its author meant is refused, or gets the warning {@code no_effect}. */
final class SlipsTest {
    private static final String HEAD = """
            unit 1s  constant N = 3  constant ONE = 1  constant TWO = 2  constant BAKE = 3s
            module Cell { place idle = 1  transition t : idle[1s, 1s] -> idle }
            """;

    private static final String MODES = HEAD + """
            mode Material = Brass, Steel  mode Tools = Sharp, Blunt
            configuration L[Material, Tools where Material == Brass or Tools == Sharp] { instance c : Cell }
            switch change : Brass, Sharp <-> Steel  switch wear : Brass, Sharp -> Blunt
            """;

    private static List<String> idle(String text) {
        return Texts.parse(text).idleLines().stream().map(IdleLine::name).toList();
    }

    private static String line(String members) {
        return HEAD + "configuration L { instance c[1..N] : Cell  " + members + " }";
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            invariant i : all k in 4..N : c[k].idle and c[1].idle                    | and c [ 1 ] . idle
            invariant i : all k in 4..N : all j in 1..N : c[k].idle and c[2].idle    | and c [ 2 ] . idle
            property p : AG any k in 1..N where k > 3 : c[k].idle or c[1].idle       | or c [ 1 ] . idle
            invariant i : all k in 4..N : c[k].idle and all j in 1..N : c[j].idle    | and all j in 1 .. N : c [ j ] . idle
            invariant i : all k in 4..N : c[k].idle and all k in 1..N : c[k].idle    | and all k in 1 .. N : c [ k ] . idle
            invariant i : all k in 4..N : c[k].idle implies c[1].idle                |
            property p : AG all k in 4..N : c[k].idle and not in L                   | and not in L
            invariant i : all k in 4..N : c[k].idle and all j in 1..N : c[k].idle    |
            invariant i : (all k in 4..N : c[k].idle) and c[1].idle                  |
            invariant i : all k in 4..N : (c[k].idle and c[1].idle)                  |
            invariant i : all k in 4..N : c[1].idle and c[k].idle                    |
            invariant i : all k in 4..N : c[k].idle or c[1].idle                     |
            invariant i : all k in 4..N : all j in 1..N : c[k].idle and c[j].idle    |
            invariant i : all k in 1..N : c[k].idle and c[1].idle                    |
            """)
    void aPartOfAFormulaThatAnEmptyLoopTakesWithItIsNamed(String members, String dropped) {
        assertThat(idle(line(members))).isEqualTo(dropped == null ? List.of() : List.of(dropped));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            for k in 3..1 { invariant i[k] : c[k].idle }           | cannot count down from 3 to 1
            invariant i[k in N..1] : c[k].idle                     | cannot count down from 3 to 1
            invariant i[k in N + 1..1] : c[1].idle                 | cannot count down from 4 to 1
            invariant i : all k in N - 1..0 : c[k + 1].idle        | cannot count down from 2 to 0
            invariant i[k in 1..N, j in k..1] : c[j].idle          | cannot count down from 3 to 1
            } configuration K extends L { remove c[3..1]           | cannot count down
            } switch s : L -> L keep c[3..1] configuration K {     | cannot count down
            for k in 0s..3s { invariant i[k] : c[1].idle }         | a range runs over plain numbers
            invariant i[1..BAKE] : c[1].idle                       | a range runs over plain numbers
            } type T = 0s..3s configuration K[T] {                 | a range runs over plain numbers
            if BAKE > 2 { invariant i : c[1].idle }                | compares a time with a bare number
            } module M { place p  for p in 1..2 { invariant i[p] : p <= 2 } | could be the loop's variable or the place
            } module M { place p  property i : AG all p in 1..2 : p <= 2    | could be the loop's variable or the place
            """)
    void whatCanOnlyBeASlipIsRefused(String members, String message) {
        Texts.assertRefused(line(members), message);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            invariant i[k in 2..ONE] : c[k].idle                   |
            invariant i[k in 3..ONE] : c[k].idle                   |
            invariant i[k in 1..N, j in k + 2..N] : c[j].idle      |
            invariant i[k in 1..N, j in k + 2..3] : c[j].idle      |
            invariant i[k in 1..N, j in k..2] : c[j].idle          |
            invariant i[k in 1..ONE, j in k..ONE - 1] : c[j].idle  |
            if BAKE > 2s and BAKE > 0 { invariant i : c[1].idle }  |
            } module M { place p  place q[p in 1..2] = p           |
            invariant i[k in 2..1] : c[k].idle                     | range 2..1
            invariant i[k in TWO..1] : c[k].idle                   | range 2..1
            invariant i[k in N + 1..N] : c[k].idle                 |
            invariant i[k in N..N - 2] : c[k].idle                 | range 3..1
            invariant i[k in N + 1..ONE + 1] : c[k].idle           | range 4..2
            invariant i[k in N..ONE] : c[k].idle                   | range 3..1
            """)
    void aRangeThatASizeEmptiesIsValidAndOneThatMayCountDownIsNoted(String members, String expected) {
        assertThat(idle(line(members))).isEqualTo(expected == null ? List.of() : List.of(expected));
    }

    @Test
    void aQueryAboutANetCannotHideAPlaceEither() {
        Sources net = Sources.collect(Path.of("examples/mutex.pnml"));
        String place = ModelReader.read(net)
                .configurations()
                .getFirst()
                .places()
                .getFirst()
                .name();

        assertThatThrownBy(() -> ModelReader.parse(net.withQuery("all %1$s in 5..6 : %1$s >= 5".formatted(place))))
                .hasMessageContaining("could be the loop's variable or the place");
    }

    @Test
    void aModeOrAValueThatNoConfigurationHasIsNoted() {
        assertThat(idle(MODES)).isEmpty();
        assertThat(idle(MODES + "mode Recipe = Light, Heavy(N = 5)")).containsExactly("mode Recipe");
        assertThat(idle(HEAD + "mode Recipe = Light, Heavy(N = 5)  configuration L[Light] { }"))
                .containsExactly("value Heavy");
    }

    @Test
    void aSwitchStatementIsNotedOnlyIfItMakesNoSwitchAtAll() {
        assertThat(idle(MODES + "switch s : Steel, Sharp -> Blunt")).containsExactly("switch s");
        assertThat(idle(MODES + "for m in Material { switch s[m] : m, Sharp -> Blunt }"))
                .isEmpty();
        assertThat(idle(MODES + "switch s[k in 2..ONE] : Steel, Sharp -> Blunt"))
                .isEmpty();
    }
}
