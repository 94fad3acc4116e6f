package org.reachline.model.language.pnml;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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
    private static final Set<String> PAIRS = Set.of(
            "property",
            "prop",
            "attribute",
            "attr",
            "param",
            "parameter",
            "entry",
            "data",
            "option",
            "setting",
            "field",
            "item",
            "pair",
            "meta",
            "tag");
    private static final List<String> NAME_HOLDERS = List.of("key", "name");
    private static final List<String> NO_VALUES_OF_PAIRS = List.of("name", "type", "class", "unit");
    private static final Set<String> ARC_ENDS = Set.of("from", "to", "source", "target", "place");
    private static final Set<String> REFERENCES = Set.of("ref", "idref", "transition", "arc");
    private static final Pattern NODE = Pattern.compile("(place|transition)s?/");
    private static final Pattern ARC =
            Pattern.compile("(arc|edge|input|output|pre|post|preset|postset|consume|produce|place|transition)s?/");

    /** Returns the settings of a node and of its labels, but for the named attributes of the node itself. */
    static List<Setting> of(Element node, Set<String> exceptAttributes) {
        List<Setting> settings = new ArrayList<>();
        collect(node, exceptAttributes, "", "", settings);
        return settings;
    }

    /** Returns the settings in an element of a tool's data, itself included. */
    static List<Setting> ofToolData(Element data, List<Element> around, String tool) {
        List<Setting> settings = new ArrayList<>();
        String path = around.stream().map(Setting::step).collect(Collectors.joining());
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

    static boolean holdsNameOrValue(Element child) {
        return NAME_HOLDERS.contains(child.name()) || holdsValue(child);
    }

    static String key(String name) {
        return LETTERS.retainFrom(name.substring(name.indexOf(':') + 1).toLowerCase(Locale.ROOT));
    }

    /** Whether it stands in data about an arc, or about a place's or transition's tie to another node. */
    boolean isAboutArc() {
        Matcher node = NODE.matcher(path);
        String beyondNode = node.find() ? path.replaceAll("[a-z]*" + node.group(1) + "s?/", "") : path;
        return ARC.matcher(beyondNode).find() || key.startsWith("arc") || key.startsWith("edge");
    }

    /** Whether it is about a place or a transition alone. */
    boolean isAboutNode() {
        return NODE.matcher(path).find() && !isAboutArc();
    }

    /** Returns the name that an element gives: its own, or that in {@code <property key="name">}. */
    static String key(Element element) {
        String own = key(element.name());
        return PAIRS.contains(own) ? statedName(element).orElse(own) : own;
    }

    private static Optional<String> statedName(Element pair) {
        return NAME_HOLDERS.stream()
                .flatMap(holder -> Stream.concat(
                        Stream.ofNullable(pair.attributes().get(holder)),
                        pair.children(holder).stream().map(Setting::valueOf)))
                .map(Setting::key)
                .findFirst();
    }

    /** Returns what an element adds to a path. One that points at a node stands for an arc, whatever its name. */
    private static String step(Element element) {
        String own = element.name().equals(Labels.TOOL_DATA) ? "" : key(element) + "/";
        boolean isNode = NODE.matcher(own).find();
        return element.hasAny(ARC_ENDS) || (!isNode && element.hasAny(REFERENCES)) ? "arc/" + own : own;
    }

    private static void collect(
            Element element, Set<String> except, String path, String outerTool, List<Setting> settings) {
        boolean startsToolData = element.name().equals(Labels.TOOL_DATA);
        String tool = startsToolData ? toolOf(element) : outerTool;
        String inner = path + step(element);
        if (startsToolData) {
            settings.add(new Setting("text", normal(element.text()), path, tool));
        } else if (!tool.isEmpty()) {
            valuesOf(element).forEach(value -> settings.add(new Setting(key(element), value, path, tool)));
        }
        if (!tool.isEmpty()) {
            // Away from arcs, a name may be that of a thing in the plant, as in <signal name="reset" value="1"/>.
            statedPairs(element, path, tool).stream()
                    .filter(pair -> pair.isAboutArc() || element.hasAny(Set.of("key")))
                    .forEach(settings::add);
        }
        element.attributes().forEach((name, value) -> {
            boolean isProse = Labels.isCosmetic(element.name()) && VALUE_HOLDERS.contains(name);
            if (!except.contains(name) && !isProse) {
                settings.add(new Setting(key(name), normal(value), inner, tool));
            }
        });
        element.children().forEach(child -> collect(child, Set.of(), inner, tool, settings));
    }

    /** Returns an element's value, or else all that may stand for it. A word that has none at all may be a flag. */
    private static List<String> valuesOf(Element element) {
        String value = valueOf(element);
        if (!value.isEmpty() || element.hasAny(VALUE_HOLDERS)) {
            return List.of(value.isEmpty() && isFlag(element) ? "true" : value);
        }
        String key = key(element);
        if (!isFlag(element)) {
            List<String> loose = LooseValues.of(element, NO_VALUES_OF_PAIRS);
            return loose.isEmpty() ? List.of(Extension.namesAKindOfArc(key) ? "true" : "") : loose;
        }
        Stream<String> loose = LooseValues.of(element, List.of()).stream()
                .filter(word -> LooseValues.isNumber(word) || (Extension.namesAKind(key) && !holdsValue(element)));
        return Stream.concat(Stream.of("true"), loose).toList();
    }

    /** Returns the pair that an element is, or each of the several that it lists one after the other. */
    private static List<Setting> statedPairs(Element element, String path, String tool) {
        List<Element> names = NAME_HOLDERS.stream()
                .map(element::children)
                .filter(several -> several.size() > 1)
                .findFirst()
                .orElse(List.of());
        if (names.isEmpty()) {
            return statedName(element).map(name -> new Setting(name, valueOf(element), path, tool)).stream()
                    .toList();
        }
        return Streams.zip(
                        names.stream(),
                        element.children().stream().filter(Setting::holdsValue),
                        (name, value) -> new Setting(key(valueOf(name)), valueOf(value), path, tool))
                .toList();
    }

    private static boolean isFlag(Element element) {
        return !PAIRS.contains(key(element.name()))
                && element.children().stream().noneMatch(Setting::holdsValue);
    }

    static String valueOf(Element element) {
        return Stream.concat(
                        Stream.of(element.text(), element.attributes().getOrDefault("value", "")),
                        element.children().stream().filter(Setting::holdsValue).map(Setting::valueOf))
                .map(Setting::normal)
                .collect(Collectors.joining());
    }

    static String normal(String value) {
        return Element.SPACE.trimFrom(value).toLowerCase(Locale.ROOT);
    }
}
