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
import org.reachline.model.language.diagnostic.Spelling;
import org.reachline.model.language.iec.files.NameScope;
import org.reachline.model.language.iec.files.XmlNode;
import org.reachline.model.language.iec.st.StLexer;

/** Chooses the applications of a system that are checked, and finds the resource that they are mapped to. */
public final class SystemFile {
    /** FORTE's types of resources, with their inputs. All run a network alike, and the inputs only set addresses. */
    private static final Map<String, List<String>> RESOURCE_TYPES =
            Map.of("EMB_RES", List.of(), "CONFIG_EMB_RES", List.of("OPCUA_NAMESPACE"), "RMT_RES", List.of("MGR_ID"));

    private final XmlNode system;
    private final Map<String, XmlNode> applications = new LinkedHashMap<>();

    /** The resources by the keys of their paths. */
    private final Map<String, XmlNode> resources = new LinkedHashMap<>();

    public SystemFile(XmlNode system) {
        this.system = system;
        system.all("Application").forEach(application -> putOnce(applications, application.key(), application));
        for (XmlNode device : system.all("Device")) {
            device.all("Resource")
                    .forEach(resource -> putOnce(resources, device.key() + "." + resource.key(), resource));
            ResourceNetwork.blocksOf(device).forEach(block -> {
                throw block.unsupported("the block " + block.name() + ", which is in a device but in no resource");
            });
        }
    }

    private static void putOnce(Map<String, XmlNode> elements, String key, XmlNode element) {
        if (elements.put(key, element) != null) {
            throw element.error("the %s %s is declared twice".formatted(element.tag(), element.name()));
        }
    }

    public List<XmlNode> applicationsWithBlocks() {
        return applications.values().stream()
                .filter(application -> !ResourceNetwork.blocksOf(application).isEmpty())
                .toList();
    }

    /** Takes the path of an application or of a subapplication in one, or else means all applications. */
    Deployment select(Optional<String> path) {
        if (path.isEmpty()) {
            return deploy(applicationsWithBlocks(), true);
        }
        List<String> names = Splitter.on('.').splitToList(path.get());
        XmlNode chosen = named(List.copyOf(applications.values()), names.getFirst());
        if (names.size() == 1) {
            return deploy(List.of(chosen), false);
        }
        for (String name : names.subList(1, names.size())) {
            chosen = named(
                    ResourceNetwork.blocksOf(chosen).stream()
                            .filter(part -> part.get("Type").isEmpty())
                            .toList(),
                    name);
        }
        return Deployment.alone(chosen);
    }

    private XmlNode named(List<XmlNode> candidates, String name) {
        return candidates.stream()
                .filter(candidate -> candidate.name().equalsIgnoreCase(name))
                .findFirst()
                .orElseThrow(() -> system.error("there is no application or untyped subapplication '" + name + "'"
                        + Spelling.suggestion(
                                name, candidates.stream().map(XmlNode::name).toList())));
    }

    /** Returns a resource, unless its type or a value of it is not FORTE's. */
    private XmlNode known(XmlNode resource) {
        String type = resource.get("Type").isEmpty() ? "EMB_RES" : resource.get("Type");
        List<String> inputs = RESOURCE_TYPES.get(StLexer.simpleName(type));
        if (inputs == null || !NameScope.of(system).mayBeStandard(type)) {
            throw resource.unsupported(
                    "the type '%s' of the resource %s; use EMB_RES".formatted(type, resource.name()));
        }
        for (XmlNode parameter : resource.all("Parameter")) {
            if (!parameter.get("Value").isEmpty() && !inputs.contains(parameter.key())) {
                throw parameter.error(
                        "%s has no input %s to take this value".formatted(resource.name(), parameter.name()));
            }
        }
        return resource;
    }

    private Deployment deploy(List<XmlNode> chosen, boolean isAll) {
        Map<String, XmlNode> blocks = new HashMap<>();
        chosen.forEach(application -> ResourceNetwork.blocksOf(application)
                .forEach(block -> blocks.put(application.key() + "." + block.key(), block)));
        Set<String> chosenKeys = Set.copyOf(chosen.stream().map(XmlNode::key).toList());
        Map<String, XmlNode> used = new LinkedHashMap<>();
        Map<String, List<ResourceNetwork.Mapping>> mappings = new HashMap<>();
        Map<String, String> targets = new HashMap<>();
        for (XmlNode line : system.all("Mapping")) {
            String from = StLexer.upper(line.get("From"));
            String application = from.replaceFirst("\\..*", "");
            List<String> to = Splitter.on('.').limit(3).splitToList(StLexer.upper(line.get("To")));
            String resource = String.join(".", to.subList(0, Math.min(2, to.size())));
            if (chosenKeys.contains(application) || !applications.containsKey(application)) {
                if (!blocks.containsKey(from)) {
                    throw line.error("this mapping names %s, which is no block at the top of an application"
                            .formatted(line.get("From")));
                } else if (!resources.containsKey(resource)) {
                    throw line.error("this mapping leads to %s, which is no resource".formatted(line.get("To")));
                }
                used.putIfAbsent(resource, line);
            }
            if (!resource.equals(targets.put(from, resource))) {
                mappings.computeIfAbsent(resource, _ -> new ArrayList<>())
                        .add(new ResourceNetwork.Mapping(from, to.size() > 2 ? to.getLast() : from, blocks.get(from)));
            }
        }
        if (isAll) {
            boolean anyMapped = !used.isEmpty() || chosen.isEmpty();
            resources.forEach((key, resource) -> ResourceNetwork.blocksOf(resource).stream()
                    .filter(block -> !block.key().equals(ResourceNetwork.START))
                    .forEach(block -> {
                        if (!anyMapped) {
                            throw block.unsupported(
                                    "the block %s of a resource, beside applications that are not mapped; choose one with --application"
                                            .formatted(block.name()));
                        }
                        used.putIfAbsent(key, block);
                    }));
        }
        if (used.size() > 1) {
            throw List.copyOf(used.values())
                    .get(1)
                    .unsupported("several resources (%s), each with its own queue; choose a part with --application"
                            .formatted(String.join(", ", used.keySet())));
        }
        XmlNode top = chosen.size() == 1 ? chosen.getFirst() : system;
        if (used.isEmpty()
                && chosen.stream().flatMap(ResourceNetwork::partsOf).findAny().isEmpty()) {
            throw top.error("the %s has no function block".formatted(chosen.size() != 1 ? "system" : "application"));
        }
        return used.keySet().stream()
                .findFirst()
                .map(key -> new ResourceNetwork(
                                known(requireNonNull(resources.get(key))),
                                mappings.getOrDefault(key, List.of()),
                                chosen)
                        .deployment(top))
                .orElseGet(
                        () -> Deployment.alone(chosen.size() != 1 ? ResourceNetwork.application(system, chosen) : top));
    }
}
