package org.reachline.cli.option;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.TemporalAccessor;
import org.reachline.platform.time.Durations;
import org.reachline.platform.time.SystemZone;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads a moment: an age such as {@code 12h}, or a date or a time in ISO form, by default in this machine's zone. */
public final class TimeConverter implements ITypeConverter<Instant> {
    @Override
    public Instant convert(String text) {
        try {
            if (Durations.hasUnits(text)) {
                Instant then = Instant.now().minus(Durations.parse(text));
                return then.isBefore(Instant.EPOCH) ? Instant.EPOCH : then;
            }
            return switch (DateTimeFormatter.ISO_DATE_TIME.parseBest(
                    text.contains("T") ? text : text + "T00:00", OffsetDateTime::from, LocalDateTime::from)) {
                case LocalDateTime local -> SystemZone.toInstant(local);
                case TemporalAccessor zoned -> Instant.from(zoned);
            };
        } catch (DateTimeException | IllegalArgumentException _) {
            throw new TypeConversionException(
                    "'" + text + "' is not a time such as 12h, 3d, 2027-01-05 or 2027-01-05T18:00");
        }
    }
}
