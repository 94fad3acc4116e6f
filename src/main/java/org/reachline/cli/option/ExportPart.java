package org.reachline.cli.option;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.reachline.states.numbered.IdRange;

/** One of some equal shares of a graph's states. They count from 1. */
public record ExportPart(int number, int of) {
    public static final ExportPart ALL = new ExportPart(1, 1);

    private static final Pattern FORM = Pattern.compile("([1-9]\\d{0,8})/([1-9]\\d{0,8})");

    /** Reads {@code K/N}. */
    public static ExportPart parse(String text) {
        Matcher numbers = FORM.matcher(text);
        checkArgument(
                numbers.matches() && Integer.parseInt(numbers.group(1)) <= Integer.parseInt(numbers.group(2)),
                "--part takes K/N with K from 1 to N, such as 2/8, and not '%s'",
                text);
        return new ExportPart(Integer.parseInt(numbers.group(1)), Integer.parseInt(numbers.group(2)));
    }

    public IdRange idsAmong(long states) {
        return new IdRange(0, states).share(number - 1, of);
    }
}
