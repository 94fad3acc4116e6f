package org.reachline.model.language.iec.run;

import static java.util.Objects.requireNonNull;

import com.google.common.graph.Traverser;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.reachline.model.language.iec.network.Block;
import org.reachline.model.language.iec.network.Controller;
import org.reachline.model.language.iec.network.Event;
import org.reachline.model.language.iec.st.Cell;
import org.reachline.model.language.iec.st.DataType;
import org.reachline.model.language.iec.st.Variable;

/** What sets a reaction off. */
public sealed interface Cause {
    /** The start of the resource. */
    record Start() implements Cause {}

    /** An event from outside. */
    record Arrival(Event event) implements Cause {}

    /**
     * One or more of some timers, in any order. FORTE queues all that are due before it runs any.
     *
     * @param order chooses the position of each next timer among those that are left. One more than the last means that none follows.
     */
    record Expiry(List<Block> timers, Cell order) implements Cause {}

    /** Returns all but the start. Timers whose reactions cannot meet in a block or a variable have causes of their own. */
    static List<Cause> recurring(Controller controller) {
        List<Cause> causes = new ArrayList<>();
        controller.boundary().eventsIn.keySet().forEach(event -> causes.add(new Arrival(event)));
        Map<Block, Set<Object>> reach = new LinkedHashMap<>();
        controller.blocks().stream()
                .filter(block -> block.timer != null)
                .forEach(timer -> reach.put(timer, reachOf(timer)));
        Set<Block> grouped = new HashSet<>();
        for (Block timer : reach.keySet()) {
            if (grouped.contains(timer)) {
                continue;
            }
            List<Block> group = new ArrayList<>();
            Traverser.<Block>forGraph(one -> reach.keySet().stream()
                            .filter(other -> !Collections.disjoint(
                                    requireNonNull(reach.get(one)), requireNonNull(reach.get(other))))
                            .toList())
                    .breadthFirst(timer)
                    .forEach(group::add);
            grouped.addAll(group);
            causes.add(
                    new Expiry(group, new Cell(timer.path, Cell.Kind.ORDER, DataType.ANY_INT, controller.location())));
        }
        return causes;
    }

    /** Returns the blocks that may run after a timer, and the cells by which they exchange data. */
    private static Set<Object> reachOf(Block timer) {
        Set<Object> reach = new HashSet<>();
        for (Event event : Traverser.<Event>forGraph(Cause::successors).breadthFirst(timer.eventOutputs.values())) {
            Block block = event.block;
            reach.add(block.kind == Block.Kind.ADAPTER ? requireNonNull(block.parent) : block);
            Stream.of(block.sources, block.sent, block.variables)
                    .flatMap(variables -> variables.values().stream())
                    .map(Variable::cells)
                    .forEach(reach::addAll);
        }
        return reach;
    }

    private static List<Event> successors(Event event) {
        Block block = event.block;
        List<Event> next = new ArrayList<>(event.destinations);
        if (block.kind == Block.Kind.ADAPTER && event.isInput) {
            Stream.ofNullable(block.peer).forEach(peer -> next.addAll(peer.eventOutputs.values()));
            return next;
        }
        Block owner = block.kind == Block.Kind.ADAPTER ? requireNonNull(block.parent) : block;
        if ((owner.hasAlgorithms() || owner.kind == Block.Kind.IO) && (event.isInput || owner != block)) {
            next.addAll(owner.eventOutputs.values());
            owner.children.values().forEach(adapter -> next.addAll(adapter.eventInputs.values()));
        }
        return next;
    }
}
