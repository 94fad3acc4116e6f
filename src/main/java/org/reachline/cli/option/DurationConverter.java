package org.reachline.cli.option;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import org.reachline.platform.time.Durations;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads every option of the type {@link Duration}, such as {@code 15m}. A number without a unit counts seconds. */
public final class DurationConverter implements ITypeConverter<Duration> {
    /** For an option in which a number without a unit counts days. */
    public static final class OfDays implements ITypeConverter<Duration> {
        @Override
        public Duration convert(String text) {
            return read(text, ChronoUnit.DAYS);
        }
    }

    @Override
    public Duration convert(String text) {
        return read(text, ChronoUnit.SECONDS);
    }

    private static Duration read(String text, ChronoUnit bareUnit) {
        try {
            return Durations.parse(text, bareUnit);
        } catch (IllegalArgumentException malformed) {
            throw new TypeConversionException(malformed.getMessage());
        }
    }
}
