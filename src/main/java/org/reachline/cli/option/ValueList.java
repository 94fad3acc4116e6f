package org.reachline.cli.option;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Splitter;
import com.google.common.base.Suppliers;
import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.ClockUnit;
import org.reachline.model.Location;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.Sources;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.language.syntax.Numeral;

/** The right side of a {@code --set}: values and ranges between commas. A range is {@code FROM..TO} or {@code FROM..TO:STEP}. */
record ValueList(String setting, List<Range> ranges) {
    private static final Pattern RANGE = Pattern.compile("(.*?)(?:\\.\\.(.*?)(?::(.*))?)?", Pattern.DOTALL);

    private static final Pattern PADDED = Pattern.compile("0[0-9]");

    /** A single value has no end. */
    private record Range(
            String from, @Nullable String to, @Nullable String step) {
        Stream<String> values() {
            return Stream.of(from, to, step).filter(Objects::nonNull);
        }

        boolean hasTimes() {
            return values().anyMatch(ClockUnit::isTime);
        }
    }

    /** Throws {@link IllegalArgumentException}, which quotes the whole setting, if it is malformed. */
    static ValueList parse(String text, String setting) {
        List<Range> ranges = new ArrayList<>();
        for (String item : Splitter.on(',').split(text)) {
            Matcher parts = RANGE.matcher(item);
            checkState(parts.matches());
            ranges.add(new Range(
                    value(parts.group(1), setting),
                    parts.group(2) == null ? null : value(parts.group(2), setting),
                    parts.group(3) == null ? null : value(parts.group(3), setting)));
        }
        requireOneReading(ranges, setting);
        return new ValueList(setting, ranges);
    }

    /** Reports group digits with commas, as in {@code 3,300ms}, and many write a decimal comma. */
    private static void requireOneReading(List<Range> ranges, String setting) {
        boolean hasTimes = ranges.stream().anyMatch(Range::hasTimes);
        for (Range range : ranges) {
            boolean startsAtZero = range.to() != null && range.from().equals("0");
            boolean isBare = range.values().skip(startsAtZero ? 1 : 0).anyMatch(value -> !ClockUnit.isTime(value));
            boolean isPadded = ranges.size() > 1 && PADDED.matcher(range.from()).lookingAt();
            checkArgument(
                    ranges.size() == 1 || !(isPadded || (hasTimes && isBare)),
                    "--set %s could be one value with a comma in it, or several; write one value as in 3300ms or 1.5s, and several as in 3ms,300ms",
                    setting);
            checkArgument(
                    !(hasTimes && isBare),
                    "--set %s mixes times with bare numbers, which would count as the model's units; write each as a time",
                    setting);
        }
    }

    private static String value(String text, String setting) {
        String value = text.strip();
        Integer number = Ints.tryParse(value);
        checkArgument(
                number == null ? ClockUnit.isTime(value) : number >= 0,
                "--set takes NAME=VALUE, with a whole number from 0 to %s or a time such as 350ms, or else A,B,C or FROM..TO, but got '%s'",
                Integer.MAX_VALUE,
                setting);
        return value;
    }

    boolean isOneValue() {
        return ranges.size() == 1 && ranges.getFirst().to() == null;
    }

    String first() {
        return ranges.getFirst().from();
    }

    /** Returns the values in order, but no more than so many. The model is read only for a range of times. */
    List<String> values(Supplier<Sources> model, int most) {
        return ranges.stream()
                .flatMap(range -> valuesOf(range, model))
                .limit(most)
                .toList();
    }

    private Stream<String> valuesOf(Range range, Supplier<Sources> model) {
        if (range.to() == null) {
            return Stream.of(range.from());
        }
        Supplier<@Nullable ClockUnit> modelUnit =
                Suppliers.memoize(() -> range.hasTimes() ? ModelReader.unit(model.get()) : null);
        // The model then gets one check, which names the mistake.
        Optional<String> unfit =
                range.values().filter(value -> !fits(value, modelUnit)).findFirst();
        if (unfit.isPresent()) {
            return unfit.stream();
        }
        ClockUnit unit = modelUnit.get();
        long from = units(range.from(), unit);
        long to = units(range.to(), unit);
        long step = range.step() == null ? 1 : units(range.step(), unit);
        checkArgument(from <= to && step > 0, "a range must rise, by a step above 0, but --set got '%s'", setting);
        return LongStream.iterate(from, value -> value <= to, value -> value + step)
                .mapToObj(value -> ClockUnit.format(value, unit));
    }

    private static boolean fits(String value, Supplier<@Nullable ClockUnit> unit) {
        try {
            var _ = units(value, unit.get());
            return true;
        } catch (ModelException _) {
            return false;
        }
    }

    private static int units(String value, @Nullable ClockUnit unit) {
        return ClockUnit.isTime(value)
                ? Numeral.ofTime(value, unit, Location.NONE).value()
                : Integer.parseInt(value);
    }
}
