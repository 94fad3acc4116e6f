package org.reachline.model.language.iec.network;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.reachline.model.language.diagnostic.Limit;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.language.iec.files.XmlNode;
import org.reachline.model.language.iec.st.Cell;
import org.reachline.model.language.iec.st.StLexer;
import org.reachline.model.language.iec.st.Variable;

/** Gathers the connections of all networks, and then follows them through subapplications, which are only wiring. Use once. */
final class Wiring {
    /** A variable of a block, by its key. */
    record Pin(Block block, String key) {
        Variable variable() {
            return requireNonNull(block.variables.get(key));
        }
    }

    /** The source of each data connection, by its destination. */
    final Map<Pin, Pin> data = new LinkedHashMap<>();

    /** The events at which a connection ends. */
    final Set<Event> driven = new HashSet<>();

    /** The destination of each adapter connection, by its source. */
    private final Map<Block, Block> adapters = new LinkedHashMap<>();

    void connect(Block owner, XmlNode network) {
        for (XmlNode connection : network.within("EventConnections", "Connection")) {
            Pin from = end(owner, connection, "Source");
            Pin to = end(owner, connection, "Destination");
            Event source =
                    find(from, connection, "event", block -> block == owner ? block.eventInputs : block.eventOutputs);
            Event destination =
                    find(to, connection, "event", block -> block == owner ? block.eventOutputs : block.eventInputs);
            source.destinations.add(destination);
            driven.add(destination);
        }
        for (XmlNode connection : network.within("DataConnections", "Connection")) {
            Pin from = end(owner, connection, "Source");
            Pin to = end(owner, connection, "Destination");
            var _ = find(from, connection, "variable", block -> block.variables);
            var _ = find(to, connection, "variable", block -> block.variables);
            Pin earlier = data.put(to, from);
            if (earlier != null && !earlier.equals(from)) {
                throw connection.error(to.variable().name() + " has two sources");
            }
            connection.all("Attribute").stream()
                    .filter(attribute -> attribute.get("Name").endsWith("Negated")
                            && attribute.get("Value").equalsIgnoreCase("true"))
                    .forEach(attribute -> {
                        throw attribute.unsupported(
                                "the negated connection to " + to.variable().name());
                    });
        }
        for (XmlNode connection : network.within("AdapterConnections", "Connection")) {
            Block from = find(end(owner, connection, "Source"), connection, "adapter", block -> block.children);
            Block to = find(end(owner, connection, "Destination"), connection, "adapter", block -> block.children);
            if (from.kind != Block.Kind.ADAPTER || to.kind != Block.Kind.ADAPTER || !from.type.equals(to.type)) {
                throw connection.error(from.path + " and " + to.path + " are no adapters of one type");
            }
            Block earlier = adapters.put(from, to);
            if (earlier != null && earlier != to) {
                throw connection.error("the adapter " + from.path + " has two connections");
            }
        }
    }

    private static Pin end(Block owner, XmlNode connection, String attribute) {
        String path = StLexer.upper(connection.get(attribute));
        Block block = owner;
        for (int dot = path.indexOf('.'); dot >= 0; dot = path.indexOf('.')) {
            String name = path.substring(0, dot);
            if (block.variables.containsKey(name) && !block.children.containsKey(name)) {
                throw connection.unsupported(
                        "the connection of " + connection.get(attribute) + ", a member of a structure");
            }
            block = find(new Pin(block, name), connection, "block", parent -> parent.children);
            path = path.substring(dot + 1);
        }
        return new Pin(block, path);
    }

    private static <T> T find(Pin pin, XmlNode connection, String noun, Function<Block, Map<String, T>> members) {
        T found = members.apply(pin.block()).get(pin.key());
        if (found == null) {
            throw connection.error("this connection names the %s %s, which does not exist or points the other way"
                    .formatted(noun, pin.block().pathOf(pin.key())));
        }
        return found;
    }

    /** Call it once the variables have their types. It gives what stands for each input of the top block. */
    Map<String, Variable> resolve(Block top) {
        List<Block> blocks = top.subtree().toList();
        Map<String, Variable> fromOutside = new LinkedHashMap<>();
        top.inputs.forEach((key, input) -> fromOutside.put(key, input.like(Cell.Kind.INPUT)));
        top.sources.putAll(fromOutside);
        blocks.forEach(block ->
                block.outputs.forEach((key, output) -> block.sent.put(key, output.like(Cell.Kind.CONNECTION))));
        data.forEach((to, from) -> to.block().sources.put(to.key(), carrier(from, fromOutside, 0)));

        Map<Event, List<Event>> followed = new HashMap<>();
        blocks.stream()
                .flatMap(block ->
                        Stream.concat(block.eventInputs.values().stream(), block.eventOutputs.values().stream()))
                .forEach(event -> {
                    List<Event> ends = new ArrayList<>();
                    event.destinations.forEach(next -> follow(next, ends, 0));
                    followed.put(event, ends);
                });
        followed.forEach((event, ends) -> {
            event.destinations.clear();
            event.destinations.addAll(ends);
        });
        pairAdapters();
        return fromOutside;
    }

    /** Returns the variable that holds what is on the connections from a pin. */
    private Variable carrier(Pin pin, Map<String, Variable> fromOutside, int depth) {
        Block block = pin.block();
        if (block.kind != Block.Kind.SUBAPPLICATION) {
            return block.sent.getOrDefault(pin.key(), pin.variable());
        }
        Limit.NESTING.check(depth, pin.variable().location());
        Pin source = data.get(pin);
        return source != null
                ? carrier(source, fromOutside, depth + 1)
                : block.parent == null ? fromOutside.getOrDefault(pin.key(), pin.variable()) : pin.variable();
    }

    private static void follow(Event event, List<Event> ends, int depth) {
        if (depth > Limit.NESTING.maximum() || ends.size() > Limit.FILES.maximum()) {
            throw new ModelException(
                    event.location, "the connections of " + event.path() + " form a loop, or are too many");
        }
        if (event.block.kind == Block.Kind.SUBAPPLICATION && event.block.parent != null) {
            event.destinations.forEach(next -> follow(next, ends, depth + 1));
        } else {
            ends.add(event);
        }
    }

    /** Composites and subapplications pass a connection on, so only the two ends of a chain are peers. */
    private void pairAdapters() {
        Set<Block> inner = new HashSet<>(adapters.values());
        for (Block first : adapters.keySet()) {
            if (!inner.contains(first)) {
                Block last = first;
                for (int length = 0; adapters.containsKey(last); length++) {
                    Limit.NESTING.check(length, first.definition.location());
                    last = adapters.get(last);
                }
                first.peer = last;
                last.peer = first;
            }
        }
    }
}
