package org.reachline.platform.time;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DurationsTest {
    @ParameterizedTest
    @CsvSource({
        "1d, P1D",
        "1.5h, PT90M",
        "1h30m, PT90M",
        "1h 30min, PT90M",
        "250ms, PT0.25S",
        "90, PT90S",
        ".5, PT0.5S",
        "1.0E-3, PT0.001S",
        "1e3s, PT1000S",
        "010, PT10S",
        "0, PT0S"
    })
    void aDurationMeansWhatItsUnitsSay(String text, Duration meant) {
        assertThat(Durations.parse(text, ChronoUnit.SECONDS)).isEqualTo(meant);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"", "d", "1f", "1D", "1M", "1h30", "1,5", "-1", "0x1p3", "NaN", "Infinity", "1e99", "1e999999999"
            })
    void whatCouldBeMisreadIsRefused(String text) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Durations.parse(text, ChronoUnit.SECONDS))
                .withMessageContaining("'" + text + "'");
    }

    @Test
    void aPlainNumberCountsInTheCallersUnitOrIsRefused() {
        assertThat(Durations.parse("2", ChronoUnit.DAYS)).hasDays(2);
        assertThat(Durations.parse("2h", ChronoUnit.DAYS)).hasHours(2);
        assertThatIllegalArgumentException().isThrownBy(() -> Durations.parse("2"));
    }
}
