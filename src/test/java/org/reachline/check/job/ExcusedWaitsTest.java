package org.reachline.check.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigInteger;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.check.PropertyResult;
import org.reachline.check.Result;
import org.reachline.cluster.local.LocalChecker;
import org.reachline.model.language.ModelReader;
import org.reachline.model.task.CheckOptions;
import org.reachline.semantics.warning.Warning;
import org.reachline.testing.Models;

/** What {@code unless} means, and the warning for the observer that it replaces. */
final class ExcusedWaitsTest {
    /** A part leaves every 5 units. The press may jam after 2 of them, and is freed 900 later. */
    private static final String LINE = """
            module Press { place busy = 1, stuck  output condition jammed = stuck  output event moved = leave or free
              transition leave : busy[5, inf] -> busy
              transition jam : busy[2, 5] -> stuck
              transition free : stuck[900, inf] -> busy }
            configuration Day { instance press : Press  LOCAL }
            configuration Night extends Day { }
            initial Day
            switch evening : Day -> Night keep all
            """;

    @TempDir
    Path data;

    private Result.Complete check(String text, CheckOptions.Method method) {
        try (LocalChecker checker = new LocalChecker(data.resolve(method.name()), 2, 1 << 28)) {
            return (Result.Complete) checker.check(
                            "model",
                            () -> ModelReader.parse(Models.sources(text)),
                            new CheckOptions(true, method, 0, 1_000_000, false, 5_000))
                    .result()
                    .join();
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            press.leave leads to press.leave within 5                           | false |
            press.leave leads to press.leave within 5 unless press.jammed       | true  | 5
            press.leave leads to press.leave within 4 unless press.jammed       | false | 5
            press.leave leads to press.leave unless press.stuck >= 2            | false |
            press.jam leads to press.leave within 0 unless press.stuck          | true  | 0
            press.stuck leads to press.leave within 899 unless press.busy       | false | 900
            press.jam leads to press.busy and press.stuck unless not press.stuck | true | 900
            """)
    void aStateWithTheExcuseEndsAWait(String claim, boolean holds, BigInteger value) {
        String property = "property takt : " + claim;
        for (CheckOptions.Method method : List.of(CheckOptions.Method.EXPLORE, CheckOptions.Method.COMPOSE)) {
            List<PropertyResult> results =
                    check(LINE.replace("LOCAL", property) + property, method).properties();
            assertThat(results)
                    .filteredOn(result -> result.name().equals("takt"))
                    .hasSize(3)
                    .allSatisfy(result -> {
                        assertThat(result.holds()).isEqualTo(holds);
                        assertThat(result.value()).isEqualTo(value);
                        assertThat(result.counterexample() == null).isEqualTo(holds);
                    });
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            press.jam leads to press.free after 1 unless press.busy  | does not go with 'after'
            press.jam leads to press.free unless press.busy within 1 | 'unless' comes last
            press.jam leads to press.free unless EF press.busy       | a condition on places and modes
            press.jam leads to press.free unless press.leave         | 'press.leave' is a step
            """)
    void anExcuseIsAConditionAndComesLast(String claim, String message) {
        assertThatThrownBy(() -> Models.parse(LINE.replace("LOCAL", "") + "property p : " + claim))
                .hasMessageContaining(message);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            press.moved leads to press.leave                        | true
            press.free leads to press.moved unless press.stuck      | true
            press.moved leads to press.moved                        | false
            press.jam leads to press.moved                          | false
            press.moved leads to press.leave  allow answers_itself  | false
            """)
    void aTransitionOnBothSidesIsWarnedOfUnlessTheyMeasureACycle(String claim, boolean warns) {
        assertThat(check(LINE.replace("LOCAL", "") + "property p : " + claim, CheckOptions.Method.AUTO)
                        .warnings())
                .filteredOn(warning -> warning.kind() == Warning.Kind.ANSWERS_ITSELF)
                .hasSize(warns ? 1 : 0);
    }
}
