package org.reachline.model.language.iec.network;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.reachline.model.language.diagnostic.Spelling;
import org.reachline.model.language.iec.files.XmlNode;
import org.reachline.model.language.iec.st.StLexer;

/**
 * Turns a system into one subapplication: its applications, and what their resource adds to them. A resource has a block START of
 * the type E_RESTART, and may have further blocks and connections.
 */
final class SystemFile {
    private static final List<String> CONNECTIONS =
            List.of("EventConnections", "DataConnections", "AdapterConnections");

    private final XmlNode system;

    /** The resources by the keys of their paths. */
    private final Map<String, XmlNode> resources = new LinkedHashMap<>();

    SystemFile(XmlNode system) {
        this.system = system;
        for (XmlNode device : system.all("Device")) {
            device.all("Resource").forEach(resource -> resources.put(device.key() + "." + resource.key(), resource));
        }
    }

    /** Takes the path of an application or of a subapplication in one, or else means all applications. */
    XmlNode select(Optional<String> path) {
        List<XmlNode> applications = system.all("Application");
        if (path.isEmpty()) {
            return withResource(applications.stream()
                    .filter(application -> !blocksOf(application).isEmpty())
                    .toList());
        }
        List<String> names = Splitter.on('.').splitToList(path.get());
        XmlNode chosen = named(applications, names.getFirst());
        if (names.size() == 1) {
            return withResource(List.of(chosen));
        }
        for (String name : names.subList(1, names.size())) {
            chosen = named(
                    blocksOf(chosen).stream()
                            .filter(part -> part.get("Type").isEmpty())
                            .toList(),
                    name);
        }
        return chosen;
    }

    private XmlNode named(List<XmlNode> candidates, String name) {
        return candidates.stream()
                .filter(candidate -> candidate.name().equalsIgnoreCase(name))
                .findFirst()
                .orElseThrow(() -> system.error("there is no application or untyped subapplication '" + name + "'"
                        + Spelling.suggestion(
                                name, candidates.stream().map(XmlNode::name).toList())));
    }

    private static Stream<XmlNode> partsOf(XmlNode owner) {
        return owner.all("SubAppNetwork", "FBNetwork").stream().flatMap(network -> network.children().stream());
    }

    private static List<XmlNode> blocksOf(XmlNode owner) {
        return partsOf(owner)
                .filter(part -> part.tag().equals("FB") || part.tag().equals("SubApp"))
                .toList();
    }

    private XmlNode withResource(List<XmlNode> applications) {
        boolean single = applications.size() == 1;
        List<XmlNode> parts = new ArrayList<>(
                single
                        ? partsOf(applications.getFirst()).toList()
                        : applications.stream()
                                .map(application -> renamed(application, "SubApp", Map.of()))
                                .toList());
        // The path that each mapped block has here, by the names that a resource may have for it.
        Map<String, String> mapped = new HashMap<>();
        Map<String, XmlNode> used = new LinkedHashMap<>();
        List<String> foreign = new ArrayList<>();
        for (XmlNode mapping : system.all("Mapping")) {
            String from = StLexer.upper(mapping.get("From"));
            String to = StLexer.upper(mapping.get("To"));
            String inApplication = from.substring(from.indexOf('.') + 1);
            for (String resource : resources.keySet()) {
                if ((to + ".").startsWith(resource + ".")) {
                    String there = to.equals(resource) ? inApplication : to.substring(resource.length() + 1);
                    if (applications.stream().anyMatch(application -> from.startsWith(application.key() + "."))) {
                        used.putIfAbsent(resource, mapping);
                        Stream.of(from, there).forEach(name -> mapped.put(name, single ? inApplication : from));
                    } else {
                        foreign.addAll(List.of(from, there));
                    }
                }
            }
        }
        if (applications.isEmpty()) {
            resources.forEach((key, resource) -> blocksOf(resource).forEach(block -> used.putIfAbsent(key, block)));
        }
        if (used.size() > 1) {
            throw List.copyOf(used.values())
                    .get(1)
                    .unsupported("several resources (%s), each with its own queue; choose a part with --application"
                            .formatted(String.join(", ", used.keySet())));
        }
        used.keySet()
                .forEach(key -> parts.addAll(additions(requireNonNull(resources.get(key)), mapped, foreign, parts)));
        XmlNode top = single ? applications.getFirst() : system;
        if (parts.isEmpty()) {
            throw system.error("the system has no function block");
        }
        XmlNode network = new XmlNode("SubAppNetwork", Map.of(), "", parts, top.location());
        return new XmlNode("Application", top.attributes(), "", List.of(network), top.location());
    }

    /** Returns a resource's own blocks, and the connections that they take part in. All others repeat those of an application. */
    private static List<XmlNode> additions(
            XmlNode resource, Map<String, String> mapped, List<String> foreign, List<XmlNode> present) {
        List<XmlNode> own = new ArrayList<>(blocksOf(resource).stream()
                .filter(block -> !mapped.containsKey(block.key()) && !foreign.contains(block.key()))
                .toList());
        if (own.stream().noneMatch(block -> block.key().equals("START"))) {
            own.add(new XmlNode(
                    "FB", Map.of("name", "START", "type", BuiltInTypes.RESTART), "", List.of(), resource.location()));
        }
        Set<String> taken =
                present.stream().map(part -> StLexer.upper(part.get("Name"))).collect(Collectors.toSet());
        Map<String, String> paths = new HashMap<>(mapped);
        List<XmlNode> added = new ArrayList<>();
        for (XmlNode block : own) {
            String name = taken.contains(block.key()) ? resource.name() + "_" + block.name() : block.name();
            paths.put(block.key(), name);
            added.add(renamed(block, block.tag(), Map.of("name", name)));
        }
        for (XmlNode group : partsOf(resource)
                .filter(part -> CONNECTIONS.contains(part.tag()))
                .toList()) {
            List<XmlNode> connections = new ArrayList<>();
            for (XmlNode connection : group.all("Connection")) {
                List<String> blocks = Stream.of("Source", "Destination")
                        .map(end -> blockOf(connection.get(end)))
                        .toList();
                if (!mapped.keySet().containsAll(blocks) && blocks.stream().noneMatch(foreign::contains)) {
                    connections.add(renamed(
                            connection,
                            connection.tag(),
                            Map.of(
                                    "source", moved(connection.get("Source"), paths),
                                    "destination", moved(connection.get("Destination"), paths))));
                }
            }
            added.add(new XmlNode(group.tag(), Map.of(), "", connections, group.location()));
        }
        return added;
    }

    private static String blockOf(String pin) {
        return StLexer.upper(pin.substring(0, Math.max(0, pin.lastIndexOf('.'))));
    }

    private static String moved(String pin, Map<String, String> paths) {
        String block = paths.get(blockOf(pin));
        return block == null ? pin : block + pin.substring(pin.lastIndexOf('.'));
    }

    private static XmlNode renamed(XmlNode element, String tag, Map<String, String> changes) {
        Map<String, String> attributes = new HashMap<>(element.attributes());
        attributes.putAll(changes);
        return new XmlNode(tag, attributes, element.text(), element.children(), element.location());
    }
}
