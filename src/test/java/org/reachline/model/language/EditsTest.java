package org.reachline.model.language;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.testing.Models;

class EditsTest {
    private static final String OLD = Models.PUSHER;
    private static final String TIMED = """
            unit 10ms  constant SOAK = 2s  constant N = 2  mode Recipe = Light, Heavy, Rinse
            module Tank(d, n) { place p = n  transition t : p[SOAK, d + 100ms] -> p }
            configuration Wash[Recipe] { instance tank : Tank(2 * SOAK, N)  property takt : tank.t leads to tank.t within 5s }
            """;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Cylinder(5)                  | Cylinder(6)                | Slow     | Slow: changed instance cyl : Cylinder(5) to instance cyl : Cylinder(6)
            connect cyl.home -> ctl.home | ''                         | Fast     | Fast: removed connect cyl.home -> ctl.home
            retracted = 1                | retracted = 2              | Cylinder | Cylinder: changed place retracted = 1 to place retracted = 2
            initial Fast                 | initial Fast module New {} | New      | added module New
            when ctl.worn                | when ctl.idle              |          | changed switch derate : Fast -> Slow when ctl.worn to switch derate : Fast -> Slow when ctl.idle
            initial Fast                 | initial Slow               |          | changed initial Fast to initial Slow
            moving                       | travelling                 |          | Cylinder: renamed moving to travelling
            """)
    void anEditIsNamedWhereItsTextStands(String from, String to, @Nullable String module, String description) {
        Edits edits = between(OLD, OLD.replace(from, to));

        assertThat(edits.modules()).isEqualTo(Stream.ofNullable(module).toList());
        assertThat(edits.descriptions()).containsExactly(description);
    }

    @Test
    void commentsOrderAndDefaultsAreNoEdit() {
        String old = """
                module M(n) { place a = 1, b  transition t : a + b[n, 4] -> a when a and not b  invariant i : a or b }
                configuration C { instance m : M(3) }
                """;
        String same = """
                configuration C { instance m : M(1 + 2) } # a comment
                module M(n) {
                  invariant i : b or a
                  transition t : b[n, 2 * 2] + 1 * a[0, inf] -> a when b < 1 and a >= 1
                  place b = 0, a = 1
                }
                """;

        Edits edits = between(old, same);
        assertThat(edits.modules()).isEmpty();
        assertThat(edits.descriptions()).isEmpty();
    }

    @Test
    void swappedParametersAndAChangedConstantChangeTheirModules() {
        String old = """
                constant K = 1
                module Order(lo, hi) { place p  transition t : p[lo, hi] -> }
                module Uses { place p = K }
                module Hides(K) { place p = K }
                configuration C { instance a : Order(1, 1)  instance b : Uses  instance c : Hides(1) }
                """;

        assertThat(between(old, old.replace("(lo, hi)", "(hi, lo)").replace("K = 1", "K = 2"))
                        .modules())
                .containsExactly("Order", "Uses");
    }

    @Test
    void aRenameDoesNotHideAChangeBesideIt() {
        assertThat(between(OLD, OLD.replace("moving", "travelling").replace("travel, inf", "travel, 9"))
                        .modules())
                .containsExactly("Cylinder");
    }

    @Test
    void aRenameIsNoChangeOfAConfigurationThatNamesThePlace() {
        String old = """
                module M { place a = 1, b  transition t : a -> b }
                module Cell { instance m : M  invariant i : not m.b }
                configuration C { instance m : M  instance cell : Cell  invariant i : not m.b }
                configuration D extends C { invariant j : not cell.m.b }
                switch go : D -> C when m.b  property p : EF m.b  initial C
                """;
        String renamed = old.replaceAll("\\bb\\b", "c");

        assertThat(between(old, renamed).modules()).isEmpty();
        assertThat(between(old, renamed).descriptions()).containsExactly("M: renamed b to c");
        assertThat(between(old, renamed.replace("cell.m.c", "cell.m.a")).modules())
                .containsExactly("D");
    }

    @Test
    void anEditShowsTimesAsTimesAndCountsAsCounts() {
        assertThat(between(TIMED, TIMED.replace("2s", "3s").replace("N = 2", "N = 3"))
                        .descriptions())
                .containsExactly(
                        "Tank: changed transition t : p[2000ms, (d + 100ms)] -> p to transition t : p[3000ms, (d + 100ms)] -> p",
                        "Wash[Light] and 2 more: changed instance tank : Tank(4000ms, 2) to instance tank : Tank(6000ms, 3)",
                        "changed constant SOAK = 2000ms to constant SOAK = 3000ms",
                        "changed constant N = 2 to constant N = 3");
    }

    @Test
    void anEditToAnArrayOfConfigurationsIsToldOnce() {
        Edits edits = between(TIMED, TIMED.replace("within 5s", "within 6s"));

        assertThat(edits.modules()).containsExactly("Wash[Heavy]", "Wash[Light]", "Wash[Rinse]");
        assertThat(edits.descriptions())
                .containsExactly("Wash[Light] and 2 more: changed property takt from within 5000ms to within 6000ms");
    }

    @Test
    void anotherUnitChangesTheTimedModulesButIsToldAlone() {
        Edits edits = between(TIMED, TIMED.replace("unit 10ms", "unit 1ms"));

        assertThat(edits.modules()).contains("Tank", "Wash[Light]");
        assertThat(edits.descriptions()).containsExactly("changed unit 10ms to unit 1ms");
    }

    @Test
    void aNetIsOneModule() {
        String old =
                "<pnml><net id='n'><place id='a'/><transition id='t'/><arc id='x' source='a' target='t'/></net></pnml>";

        Edits edits = between(old, old.replace("source='a' target='t'", "source='t' target='a'"));

        assertThat(edits.modules()).hasSize(1);
        assertThat(edits.descriptions()).singleElement().asString().contains("changed transition t");
    }

    private static Edits between(String old, String revised) {
        return Edits.between(
                ModelReader.definitions(Models.sources(old)), ModelReader.definitions(Models.sources(revised)));
    }
}
