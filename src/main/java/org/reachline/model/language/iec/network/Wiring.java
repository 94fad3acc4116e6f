package org.reachline.model.language.iec.network;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.graph.Traverser;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.reachline.model.language.diagnostic.Limit;
import org.reachline.model.language.diagnostic.LimitedTotal;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.language.iec.st.Cell;
import org.reachline.model.language.iec.st.CellStore;
import org.reachline.model.language.iec.st.StLexer;
import org.reachline.model.language.iec.st.StValue;
import org.reachline.model.language.iec.st.Variable;

/** Joins the blocks as 4diac deploys them: it follows the connections through subapplications, which FORTE never sees. Use once. */
final class Wiring {
    private final Block top;
    private final List<Block> blocks;
    private final DrawnConnections connections;
    private final LimitedTotal steps = new LimitedTotal(Limit.ELEMENTS);

    /** The source of each data connection between blocks, by its destination. */
    private final Map<Pin, Pin> wires = new LinkedHashMap<>();

    Wiring(Block top, DrawnConnections connections) {
        this.top = top;
        this.connections = connections;
        blocks = top.subtree().toList();
    }

    /** Call it first. */
    void giveTypesAndValues() {
        Map<Pin, Pin> valued = new LinkedHashMap<>();
        connections.data.keySet().stream().filter(pin -> !isWiring(pin.block())).forEach(pin -> {
            sourceOf(pin).ifPresent(source -> wires.put(pin, source));
            outermostInput(pin).ifPresent(input -> valued.put(pin, input));
        });
        new GenericTypes(blocks, wires, valued).resolve();
        wires.forEach((to, from) -> PinTypes.requireAssignable(
                from.variable(), to.variable(), requireNonNull(connections.dataLines.get(to))));
        valued.forEach((pin, input) -> takeValue(input.variable(), pin.variable()));
    }

    /** Takes the order of a {@link Deployment}, and returns what stands for each input of the top block. */
    Map<String, Variable> resolve(List<String> order) {
        Map<String, Variable> fromOutside = new LinkedHashMap<>();
        top.inputs.forEach((key, input) -> fromOutside.put(key, input.like(Cell.Kind.INPUT)));
        top.sources.putAll(fromOutside);
        blocks.forEach(block ->
                block.outputs.forEach((key, output) -> block.sent.put(key, output.like(Cell.Kind.CONNECTION))));
        wires.forEach((to, from) -> {
            Map<String, Variable> carriers =
                    from.block().kind == Block.Kind.SUBAPPLICATION ? fromOutside : from.block().sent;
            to.block().sources.put(to.key(), carriers.getOrDefault(from.key(), from.variable()));
        });
        FirstValues.set(wires);
        resolveEvents(order);
        pairAdapters();
        return fromOutside;
    }

    private static boolean isWiring(Block block) {
        return block.kind == Block.Kind.SUBAPPLICATION && block.parent != null;
    }

    /** There is none if the connections begin at the pin of a subapplication within. */
    private Optional<Pin> sourceOf(Pin destination) {
        Pin source = connections.data.get(destination);
        for (int length = 0; source != null && isWiring(source.block()); length++) {
            Limit.NESTING.check(length, destination.variable().location());
            source = connections.data.get(source);
        }
        return Optional.ofNullable(source);
    }

    /** 4diac writes the value of this input of the subapplications around a block into the block's own, even if it has none. */
    private Optional<Pin> outermostInput(Pin destination) {
        Pin input = null;
        for (Pin next = connections.data.get(destination);
                next != null
                        && destination.isInput()
                        && next.isInput()
                        && next.block().kind == Block.Kind.SUBAPPLICATION;
                next = connections.data.get(next)) {
            input = next;
        }
        return Optional.ofNullable(input)
                .filter(pin -> !pin.variable().type().isGeneric()
                        || pin.variable().cells().stream().anyMatch(cell -> !cell.initial.equals(StValue.ZERO)));
    }

    private static void takeValue(Variable pin, Variable input) {
        CellStore store = new CellStore(cell -> cell.initial);
        store.copy(pin, input);
        store.writes.forEach((cell, value) -> cell.initial = store.look(value));
    }

    private void resolveEvents(List<String> order) {
        Map<Event, Integer> ranks = deployedInputs(order);
        Map<Event, List<Event>> followed = new HashMap<>();
        for (Block block : blocks) {
            Stream.concat(block.eventInputs.values().stream(), block.eventOutputs.values().stream())
                    .forEach(event -> followed.put(event, endsOf(event)));
        }
        followed.forEach((event, ends) -> {
            ends.sort(Comparator.comparingInt(end -> ranks.getOrDefault(end, Integer.MAX_VALUE)));
            event.destinations.clear();
            event.destinations.addAll(ends);
        });
    }

    /**
     * Numbers the inputs in the order in which 4diac makes their connections, which is the one in which FORTE queues them. Those
     * within a composite have no number, since its type is compiled with the connections in the file's order.
     */
    private Map<Event, Integer> deployedInputs(List<String> order) {
        Map<String, Block> byPath = new HashMap<>();
        blocks.forEach(block -> byPath.put(StLexer.upper(block.path), block));
        Map<Event, Integer> ranks = new HashMap<>();
        Traverser.<Block>forTree(block -> block.kind == Block.Kind.SUBAPPLICATION ? block.children.values() : List.of())
                .depthFirstPreOrder(
                        order.isEmpty()
                                ? List.of(top)
                                : order.stream()
                                        .map(path -> requireNonNull(byPath.get(path)))
                                        .toList())
                .forEach(block -> block.eventInputs.values().forEach(input -> ranks.put(input, ranks.size())));
        return ranks;
    }

    /** FORTE refuses a second connection between two events. */
    private List<Event> endsOf(Event source) {
        Traverser<Event> onwards =
                Traverser.forGraph(event -> isWiring(event.block) ? event.destinations : List.<Event>of());
        Multiset<Event> arrivals = HashMultiset.create(source.destinations);
        List<Event> ends = new ArrayList<>();
        for (Event event : onwards.depthFirstPreOrder(source.destinations)) {
            if (isWiring(event.block)) {
                steps.spend(1 + event.destinations.size(), source.location);
                arrivals.addAll(event.destinations);
            } else {
                ends.add(event);
            }
        }
        for (Event event : onwards.breadthFirst(arrivals.elementSet().stream()
                .filter(reached -> arrivals.count(reached) > 1)
                .toList())) {
            if (!isWiring(event.block) && !isWiring(source.block)) {
                throw new ModelException(
                        requireNonNull(connections.eventLines.get(event)).location(),
                        "%s is connected to %s more than once, which FORTE refuses"
                                .formatted(source.path(), event.path()));
            }
        }
        return ends;
    }

    /** Composites and subapplications pass a connection on, so only the two ends of a chain are peers. */
    private void pairAdapters() {
        Map<Block, Block> adapters = connections.adapters;
        for (Block first : adapters.keySet()) {
            if (!adapters.containsValue(first)) {
                Block last = first;
                while (adapters.containsKey(last)) {
                    last = adapters.get(last);
                }
                first.peer = last;
                last.peer = first;
            }
        }
    }
}
