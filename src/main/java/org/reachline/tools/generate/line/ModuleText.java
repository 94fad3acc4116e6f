package org.reachline.tools.generate.line;

import com.google.errorprone.annotations.FormatMethod;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A module whose declarations depend on the line's dimensions. Not thread-safe. */
public final class ModuleText {
    private final String parameters;
    private final List<String> declarations = new ArrayList<>();

    public ModuleText(String... parameters) {
        this.parameters = parameters.length == 0 ? "" : "(" + String.join(", ", parameters) + ")";
    }

    /** Fills the format with each number below {@code count}, and joins the results. */
    public static String numbered(String format, int count, String separator) {
        return joined(format, IntStream.range(0, count).boxed().toList(), separator);
    }

    /** Fills the format with each value, and joins the results. */
    public static String joined(String format, List<?> values, String separator) {
        return values.stream().map(format::formatted).collect(Collectors.joining(separator));
    }

    /** Adds a declaration for each line of the filled format. */
    @FormatMethod
    public void declare(String format, Object... values) {
        String.format(Locale.ROOT, format, values).lines().forEach(declarations::add);
    }

    String text() {
        return parameters + block(declarations);
    }

    static String block(List<String> declarations) {
        return " {\n" + joined("  %s\n", declarations, "") + "}\n";
    }
}
