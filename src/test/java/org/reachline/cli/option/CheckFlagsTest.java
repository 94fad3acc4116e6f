package org.reachline.cli.option;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.model.task.CheckOptions;
import picocli.CommandLine;

class CheckFlagsTest {
    @ParameterizedTest
    @CsvSource({"1d, P1D", "30d, P30D", "2592000, P30D", "0.25, PT0.25S"})
    void durationsReachTheCheckInFull(String text, Duration meant) {
        CheckFlags flags = new CheckFlags();
        new CommandLine(flags)
                .registerConverter(Duration.class, new DurationConverter())
                .parseArgs("--time-limit", text, "--checkpoint-every", text);

        CheckOptions options = flags.options();

        assertThat(options.timeLimitMillis()).isEqualTo(meant.toMillis());
        assertThat(options.checkpointMillis()).isEqualTo(meant.toMillis());
    }
}
