package org.reachline.cli.option;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.reachline.platform.time.Durations;
import picocli.CommandLine.Option;

/** How long a cluster keeps the jobs that have ended. */
public final class Retention {
    private static final double LONGEST_DAYS = 36_500;

    @Option(
            names = "--retention-days",
            paramLabel = "DAYS",
            converter = DurationConverter.OfDays.class,
            description =
                    "For how many days of the cluster's running time ended jobs are kept. Default: as before, or 30.")
    private @Nullable Duration kept;

    public Optional<Duration> given() {
        return Optional.ofNullable(kept)
                .map(_ -> Duration.ofSeconds(
                        (long) Math.ceil(daysOr(0) * Duration.ofDays(1).toSeconds())));
    }

    public double daysOr(double otherwise) {
        if (kept == null) {
            return otherwise;
        }
        double days = Durations.toSeconds(kept) / Duration.ofDays(1).toSeconds();
        checkArgument(days > 0 && days <= LONGEST_DAYS, "--retention-days must be above 0, and at most 36500");
        return days;
    }
}
