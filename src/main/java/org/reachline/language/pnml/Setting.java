package org.reachline.language.pnml;

import com.google.common.base.CharMatcher;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A named value that an editor keeps outside PNML's labels: in an attribute, or anywhere in {@code <toolspecific>}.
 *
 * @param key the name in lower-case letters only, so that {@code max-tokens} and {@code maxTokens} are one
 * @param value in lower case; an element that is merely present has the value {@code true}
 * @param path the keys of the elements around it, from the node down, each followed by a slash
 * @param tool the tool whose data it is, or empty outside tool data
 */
record Setting(String key, String value, String path, String tool) {
    private static final CharMatcher LETTERS = CharMatcher.inRange('a', 'z');
    private static final Set<String> VALUE_HOLDERS = Set.of("text", "value");
    private static final Set<String> PAIRS = Set.of("property", "attribute", "param", "parameter", "entry", "data");

    /** Returns the settings of a node and of its labels, but for the named attributes of the node itself. */
    static List<Setting> of(Element node, Set<String> exceptAttributes) {
        List<Setting> settings = new ArrayList<>();
        collect(node, exceptAttributes, "", "", settings);
        return settings;
    }

    /** Returns the settings in an element of a tool's data, itself included. */
    static List<Setting> ofToolData(Element data, List<String> around, String tool) {
        List<Setting> settings = new ArrayList<>();
        String path = around.stream().map(name -> key(name) + "/").collect(Collectors.joining());
        collect(data, Set.of(), path, tool, settings);
        return settings;
    }

    static String toolOf(Element toolData) {
        String name = toolData.attributes().getOrDefault("tool", "");
        return name.isEmpty() ? "a tool" : name;
    }

    static boolean holdsValue(Element child) {
        return VALUE_HOLDERS.contains(child.name());
    }

    static String key(String name) {
        return LETTERS.retainFrom(name.substring(name.indexOf(':') + 1).toLowerCase(Locale.ROOT));
    }

    /** Returns the name that an element gives: its own, or that in {@code <property key="name">}. */
    static String key(Element element) {
        String own = key(element.name());
        return PAIRS.contains(own)
                ? key(element.attributes()
                        .getOrDefault("key", element.attributes().getOrDefault("name", own)))
                : own;
    }

    private static void collect(
            Element element, Set<String> except, String path, String outerTool, List<Setting> settings) {
        boolean startsToolData = element.name().equals(Labels.TOOL_DATA);
        String tool = startsToolData ? toolOf(element) : outerTool;
        String key = key(element);
        if (startsToolData) {
            settings.add(new Setting("text", normal(element.text()), path, tool));
        } else if (!tool.isEmpty()) {
            String value = valueOf(element);
            settings.add(new Setting(key, value.isEmpty() && isFlag(element) ? "true" : value, path, tool));
        }
        String inner = startsToolData ? path : path + key + "/";
        element.attributes().forEach((name, value) -> {
            boolean isProse = Labels.isCosmetic(element.name()) && VALUE_HOLDERS.contains(name);
            if (!except.contains(name) && !isProse) {
                settings.add(new Setting(key(name), normal(value), inner, tool));
            }
        });
        element.children().forEach(child -> collect(child, Set.of(), inner, tool, settings));
    }

    private static boolean isFlag(Element element) {
        return !PAIRS.contains(key(element.name()))
                && element.children().stream().noneMatch(Setting::holdsValue);
    }

    private static String valueOf(Element element) {
        return Stream.concat(
                        Stream.of(element.text(), element.attributes().getOrDefault("value", "")),
                        element.children().stream().filter(Setting::holdsValue).map(Setting::valueOf))
                .map(Setting::normal)
                .collect(Collectors.joining());
    }

    private static String normal(String value) {
        return value.strip().toLowerCase(Locale.ROOT);
    }
}
