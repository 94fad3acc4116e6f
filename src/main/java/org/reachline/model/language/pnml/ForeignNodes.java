package org.reachline.model.language.pnml;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.reachline.model.language.diagnostic.ModelException;

/**
 * Judges the places, transitions and arcs that a tool declares inside its own data. A known word there belongs to the
 * net only if that node names one of the net's, which shows once the whole net is read. Not thread-safe.
 */
final class ForeignNodes {
    private static final Set<String> KINDS = Set.of("net", "page", "place", "transition", "arc");
    private static final Set<String> REFERENCES = Set.of("ref", "idref");

    /** Past this, such data is still {@link UnreadToolData}. */
    private static final int MOST_REFUSALS = 10_000;

    /** By each name that would make it the net's. */
    private final Map<String, ModelException> refusals = new LinkedHashMap<>();

    /** Judges one element of the tool data that stands outside all nodes. */
    void judge(Element owner, Element data, List<Element> around, String tool) {
        List<Setting> settings = Setting.ofToolData(data, around, tool);
        List<Element> path = Stream.concat(around.stream(), Stream.of(data)).toList();
        if (path.stream().anyMatch(ForeignNodes::isDeclared)) {
            judgeLater(
                    owner,
                    settings,
                    path.stream().filter(element -> !element.name().equals(Labels.TOOL_DATA)));
        } else {
            Extension.refuseInToolData(owner, settings);
        }
    }

    /** Returns a node of the net without the nodes of other ids in its tool data. */
    Element takeFrom(Element node) {
        return takeFrom(node, node, "");
    }

    private Element takeFrom(Element node, Element part, String outerTool) {
        if (part.children().isEmpty()) {
            return part;
        }
        String tool = part.name().equals(Labels.TOOL_DATA) ? Setting.toolOf(part) : outerTool;
        List<Element> kept = new ArrayList<>();
        for (Element child : part.children()) {
            String id = child.attributes().get("id");
            if (!tool.isEmpty()
                    && isDeclared(child)
                    && id != null
                    && !id.equals(node.attributes().get("id"))) {
                judgeLater(node, Setting.ofToolData(child, List.of(), tool), Stream.of(child));
            } else {
                kept.add(takeFrom(node, child, tool));
            }
        }
        return new Element(part.name(), part.attributes(), part.text(), kept, part.location());
    }

    /** Throws the refusal of a known word that has turned out to belong to a node or arc of the net. */
    void refuseThoseOf(Predicate<String> isIdInNet) {
        refusals.forEach((name, refusal) -> {
            if (isIdInNet.test(name)) {
                throw refusal;
            }
        });
    }

    private void judgeLater(Element owner, List<Setting> settings, Stream<Element> naming) {
        try {
            if (refusals.size() < MOST_REFUSALS) {
                Extension.refuseInToolData(
                        owner,
                        settings.stream().filter(ForeignNodes::isNoOwnMarking).toList());
            }
        } catch (ModelException refusal) {
            naming.flatMap(element -> element.attributes().values().stream())
                    .forEach(name -> refusals.putIfAbsent(name, refusal));
        }
    }

    /** A place that a tool declares has a marking of its own, even if it is a copy of one of the net's. */
    private static boolean isNoOwnMarking(Setting setting) {
        return !setting.key().equals("initialmarking");
    }

    private static boolean isDeclared(Element element) {
        return KINDS.contains(element.name()) && !element.hasAny(REFERENCES);
    }
}
