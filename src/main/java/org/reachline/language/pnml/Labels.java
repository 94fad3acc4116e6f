package org.reachline.language.pnml;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.reachline.language.diagnostic.ModelException;

/** Which labels mean nothing for behaviour, and why the others that are not read are refused. */
final class Labels {
    static final String TOOL_DATA = "toolspecific";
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
        Set<String> names = new HashSet<>(List.of(understood));
        names.add(TOOL_DATA);
        node.children().forEach(label -> require(label, names, node.toString()));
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
