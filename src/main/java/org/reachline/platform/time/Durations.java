package org.reachline.platform.time;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads every duration that a user writes: numbers with units, such as {@code 90s}, {@code 1.5h} or {@code 1h30m}. A text is read
 * whole or refused, and no duration is negative. Thread-safe.
 */
public final class Durations {
    private static final Map<String, ChronoUnit> UNITS = Map.of(
            "ms", ChronoUnit.MILLIS,
            "s", ChronoUnit.SECONDS,
            "m", ChronoUnit.MINUTES,
            "min", ChronoUnit.MINUTES,
            "h", ChronoUnit.HOURS,
            "d", ChronoUnit.DAYS);

    private static final String NUMBER = "(?:\\d++\\.?+\\d*+|\\.\\d++)(?:[eE][+-]?\\d{1,2}+)?+";
    private static final Pattern BARE_NUMBER = Pattern.compile(NUMBER);
    private static final Pattern TERM = Pattern.compile("(" + NUMBER + ") ?(ms|min|s|m|h|d) ?");
    private static final Pattern TERMS = Pattern.compile("(?:" + TERM.pattern() + "){1,6}");

    /** Callers may count any duration in milliseconds. */
    private static final BigDecimal MOST_SECONDS = BigDecimal.valueOf(Long.MAX_VALUE, 3);

    private Durations() {}

    /** Tells whether a text is a duration in which each number has its unit. */
    public static boolean hasUnits(String text) {
        return TERMS.matcher(text).matches();
    }

    /** Reads a duration in which each number has its unit. Throws {@link IllegalArgumentException} for any other text. */
    public static Duration parse(String text) {
        checkArgument(hasUnits(text), "'%s' is not a duration, such as 90s, 15m, 1h30m or 2d", text);
        BigDecimal seconds = BigDecimal.ZERO;
        for (Matcher term = TERM.matcher(text); term.find(); ) {
            seconds = seconds.add(seconds(term.group(1), requireNonNull(UNITS.get(term.group(2)))));
        }
        return ofSeconds(seconds, text);
    }

    /** Like {@link #parse(String)}, but a number by itself counts in {@code bareUnit}. */
    public static Duration parse(String text, ChronoUnit bareUnit) {
        return BARE_NUMBER.matcher(text).matches() ? ofSeconds(seconds(text, bareUnit), text) : parse(text);
    }

    public static double toSeconds(Duration duration) {
        return duration.toSeconds() + duration.toNanosPart() / 1e9;
    }

    private static BigDecimal seconds(String number, ChronoUnit unit) {
        return new BigDecimal(number)
                .multiply(BigDecimal.valueOf(unit.getDuration().toMillis(), 3));
    }

    private static Duration ofSeconds(BigDecimal seconds, String text) {
        checkArgument(seconds.compareTo(MOST_SECONDS) <= 0, "'%s' is too long a duration", text);
        BigDecimal nanos = seconds.remainder(BigDecimal.ONE).movePointRight(9).setScale(0, RoundingMode.HALF_UP);
        return Duration.ofSeconds(seconds.longValue(), nanos.longValue());
    }
}
