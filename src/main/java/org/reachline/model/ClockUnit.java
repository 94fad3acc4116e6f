package org.reachline.model;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.collect.ImmutableMap;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The real time that one unit of a model's clocks stands for. Engines never see it: it only reads and writes times. */
public record ClockUnit(long micros) {
    /** The microseconds that each suffix stands for, the longest first. */
    private static final ImmutableMap<String, Long> SUFFIXES =
            ImmutableMap.of("h", 3_600_000_000L, "min", 60_000_000L, "s", 1_000_000L, "ms", 1_000L, "us", 1L);

    private static final Pattern PART = Pattern.compile("([0-9]+(?:\\.[0-9]+)?)(h|min|ms|s|us)");

    public ClockUnit {
        checkArgument(micros > 0, "a unit must be at least 1us");
    }

    /** Reads what {@link #toString} writes. */
    @JsonCreator
    public static ClockUnit parse(String text) {
        return of(text).orElseThrow(() -> new IllegalArgumentException("no unit of time: " + text));
    }

    /** Returns the unit that a time such as {@code 10ms} stands for, if that is a whole number of microseconds above 0. */
    public static Optional<ClockUnit> of(String time) {
        return new ClockUnit(1)
                .count(time)
                .filter(micros -> micros.signum() > 0 && micros.bitLength() < Long.SIZE)
                .map(micros -> new ClockUnit(micros.longValue()));
    }

    /** Whether a text is a time such as {@code 350ms}, {@code 1.5s} or {@code 1min30s}. */
    public static boolean isTime(String text) {
        return microsIn(text).isPresent();
    }

    /** Returns how many of this unit a time is, if that is a whole number. */
    public Optional<BigInteger> count(String time) {
        return microsIn(time)
                .map(length -> length.divideAndRemainder(BigDecimal.valueOf(micros)))
                .filter(division -> division[1].signum() == 0)
                .map(division -> division[0].toBigInteger());
    }

    /** Writes so many units as a time that a model could state, or as the bare number if there is no unit. */
    public static String format(long units, @Nullable ClockUnit unit) {
        return format(BigInteger.valueOf(units), unit);
    }

    public static String format(BigInteger units, @Nullable ClockUnit unit) {
        return unit == null ? units.toString() : unit.inSuffixes(units) + unit.suffix();
    }

    /** Returns the longest of {@code us}, {@code ms}, {@code s}, {@code min} and {@code h} of which this is a whole number. */
    public String suffix() {
        return SUFFIXES.entrySet().stream()
                .filter(entry -> micros % entry.getValue() == 0)
                .findFirst()
                .orElseThrow()
                .getKey();
    }

    /** Returns the number that goes before the {@link #suffix} for so many units. */
    public BigInteger inSuffixes(BigInteger units) {
        return units.multiply(BigInteger.valueOf(micros / requireNonNull(SUFFIXES.get(suffix()))));
    }

    private static Optional<BigDecimal> microsIn(String time) {
        Matcher part = PART.matcher(time);
        BigDecimal sum = BigDecimal.ZERO;
        int end = 0;
        do {
            if (!part.region(end, time.length()).lookingAt()) {
                return Optional.empty();
            }
            sum = sum.add(new BigDecimal(part.group(1))
                    .multiply(BigDecimal.valueOf(SUFFIXES.getOrDefault(part.group(2), 0L))));
            end = part.end();
        } while (end < time.length());
        return Optional.of(sum);
    }

    @JsonValue
    @Override
    public String toString() {
        return format(1, this);
    }
}
