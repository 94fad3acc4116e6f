package org.reachline.check.report;

import com.google.common.base.Joiner;
import java.math.BigInteger;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.ClockUnit;
import org.reachline.model.task.Progress;

/** The wording of numbers and lists that all reports share. */
public final class Wording {
    private static final int LISTED_NAMES = 6;

    private static final int LISTED_LINES = 20;

    private Wording() {}

    public static String number(Number value) {
        return String.format(Locale.ROOT, "%,d", value);
    }

    /** Returns, for example, "2,350ms", or "2,350" if there is no unit. */
    public static String time(Number units, @Nullable ClockUnit unit) {
        BigInteger count = new BigInteger(units.toString());
        return unit == null ? number(count) : number(unit.inSuffixes(count)) + unit.suffix();
    }

    /** Returns, for example, "4.2 s", "3 min 5 s" or "2 h 10 min". */
    public static String duration(long millis) {
        Duration time = Duration.ofMillis(Math.max(0, millis));
        if (time.toHours() > 0) {
            return number(time.toHours()) + " h " + time.toMinutesPart() + " min";
        }
        return time.toMinutes() > 0
                ? time.toMinutes() + " min " + time.toSecondsPart() + " s"
                : String.format(Locale.ROOT, "%.1f s", time.toMillis() / 1000.0);
    }

    /** Returns, for example, "1 state" or "1,024 states". */
    public static String count(Number value, String noun) {
        String digits = number(value);
        return digits + " " + noun + (digits.equals("1") ? "" : "s");
    }

    /** Returns what a search has stored so far. A zone stands for many states, which are counted only at the end. */
    public static String stored(Progress progress) {
        long states = progress.states() - progress.zones();
        if (progress.zones() == 0) {
            return count(states, "state");
        }
        return (states == 0 ? "" : count(states, "state") + " and ") + count(progress.zones(), "zone");
    }

    /** Returns, for example, "LEAD=2000, OVENS=3". */
    public static String settings(Map<String, ?> constants) {
        return Joiner.on(", ").withKeyValueSeparator("=").join(constants);
    }

    /** Returns a line for each of the first few items, and one that counts the rest. */
    static List<String> someLines(List<?> items) {
        int rest = items.size() - LISTED_LINES;
        return Stream.concat(
                        items.stream().limit(LISTED_LINES).map(String::valueOf),
                        rest > 0 ? Stream.of("and " + rest + " more, which --json lists") : Stream.empty())
                .toList();
    }

    /** Joins the first few names, and counts the rest. */
    public static String some(Collection<String> names) {
        String first = names.stream().limit(LISTED_NAMES).collect(Collectors.joining(", "));
        return names.size() <= LISTED_NAMES ? first : first + " and " + (names.size() - LISTED_NAMES) + " more";
    }
}
