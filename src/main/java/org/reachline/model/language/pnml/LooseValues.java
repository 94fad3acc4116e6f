package org.reachline.model.language.pnml;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** What may be the value of an element that has none in the usual places, as in {@code <weight val="2"/>}. */
final class LooseValues {
    /** They tell which thing it is, or where it is drawn. */
    private static final Set<String> NO_VALUES = Set.of(
            "id", "key", "ref", "idref", "x", "y", "width", "height", "version", "tool", "graphics", "toolspecific");

    private LooseValues() {}

    /** Returns the values of its attributes and children, but for those with these further names. */
    static List<String> of(Element element, List<String> except) {
        return Stream.concat(
                        element.attributes().entrySet().stream(),
                        element.children().stream().map(child -> Map.entry(child.name(), Setting.valueOf(child))))
                .filter(part -> !NO_VALUES.contains(part.getKey()) && !except.contains(part.getKey()))
                .map(part -> Setting.normal(part.getValue()))
                .filter(value -> !value.isEmpty())
                .toList();
    }

    static boolean isNumber(String value) {
        return value.matches("\\+?\\d+(\\.\\d*)?");
    }
}
