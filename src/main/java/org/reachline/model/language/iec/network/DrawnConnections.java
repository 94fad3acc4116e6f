package org.reachline.model.language.iec.network;

import com.google.common.collect.BiMap;
import com.google.common.collect.HashBiMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.reachline.model.language.iec.files.XmlNode;
import org.reachline.model.language.iec.st.StLexer;
import org.reachline.model.language.iec.st.Variable;

/**
 * The connections of all networks as they are drawn. It refuses those that 4diac or FORTE would, and leaves out those of a block
 * that is not mapped, as 4diac does. Event connections are kept in their {@link Event}s. Not thread-safe.
 */
final class DrawnConnections {
    /** The source of each data connection, by its destination. */
    final Map<Pin, Pin> data = new LinkedHashMap<>();

    /** The line of each data connection, by its destination. */
    final Map<Pin, XmlNode> dataLines = new HashMap<>();

    /** For each event at which connections end, the line of the last. */
    final Map<Event, XmlNode> eventLines = new HashMap<>();

    /** The destination of each adapter connection, by its source. */
    final BiMap<Block, Block> adapters = HashBiMap.create();

    /** The adapters whose own events or data have connections. */
    private final Set<Block> opened = new HashSet<>();

    void add(Block owner, XmlNode network) {
        network.within("EventConnections", "Connection").forEach(line -> addEvent(owner, line));
        network.within("DataConnections", "Connection").forEach(line -> addData(owner, line));
        network.within("AdapterConnections", "Connection").forEach(line -> addAdapter(owner, line));
    }

    private void addEvent(Block owner, XmlNode line) {
        Pin from = end(owner, line, "Source");
        Pin to = end(owner, line, "Destination");
        Event source = find(from, line, "event", block -> block == owner ? block.eventInputs : block.eventOutputs);
        Event destination = find(to, line, "event", block -> block == owner ? block.eventOutputs : block.eventInputs);
        if (from.block().isMapped && to.block().isMapped) {
            source.destinations.add(destination);
            eventLines.put(destination, line);
        }
    }

    private void addData(Block owner, XmlNode line) {
        Pin from = end(owner, line, "Source");
        Pin to = end(owner, line, "Destination");
        Variable source = find(from, line, "variable", block -> block == owner ? block.inputs : block.outputs);
        Variable destination = find(to, line, "variable", block -> block == owner ? block.outputs : block.inputs);
        for (XmlNode attribute : line.all("Attribute")) {
            if (attribute.get("Name").endsWith("Negated")
                    && attribute.get("Value").equalsIgnoreCase("true")) {
                throw attribute.unsupported("the negated connection to " + destination.name());
            }
        }
        if (!source.declared().isGeneric() && !destination.declared().isGeneric()) {
            PinTypes.requireAssignable(source, destination, line);
        }
        if (from.block().isMapped && to.block().isMapped) {
            Pin earlier = data.put(to, from);
            if (earlier != null && !earlier.equals(from)) {
                throw line.error(destination.name() + " has two sources");
            }
            dataLines.put(to, line);
        }
    }

    private void addAdapter(Block owner, XmlNode line) {
        Block from = find(end(owner, line, "Source"), line, "adapter", block -> block.children);
        Block to = find(end(owner, line, "Destination"), line, "adapter", block -> block.children);
        if (from.kind != Block.Kind.ADAPTER || to.kind != Block.Kind.ADAPTER || !PinTypes.areOfOneType(from, to)) {
            throw line.error(from.path + " and " + to.path + " are no adapters of one type");
        }
        // Within its owner, an adapter plays the other part.
        if (from.isPlug == (from.parent == owner) || to.isPlug != (to.parent == owner)) {
            throw line.error("this connection must lead from a plug to a socket, but leads from %s to %s"
                    .formatted(from.path, to.path));
        }
        for (Block adapter : new Block[] {from, to}) {
            boolean isTaken = adapter == from
                    ? adapters.getOrDefault(from, to) != to
                    : adapters.inverse().getOrDefault(to, from) != from;
            if (isTaken || (adapter.parent == owner && opened.contains(adapter))) {
                throw line.error("the adapter " + adapter.path + " has two connections");
            }
        }
        if (from.isMapped && to.isMapped) {
            adapters.put(from, to);
        }
    }

    /** A network reaches the pins of its own blocks and adapters. A resource also reaches into its applications. */
    private Pin end(Block owner, XmlNode line, String attribute) {
        String path = StLexer.upper(line.get(attribute));
        Block block = owner;
        for (int dot = path.indexOf('.'); dot >= 0; dot = path.indexOf('.')) {
            String name = path.substring(0, dot);
            if (block.variables.containsKey(name) && (block != owner || !block.children.containsKey(name))) {
                throw line.unsupported("the connection of " + line.get(attribute) + ", a member of a structure");
            } else if (block != owner && !block.definition.tag().equals("Application")) {
                throw line.error("this connection reaches into " + block.path + ", past its interface");
            }
            block = find(new Pin(block, name), line, "block", parent -> parent.children);
            path = path.substring(dot + 1);
        }
        if (block.kind == Block.Kind.ADAPTER) {
            opened.add(block);
        }
        return new Pin(block, path);
    }

    private static <T> T find(Pin pin, XmlNode line, String noun, Function<Block, Map<String, T>> members) {
        T found = members.apply(pin.block()).get(pin.key());
        if (found == null) {
            throw line.error("this connection names the %s %s, which does not exist or points the other way"
                    .formatted(noun, pin.block().pathOf(pin.key())));
        }
        return found;
    }
}
