package org.reachline.generate.text;

import static java.util.Objects.requireNonNull;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Model text with holes, kept as a resource. {@code ${name}} stands for a value. A line that starts with {@code +tag}
 * is kept only if the tag is set, and one that starts with {@code -tag} only if it is not. Thread-safe.
 */
record Template(String text) {
    private static final Map<String, Template> LOADED = new ConcurrentHashMap<>();
    private static final Pattern CONDITION = Pattern.compile("\\G([+-])([a-z]+)");
    private static final Pattern HOLE = Pattern.compile("\\$\\{([a-z]+)}");

    static Template named(String name) {
        return LOADED.computeIfAbsent(name, Template::load);
    }

    String fill(Map<String, String> values, Set<String> tags) {
        StringBuilder kept = new StringBuilder();
        text.lines().forEach(line -> {
            Matcher condition = CONDITION.matcher(line);
            boolean wanted = true;
            int start = 0;
            while (condition.find()) {
                wanted &= condition.group(1).equals("+") == tags.contains(condition.group(2));
                start = condition.end();
            }
            if (wanted) {
                kept.append(line, start, line.length()).append('\n');
            }
        });
        return HOLE.matcher(kept)
                .replaceAll(hole -> Matcher.quoteReplacement(requireNonNull(values.get(hole.group(1)), hole.group())));
    }

    private static Template load(String name) {
        try {
            return new Template(Resources.toString(
                    Resources.getResource(Template.class, name + ".template"), StandardCharsets.UTF_8));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
