package org.reachline.model.language.iec.network;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.Multimap;
import com.google.common.graph.GraphBuilder;
import com.google.common.graph.MutableGraph;
import com.google.common.graph.Traverser;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.language.iec.files.XmlNode;
import org.reachline.model.language.iec.st.StLexer;

/**
 * Joins some applications and their resource into one network. A resource has a block START of the type E_RESTART, and may have
 * further blocks and connections. Before 4diac 3 it also had a copy of each mapped block and of its connections, and those are
 * what is deployed. Names and paths are in upper case. Use once.
 */
final class ResourceNetwork {
    static final String START = "START";

    private static final String EVENTS = "EventConnections";
    private static final String DATA = "DataConnections";
    private static final String ADAPTERS = "AdapterConnections";

    /**
     * @param from the application's name and the block's
     * @param there the block's name in the resource
     * @param block null if its application is not checked
     */
    record Mapping(String from, String there, @Nullable XmlNode block) {}

    /** A connection, by the paths that its pins have in the joined network. */
    private record Wire(String kind, String source, String destination) {}

    private final XmlNode resource;
    private final List<Mapping> mappings;
    private final List<XmlNode> applications;

    /** The path in the joined network of each block, by the names that the resource may have for it. */
    private final Map<String, String> paths = new HashMap<>();

    /** The names of the blocks that belong to applications that are not checked. */
    private final Set<String> foreign = new HashSet<>();

    /** The resource's copies of mapped blocks, by their paths. */
    private final Map<String, XmlNode> copies = new HashMap<>();

    private final Set<String> mapped = new HashSet<>();
    private final List<String> order = new ArrayList<>();

    ResourceNetwork(XmlNode resource, List<Mapping> mappings, List<XmlNode> applications) {
        this.resource = resource;
        this.mappings = mappings;
        this.applications = applications;
    }

    static Stream<XmlNode> partsOf(XmlNode owner) {
        return owner.all("SubAppNetwork", "FBNetwork").stream().flatMap(network -> network.children().stream());
    }

    static List<XmlNode> blocksOf(XmlNode owner) {
        return partsOf(owner).filter(ResourceNetwork::isBlock).toList();
    }

    private static boolean isBlock(XmlNode part) {
        return part.tag().equals("FB") || part.tag().equals("SubApp");
    }

    /** Returns an application of some parts, which may be applications, with the name and the line of another element. */
    static XmlNode application(XmlNode named, List<XmlNode> parts) {
        XmlNode network = new XmlNode("SubAppNetwork", Map.of(), "", parts, named.location());
        return new XmlNode("Application", named.attributes(), "", List.of(network), named.location());
    }

    Deployment deployment(XmlNode top) {
        List<XmlNode> parts = new ArrayList<>();
        List<XmlNode> own = sortBlocks();
        Set<String> unmapped = new HashSet<>();
        for (XmlNode application : applications) {
            String prefix = pathOf(application.key() + ".");
            List<XmlNode> merged = partsOf(application)
                    .map(part -> isBlock(part) ? withValuesOfCopy(part, copies.get(prefix + part.key())) : part)
                    .toList();
            parts.addAll(applications.size() == 1 ? merged : List.of(application(application, merged)));
            blocksOf(application).stream()
                    .map(block -> prefix + block.key())
                    .filter(path -> !mapped.contains(path))
                    .forEach(unmapped::add);
        }
        parts.addAll(0, own);
        parts.addAll(furtherConnections());
        return new Deployment(application(top, parts), order, unmapped);
    }

    private String pathOf(String inSystem) {
        return applications.size() == 1 ? inSystem.substring(inSystem.indexOf('.') + 1) : inSystem;
    }

    /** Gives each block its path and its place in the order, and returns the resource's own. */
    private List<XmlNode> sortBlocks() {
        for (Mapping mapping : mappings) {
            if (mapping.block() == null) {
                foreign.addAll(List.of(mapping.from(), mapping.there()));
            } else {
                mapped.add(pathOf(mapping.from()));
                Stream.of(mapping.from(), mapping.there()).forEach(name -> paths.put(name, pathOf(mapping.from())));
            }
        }
        List<XmlNode> blocks = new ArrayList<>(blocksOf(resource));
        if (blocks.stream().noneMatch(block -> block.key().equals(START))) {
            Map<String, String> start = Map.of("name", START, "type", "iec61499::events::" + BuiltInTypes.RESTART);
            blocks.addFirst(new XmlNode("FB", start, "", List.of(), resource.location()));
        }
        Set<String> taken = (applications.size() == 1 ? blocksOf(applications.getFirst()) : applications)
                .stream().map(XmlNode::key).collect(Collectors.toSet());
        Map<String, String> ownPaths = new HashMap<>();
        List<XmlNode> own = new ArrayList<>();
        for (XmlNode block : blocks) {
            String path = paths.get(block.key());
            if (path != null) {
                copies.put(path, block);
                order.add(path);
            } else if (!foreign.contains(block.key())) {
                String name = taken.contains(block.key()) ? resource.name() + "_" + block.name() : block.name();
                ownPaths.put(block.key(), StLexer.upper(name));
                order.add(StLexer.upper(name));
                own.add(changed(block, Map.of("name", name), block.children()));
            }
        }
        paths.putAll(ownPaths);
        for (Mapping mapping : mappings) {
            String path = pathOf(mapping.from());
            if (mapping.block() != null && !copies.containsKey(path)) {
                order.add(path);
            }
        }
        return own;
    }

    /** The copy may add values. Where it lacks or contradicts one, the application does not show what is deployed. */
    private static XmlNode withValuesOfCopy(XmlNode block, @Nullable XmlNode copy) {
        if (copy == null) {
            return block;
        } else if (!block.get("Type").equalsIgnoreCase(copy.get("Type"))) {
            throw copy.error("the resource's copy of %s has another type than at %s; map the block again"
                    .formatted(block.name(), block.location()));
        }
        Map<String, String> values = new HashMap<>();
        copy.all("Parameter").forEach(parameter -> values.put(parameter.key(), parameter.get("Value")));
        for (XmlNode parameter : block.all("Parameter")) {
            if (!parameter.get("Value").isEmpty() && !parameter.get("Value").equals(values.get(parameter.key()))) {
                throw parameter.error("the resource's copy of %s, at %s, lacks this value of %s; map the block again"
                        .formatted(block.name(), copy.location(), parameter.name()));
            }
        }
        return changed(
                block,
                Map.of(),
                Stream.concat(block.children().stream(), copy.all("Parameter").stream())
                        .toList());
    }

    /** Returns the resource's connections that no application has, each in a group of its kind. */
    private List<XmlNode> furtherConnections() {
        Map<Wire, XmlNode> ofApplications = new LinkedHashMap<>();
        for (XmlNode application : applications) {
            String prefix = pathOf(application.key() + ".");
            wiresOf(application)
                    .forEach((wire, line) -> ofApplications.put(
                            new Wire(wire.kind(), prefix + wire.source(), prefix + wire.destination()), line));
        }
        Map<Wire, XmlNode> ofResource = new LinkedHashMap<>();
        Map<Wire, XmlNode> assumed = new LinkedHashMap<>();
        Multimap<Wire, XmlNode> written = wiresOf(resource);
        Set<String> feeding = blocksThatFeedApplications(written.keySet());
        written.forEach((wire, line) -> {
            boolean comesIn = foreign.contains(blockOf(wire.source())) && feeding.contains(blockOf(wire.destination()));
            boolean leadsOut = foreign.contains(blockOf(wire.destination()));
            if (comesIn && wire.kind().equals(EVENTS) && wire.destination().endsWith(".INIT")) {
                assumed.putIfAbsent(new Wire(EVENTS, moved(START + ".COLD"), moved(wire.destination())), line);
            } else if (comesIn
                    || (leadsOut && wire.kind().equals(ADAPTERS) && feeding.contains(blockOf(wire.source())))) {
                throw line.unsupported(
                        "the connection from %s to %s, since one is of another application; check all together"
                                .formatted(line.get("Source"), line.get("Destination")));
            } else if (!leadsOut && !foreign.contains(blockOf(wire.source()))) {
                Wire joined = new Wire(wire.kind(), moved(wire.source()), moved(wire.destination()));
                if (ofResource.put(joined, line) != null) {
                    throw line.error("%s is connected to %s more than once, which FORTE refuses"
                            .formatted(line.get("Source"), line.get("Destination")));
                }
            }
        });
        assumed.forEach(ofResource::putIfAbsent);
        ofApplications.forEach((wire, line) -> {
            if (copies.containsKey(blockOf(wire.source()))
                    && mapped.contains(blockOf(wire.destination()))
                    && !ofResource.containsKey(wire)) {
                throw line.error(
                        "the resource has a copy of this connection's source, but not the connection; map the block again");
            }
        });
        // To repeat a data connection does no harm, and it may be negated here alone.
        return ofResource.entrySet().stream()
                .filter(wire -> wire.getKey().kind().equals(DATA) || !ofApplications.containsKey(wire.getKey()))
                .map(wire -> group(wire.getKey(), wire.getValue()))
                .toList();
    }

    /** Returns the names of the checked applications' blocks, and of the resource's own from which connections lead to those. */
    private Set<String> blocksThatFeedApplications(Set<Wire> wires) {
        MutableGraph<String> graph =
                GraphBuilder.directed().allowsSelfLoops(true).build();
        paths.keySet().forEach(graph::addNode);
        wires.stream()
                .filter(wire -> !foreign.contains(blockOf(wire.source())))
                .forEach(wire -> graph.putEdge(blockOf(wire.destination()), blockOf(wire.source())));
        Set<String> feeding = new HashSet<>();
        Traverser.forGraph(graph)
                .breadthFirst(paths.keySet().stream()
                        .filter(name -> mapped.contains(paths.get(name)))
                        .toList())
                .forEach(feeding::add);
        return feeding;
    }

    private static Multimap<Wire, XmlNode> wiresOf(XmlNode owner) {
        Multimap<Wire, XmlNode> wires = LinkedListMultimap.create();
        partsOf(owner)
                .filter(part -> Set.of(EVENTS, DATA, ADAPTERS).contains(part.tag()))
                .forEach(group -> group.all("Connection")
                        .forEach(line -> wires.put(
                                new Wire(
                                        group.tag(),
                                        StLexer.upper(line.get("Source")),
                                        StLexer.upper(line.get("Destination"))),
                                line)));
        return wires;
    }

    private static XmlNode group(Wire wire, XmlNode line) {
        XmlNode connection =
                changed(line, Map.of("source", wire.source(), "destination", wire.destination()), line.children());
        return new XmlNode(wire.kind(), Map.of(), "", List.of(connection), line.location());
    }

    private static String blockOf(String pin) {
        return pin.substring(0, Math.max(0, pin.lastIndexOf('.')));
    }

    private String moved(String pin) {
        String block = paths.get(blockOf(pin));
        return block == null ? pin : block + pin.substring(pin.lastIndexOf('.'));
    }

    private static XmlNode changed(XmlNode element, Map<String, String> changes, List<XmlNode> children) {
        Map<String, String> attributes = new HashMap<>(element.attributes());
        attributes.putAll(changes);
        return new XmlNode(element.tag(), attributes, element.text(), children, element.location());
    }
}
