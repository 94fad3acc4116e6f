package org.reachline.model.language.iec.files;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What the user says about a controller that its files do not.
 *
 * @param lines each is a {@link Kind}'s word, a space and a value, such as {@code range count.CV=0..10}
 */
public record BlockOptions(List<String> lines) {
    public static final BlockOptions NONE = new BlockOptions(List.of());

    /** The word of each is that of its option on the command line, and in an import. */
    public enum Kind {
        /** The application of a system, or a subapplication in it, that is checked alone. */
        APPLICATION,
        /** The values of an integer or a time. */
        RANGE,
        /** A type of service block that is taken for inputs and outputs. */
        IO,
        /** An event that comes once, at the start, in place of all that would come from outside. */
        TRIGGER,
        /** An event that may come from outside at any time. */
        ANYTIME;

        public String word() {
            return name().toLowerCase(Locale.ROOT);
        }

        public static Optional<Kind> startOf(String line) {
            return Stream.of(values())
                    .filter(kind -> line.startsWith(kind.word() + " "))
                    .findFirst();
        }
    }

    public BlockOptions {
        lines = List.copyOf(lines);
        lines.forEach(
                line -> checkArgument(Kind.startOf(line).isPresent(), "'%s' is no option of a function block", line));
    }

    /** Whether the value of an {@link Kind#IO} option names the type of a definition. Without a package it names that of any. */
    public static boolean namesType(String value, XmlNode definition, String type) {
        return value.equalsIgnoreCase(type)
                || value.equalsIgnoreCase(NameScope.of(definition).qualify(type));
    }

    public List<String> values(Kind kind) {
        return lines.stream()
                .filter(line -> Kind.startOf(line).orElseThrow() == kind)
                .map(line -> line.substring(kind.word().length()).strip())
                .toList();
    }
}
