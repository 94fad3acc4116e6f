package org.reachline.semantics.warning;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.model.Model;
import org.reachline.model.language.ModelReader;
import org.reachline.testing.Models;

class TimeLockProofTest {
    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            a and b;                 not (a and b);                 true
            a or b;                  not (a or b);                  true
            a and b or c >= 2;       not (a and b) and c < 2;       true
            a and c >= 2;            not a or c < 2;                true
            a and b;                 not a or b;                    false
            a or b;                  not (a and b);                 false
            a and c >= 2;            not a or c < 3;                false
            a and b;                 not (a and b) or watching;     false
            """)
    void twoUndelayedTransitionsFormNoLoopJustIfTheirGuardsExcludeEachOther(String start, String stop, boolean proved) {
        Model model = ModelReader.read(Models.sources("""
                module M { place idle = 1, watching, a = 1, b = 1, c = 2
                  transition start : idle -> watching when %s  transition stop : watching -> idle when %s
                  transition lose_a : a[5, inf] ->  transition lose_b : b[6, inf] ->  transition lose_c : c[7, inf] -> }
                configuration C { instance m : M }
                """.formatted(start, stop)));

        assertThat(TimeLockProof.succeeds(model.configurations().getFirst(), model.rules(), List.of()))
                .isEqualTo(proved);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            not (a[k] and b[k]) and any j in All : (a[j] and b[j]);  true
            (any j in All : (a[j] or b[j])) and not (a[k] or b[k]);  true
            a[k] < 2 and any j in All : a[j] >= 2;                   true
            a[k] < 2 and any j in All : a[j] >= 3;                   true
            a[k] < 3 and any j in All : a[j] >= 2;                   false
            not (a[k] and b[k]) and any j in All : a[j];             false
            not a[k] and any j in All : (a[j] or b[j]);              false
            not a[k] and any j in All : b[j];                        false
            not turn[k mod 20 + 1] and any j in All : turn[j];       false
            not a[k] and any j in All : not a[j];                    false
            """)
    void aTurnGoesRoundForEverOnlyIfAllUsersCanBeSkippedAtOnce(String skipping, boolean proved) {
        Model model = ModelReader.read(Models.sources("""
                type All = 1..20
                module M { place turn[1] = 1, turn[2..20], a[All], b[All]
                  for k in All { transition skip[k] : turn[k] -> turn[k mod 20 + 1] when %s
                    transition ask[k] : b[k][5, inf] -> a[k]  transition rest[k] : a[k][6, inf] -> b[k] } }
                configuration C { instance m : M }
                """.formatted(skipping)));

        assertThat(TimeLockProof.succeeds(model.configurations().getFirst(), model.rules(), List.of()))
                .isEqualTo(proved);
    }
}
