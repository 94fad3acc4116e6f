package org.reachline.model.language.expansion;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.model.ClockUnit;

final class UnitsTest {
    private static final String MODEL = """
            module M(d) { place p = 1  transition t : p[d, 2 * d + %s] -> p  property r : t leads to t after 0 within %s }
            configuration C { instance m : M(%s) }
            """;

    @Test
    void timesMeanTheirNumberOfUnits() {
        Texts.assertSameMeaning(
                "unit 10ms " + MODEL.formatted("1.5s", "1h2min3s", "350ms"), MODEL.formatted(150, 372_300, 35));
        Texts.assertSameMeaning("unit us " + MODEL.formatted(0, "1ms", "7us"), MODEL.formatted(0, 1000, 7));
    }

    @ParameterizedTest
    @CsvSource({"0.1s, 7, 700ms", "1000ms, 7, 7s", "250us, 0, 0us", "120s, 9223372036854775807, 18446744073709551614min"
    })
    void aTimeIsShownInTheUnitsOwnSuffix(String unit, long units, String shown) {
        assertThat(ClockUnit.format(units, ClockUnit.parse(unit))).isEqualTo(shown);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            unit 100ms                     | 0   | 3s    | 2010ms | 2010ms is no whole number of the model's unit, 100ms
            unit 1us                       | 0   | 1h    | 1s     | 1h is longer than 2147483647us
            ``                             | 0   | 3     | 2s     | the model needs a unit
            unit 1ms                       | 0   | 30000 | 2s     | this is a bare number, but the model has a unit
            unit 1ms constant T = 300      | 0   | T     | 2s     | 'T' is a bare number
            unit 1ms                       | 0   | 3s    | 20     | 'd' is a bare number, but the model has a unit, so a time is written as in 350ms or 2s, in instance 'm'
            unit 1ms                       | 1s + 5 | 3s    | 2s     | mixes a time with a bare number
            unit 1ms                       | 0   | d * d | 2s     | two times cannot be multiplied
            unit 1ms                       | 0   | 3 s   | 2s     | write a time without a space: 3s
            unit 1ms                       | 0   | 3sec  | 2s     | a time ends in us, ms, s, min or h
            unit 1ms constant T = 1s constant U = T#300ms | 0 | U | 2s | write a time without 'T#'
            unit 10ms module N { place p  transition t : p[2s, 1.9s] -> } | 0 | 3s | 2s | the interval [2000ms, 1900ms] ends
            unit 1ms unit 10ms             | 0   | 3s    | 2s     | a model has one unit, and it is 1ms
            unit 0ms                       | 0   | 3s    | 2s     | expected a time such as 1ms
            unit 1ms module N { place p = 2s }             | 0 | 3s | 2s | is a time, but a number of tokens is needed
            unit 1ms property x : m.t leads to m.t within 9 | 0 | 3s | 2s | this is a bare number
            """)
    void aTimeIsNeverRoundedOrGuessed(String head, String addition, String bound, String argument, String message) {
        Texts.assertRefused(head + "\n" + MODEL.formatted(addition, bound, argument), message);
    }

    @Test
    void aTimeIsNoIndex() {
        for (String index : new String[] {"2ms", "T", "U"}) {
            String text = "unit 1ms constant T = 1ms  constant U = 2 * T  module M { place p }"
                    + " configuration C { instance m[1..3] : M  invariant i : m[%s].p }".formatted(index);

            assertThat(catchThrowable(() -> Texts.parse(text))).as(index).hasMessageContaining("is a time");
        }
    }
}
