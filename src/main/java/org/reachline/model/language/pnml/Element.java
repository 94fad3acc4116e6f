package org.reachline.model.language.pnml;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Iterables;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.reachline.model.Location;
import org.reachline.model.language.diagnostic.Limit;
import org.reachline.model.language.diagnostic.ModelException;

/** An XML element with all that it holds. Names carry no namespace prefix. */
record Element(String name, Map<String, String> attributes, String text, List<Element> children, Location location) {
    /** The children and attributes that hold a label's value. */
    static final Set<String> VALUE_HOLDERS = Set.of("text", "value");

    /** White space, with the no-break and zero-width spaces that pasted text brings along. */
    static final CharMatcher SPACE = CharMatcher.whitespace().or(CharMatcher.anyOf("\u200B\uFEFF"));

    boolean hasText() {
        return !SPACE.matchesAllOf(text);
    }

    /** Whether it has an attribute or a child of one of these names. */
    boolean hasAny(Set<String> names) {
        return !Collections.disjoint(names, attributes.keySet())
                || Iterables.any(children, child -> names.contains(child.name));
    }

    String required(String attribute) {
        String value = attributes.getOrDefault(attribute, "");
        if (value.isEmpty()) {
            throw error("<" + name + "> has no '" + attribute + "'");
        }
        Limit.NAME_LENGTH.check(value.length(), location);
        return value;
    }

    /**
     * Returns the value of a label, which editors write as an attribute or as a child. A blank one counts as absent.
     */
    Optional<String> label(String label) {
        if (children.isEmpty() && !attributes.containsKey(label)) {
            return Optional.empty();
        }
        requireOnce(label);
        List<String> values = Stream.concat(
                        Stream.ofNullable(attributes.get(label)),
                        children(label).stream().flatMap(Element::values))
                .map(SPACE::trimFrom)
                .filter(value -> !value.isEmpty())
                .distinct()
                .toList();
        if (values.size() > 1) {
            throw error(this + " has more than one value for '" + label + "'");
        }
        if (values.isEmpty()) {
            children(label).forEach(Element::refuseLooseValue);
        }
        values.forEach(value -> Limit.NAME_LENGTH.check(value.length(), location));
        return values.stream().findFirst();
    }

    List<Element> children(String childName) {
        return children.stream().filter(child -> child.name.equals(childName)).toList();
    }

    ModelException repeated(String label) {
        return error(this + " has the repeated label <" + label
                + ">, which editors read in different ways; give it once, with the total");
    }

    /** Some editors write a marking once for each token, so even equal values are no mere repetition. */
    private void requireOnce(String label) {
        if (children(label).size() > 1) {
            throw repeated(label);
        }
    }

    private void refuseLooseValue() {
        for (String value : LooseValues.of(this, List.of())) {
            if (LooseValues.isNumber(value) || Extension.namesAKindOfArc(Setting.key(value))) {
                throw error("<%s> has no value, but '%s' in an attribute; write its value as <text>"
                        .formatted(name, value));
            }
        }
    }

    private Stream<String> values() {
        requireOnce("text");
        requireOnce("value");
        List<Element> content = children.stream()
                .filter(child -> !child.name.equals("toolspecific"))
                .toList();
        content.forEach(child -> Labels.require(child, VALUE_HOLDERS, "<" + name + ">"));
        return Stream.concat(
                Stream.of(text, attributes.getOrDefault("value", ""), attributes.getOrDefault("text", "")),
                content.stream().flatMap(Element::values));
    }

    /** Returns the characters of the names, attribute values and texts of this element and of all below it, and one more for each. */
    long size() {
        long size = name.length() + text.strip().length() + 2L;
        for (Map.Entry<String, String> attribute : attributes.entrySet()) {
            size += attribute.getKey().length() + attribute.getValue().length() + 2L;
        }
        for (Element child : children) {
            size += child.size();
        }
        return size;
    }

    ModelException error(String cause) {
        return new ModelException(location, cause);
    }

    @Override
    public String toString() {
        return attributes.containsKey("id") ? name + " '" + attributes.get("id") + "'" : name;
    }
}
