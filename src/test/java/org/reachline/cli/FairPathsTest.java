package org.reachline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No property holds only because {@code fair} and {@code rare} leave it no path, unless a finding says so in each configuration. */
final class FairPathsTest {
    private static final String MODULES = """
            module Lamp { place lit = 1  transition blink : lit[1, inf] -> lit }
            module Station { place idle = 1, busy, done  transition start : idle[1, inf] -> busy
              transition jam : busy[1, inf] -> idle  rare jam }
            """;

    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource({"AF s.done, compose", "s.busy leads to s.done, explore", "A[not s.done U s.done], explore"})
    void aSwitchIsNoPathForALocalProperty(String formula, String method) throws IOException {
        String line = MODULES + """
                configuration Run { instance s : Station  property ends : %s }  configuration Service { instance lamp : Lamp }
                initial Run  switch service : Run -> Service
                """.formatted(formula);

        assertThat(ModelOnDisk.of(folder, line).failures("--method", method))
                .containsExactly("fair_path_exists in Run");
        ModelOnDisk.of(folder, line + "allow fair_path_exists in Run").check().expect(0);
        ModelOnDisk.of(folder, line + "allow ends in Run").check().expect(0);
    }

    @Test
    void anUrgentSwitchEndsAWaitButIsNoPathForALocalFormula() throws IOException {
        String line = MODULES + """
                module Press { place idle = 1, stopped, done, sensor = 1  transition stop : idle[1, inf] -> stopped
                  anytime transition glitch : sensor -> sensor  rare glitch  property ends : %s }
                configuration Run { instance p : Press }  configuration Service { instance lamp : Lamp }
                initial Run  urgent switch service : Run -> Service when p.stopped""";

        assertThat(ModelOnDisk.of(folder, line.formatted("AF done")).failures())
                .containsExactly("fair_path_exists in Run");
        ModelOnDisk.of(folder, line.formatted("idle leads to done")).check().expect(0);
    }

    @Test
    void aRareFaultIsNoWayOutOfALoopOfUrgentSwitches() throws IOException {
        ModelOnDisk line = ModelOnDisk.of(folder, """
                module M { place asked = 1, done, powered = 1  transition finish : asked[2, 2] -> done
                  anytime transition glitch : powered -> powered  rare glitch }
                configuration A { instance m : M }  configuration B extends A { }
                initial A  urgent switch there : A -> B keep all  urgent switch home : B -> A
                allow no_standstill  property answered : m.asked leads to m.done""");

        assertThat(line.failures()).containsExactly("fair_path_exists in A", "fair_path_exists in B");
    }

    @ParameterizedTest
    @ValueSource(strings = {"compose", "explore"})
    void switchingInNoTimeIsNoPathForAResponse(String method) throws IOException {
        String line = MODULES + """
                configuration Day { instance s : Station }  configuration Night extends Day { }
                initial Day  switch dusk : Day -> Night keep all  switch dawn : Night -> Day keep all
                property ends : s.busy leads to s.done""";

        assertThat(ModelOnDisk.of(folder, line).failures("--method", method))
                .containsExactly("fair_path_exists in Day", "fair_path_exists in Night");
    }

    @ParameterizedTest
    @CsvSource({"'', compose", "'', explore", "keep lamp, compose", "keep lamp, explore"})
    void itFailsInEachConfigurationThatHasAStateWithoutAPath(String keep, String method) throws IOException {
        String line = MODULES + """
                configuration Idle { instance lamp : Lamp }  configuration Setup extends Idle { }
                configuration Drilling extends Idle { instance drill : Station }  configuration Milling extends Idle { instance mill : Station }
                initial Idle  switch setup : Idle -> Setup #  switch drill : Setup -> Drilling #  switch mill : Idle -> Milling #
                """.replace("#", keep);

        assertThat(ModelOnDisk.of(folder, line).failures("--method", method))
                .containsExactly("fair_path_exists in Drilling", "fair_path_exists in Milling");
        assertThat(ModelOnDisk.of(folder, line + "allow fair_path_exists in Milling")
                        .failures("--method", method))
                .containsExactly("fair_path_exists in Drilling");
    }

    @ParameterizedTest
    @ValueSource(strings = {"s.busy leads to s.done", "AF s.done"})
    void aQueryThatHasNoPathIsUndecided(String formula) throws IOException {
        ModelOnDisk line = ModelOnDisk.of(folder, MODULES + """
                configuration Idle { instance lamp : Lamp }  configuration Run { instance s : Station }
                initial Idle  switch run : Idle -> Run""");

        assertThat(line.answer(3, formula).path("undecided"))
                .singleElement()
                .asString()
                .contains("fair_path_exists fails", "Run");
        assertThat(line.answer(0, "EF s.busy").has("undecided")).isFalse();
    }
}
