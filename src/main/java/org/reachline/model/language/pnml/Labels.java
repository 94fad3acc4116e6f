package org.reachline.model.language.pnml;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.reachline.model.language.diagnostic.ModelException;

/** Which labels mean nothing for behaviour, and why the others that are not read are refused. */
final class Labels {
    static final String TOOL_DATA = "toolspecific";

    /** Takes the place of a tool's name for a label that has strayed into a cosmetic one. */
    static final String COSMETIC_DATA = "a name, a note or graphics";

    static final String COLOURED =
            "coloured (symmetric or high-level) nets are not supported; unfold it to a place/transition net";
    static final String TIMED = "timed nets are not supported in PNML; write the net as a .tnces model";

    /** Layout, notes, queries and stochastic rates. */
    private static final Set<String> COSMETIC = Set.of(
            "name",
            "graphics",
            "label",
            "labels",
            "description",
            "documentation",
            "comment",
            "note",
            "annotation",
            "orientation",
            "rotation",
            "arcpath",
            "tagged",
            "rate",
            "infiniteServer",
            "finalMarking",
            "query");

    /** What may stand beside the nodes. PIPE's list of token colours matters only if a marking or arc uses several. */
    private static final Set<String> NET_DATA =
            Set.of("token", "tokenclass", "definition", "stategroup", "finalmarkings");

    /** What speaks of markings or times without changing the net. */
    private static final Set<String> ANALYSIS = Set.of("rate", "query", "finalMarking", "finalmarkings");

    /** The nodes and arcs of a net, and a net itself. */
    private static final Set<String> PARTS = Set.of(
            "net",
            "place",
            "transition",
            "arc",
            "referencePlace",
            "referenceTransition",
            "inputArc",
            "outputArc",
            "inhibitorArc",
            "transportArc");

    /** The labels whose values decide behaviour. */
    private static final Set<String> VALUES = Set.of(
            "initialMarking", "hlinitialMarking", "capacity", "inscription", "hlinscription", "arctype", "priority");

    /** They are labels of a node too, but other things have a type, a weight or a text. */
    private static final Set<String> COMMON_VALUES = Set.of("type", "weight", "timed", "text", "value");

    /** A font has a weight, and a line may be double. */
    private static final Set<String> STYLE = Set.of("font", "line", "fill", "stroke", "border");

    private static final Map<String, String> REASONS = Map.of(
            "declaration", COLOURED,
            "structure", COLOURED,
            "condition", COLOURED,
            "delay", TIMED,
            "interval", TIMED,
            "transportArc", TIMED,
            "net", "a net nested in a page (a WoPeD subprocess) is not supported; flatten the net first");

    private Labels() {}

    static boolean isCosmetic(String name) {
        return COSMETIC.contains(name);
    }

    static boolean isAnalysis(String name) {
        return ANALYSIS.contains(name);
    }

    static boolean isStyle(String name) {
        return STYLE.contains(name);
    }

    /** Whether an element inside a cosmetic label may be a label of the node, which only its value can tell. */
    static boolean mayHaveStrayed(String name) {
        return COMMON_VALUES.contains(name) && !Element.VALUE_HOLDERS.contains(name);
    }

    /** Wraps such an element, so that it is judged by its words, as a tool's data is. */
    static Element asToolData(Element strayed) {
        return new Element(TOOL_DATA, Map.of("tool", COSMETIC_DATA), "", List.of(strayed), strayed.location());
    }

    /** The text of a name or a note is prose, in which no word is a setting. */
    static boolean isIgnoredInToolData(String parent, String name) {
        return isAnalysis(name)
                || (isCosmetic(parent) && (STYLE.contains(name) || name.equals("text") || name.equals("value")));
    }

    static boolean isNetData(String name) {
        return NET_DATA.contains(name) || isCosmetic(name);
    }

    /** Refuses a node that has a label other than these and a tool's own data. */
    static void requireOnly(Element node, String... understood) {
        for (Element label : node.children()) {
            require(label, Sets.union(Set.of(understood), Set.of(TOOL_DATA)), node.toString());
        }
        if (node.hasText()) {
            throw node.error(node + " has text outside its labels, and ignoring it could change the result");
        }
    }

    /** Refuses a piece of a net that stands where nothing is read: outside the net, or in a name or a note. */
    static void refuseIfMisplaced(Element ignored) {
        boolean isPart = PARTS.contains(ignored.name())
                && (ignored.attributes().containsKey("id")
                        || ignored.attributes().containsKey("source"));
        if (isPart || VALUES.contains(ignored.name())) {
            throw ignored.error((isPart ? ignored : "<" + ignored.name() + ">")
                    + " stands outside the net, or inside a name, a note or graphics; move it, or remove it");
        }
    }

    /** Refuses a label that has an ignored child in place of a value, since the value is then likely in that child. */
    static void requireValueBeside(Element ignored, Element label) {
        if ((VALUES.contains(label.name()) || COMMON_VALUES.contains(label.name()))
                && !label.hasText()
                && label.attributes().keySet().stream().noneMatch(Element.VALUE_HOLDERS::contains)
                && label.children().stream().allMatch(child -> child.name().equals(TOOL_DATA))) {
            throw ignored.error(
                    "<%s> has <%s> but no value; write its value as <text>".formatted(label.name(), ignored.name()));
        }
    }

    static void require(Element label, Set<String> understood, String owner) {
        if (!understood.contains(label.name())) {
            throw refusal(label, owner);
        }
    }

    static ModelException refusal(Element label, String owner) {
        return label.error(owner + " has <" + label.name() + ">: "
                + REASONS.getOrDefault(
                        label.name(),
                        "it is no part of a place/transition net, and ignoring it could change the result"));
    }
}
