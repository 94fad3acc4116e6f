package org.reachline.model.language.pnml;

import java.util.Map;
import java.util.Set;

/**
 * The elements and attributes that are known to hide no meaning: each is read, or refused by its value, or has no
 * bearing on which transitions can fire. A list of dangerous words is never complete, so all others are unread.
 */
final class HarmlessData {
    /** A capacity is honoured in a place, and refused elsewhere. */
    private static final Set<String> OF_ANY_TOOL = words("tool version capacity");

    private static final Map<String, Set<String>> BY_TOOL = Map.of(
            "nupn", words("size places transitions arcs structure units root safe unit id subunits"),
            "org.pnml.tool", words("tokengraphics tokenposition x y"),
            "ProM", words("localNodeID activity"),
            "StochasticPetriNet",
                    words(
                            "property key distributionType distributionParameters trainingData invisible priority weight"),
            "Tina", words("size color"),
            "WoPeD", words("""
                            bounds graphics position dimension offset x y scale treeWidth treeWidthRight treeHeightOverview
                            overviewPanelVisible treePanelVisible verticalLayout resources role organizationUnit Name
                            simulations partnerLinks variables probability displayProbabilityOn displayProbabilityPosition
                            time timeUnit orientation operator trigger id type"""),
            "Yasper", words("roles tokenCaseSensitive text"));

    private static final Set<String> OF_ANY_ELEMENT = words("""
            id name x y width height positionX positionY nameOffsetX nameOffsetY markingOffsetX markingOffsetY angle
            displayName""");

    private static final Map<String, Set<String>> BY_ELEMENT = Map.of(
            "pnml", Set.of(),
            "net", words("type active"),
            "page", Set.of(),
            "place", words("initialMarking capacity invariant"),
            "transition", words("timed priority guard infiniteServer urgent player"),
            "arc", words("source target type arctype inscription weight"),
            "referencePlace", words("ref"),
            "referenceTransition", words("ref"));

    private static final Set<String> OF_LABELS = words("value text declaration");

    /** TAPAAL declares these for all its nets. They count only where a node uses them, and are judged there. */
    private static final Set<String> BESIDE_THE_NET =
            words("declaration feature constant k-bound shared-place shared-transition");

    private HarmlessData() {}

    static boolean isOfTool(String tool, String word) {
        return OF_ANY_TOOL.contains(word)
                || isOfXml(word)
                || BY_TOOL.getOrDefault(tool, Set.of()).contains(word);
    }

    static boolean isAttribute(String element, String attribute) {
        return OF_ANY_ELEMENT.contains(attribute)
                || BY_ELEMENT.getOrDefault(element, OF_LABELS).contains(attribute)
                || isOfXml(attribute);
    }

    static boolean isBesideTheNet(String element) {
        return BESIDE_THE_NET.contains(element);
    }

    private static boolean isOfXml(String attribute) {
        return attribute.equals("xmlns")
                || attribute.startsWith("xmlns:")
                || attribute.startsWith("xml:")
                || attribute.startsWith("xsi:");
    }

    private static Set<String> words(String text) {
        return Set.of(text.split("\\s+"));
    }
}
