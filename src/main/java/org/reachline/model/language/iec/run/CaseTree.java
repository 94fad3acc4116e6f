package org.reachline.model.language.iec.run;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.language.iec.network.Block;
import org.reachline.model.language.iec.network.ControllerInterface;
import org.reachline.model.language.iec.network.Event;
import org.reachline.model.language.iec.st.Cell;
import org.reachline.model.language.iec.st.CellStore;
import org.reachline.model.language.iec.st.RuntimeFault;
import org.reachline.model.language.iec.st.StValue;

/**
 * The cases of one cause, as a decision tree over the cells that its reaction looks at. A branch is made when it is first needed,
 * so the blocks are run once for each case, however many states it stands for. Not thread-safe.
 */
final class CaseTree {
    private final Cause cause;
    private final ControllerInterface boundary;
    private final CaseBudget budget;
    private final Node root = new Node();

    /** The values that the cell of each choice of an order may have. */
    private final Map<Cell, List<StValue>> orders = new HashMap<>();

    /** It tests a cell, or is a leaf, or has not been run yet. */
    private static final class Node {
        final Map<StValue, Node> branches = new HashMap<>(4);

        @Nullable
        Cell tested;

        boolean isLeaf;

        /** Null in a leaf where the cause cannot occur. */
        @Nullable
        Case outcome;
    }

    CaseTree(Cause cause, ControllerInterface boundary, CaseBudget budget) {
        this.cause = cause;
        this.boundary = boundary;
        this.budget = budget;
    }

    /** Visits the cases that are possible if each cell has one of some values. A case is always the same object. */
    void visit(Function<Cell, List<StValue>> values, Consumer<Case> visitor) {
        visit(
                root,
                new HashMap<>(),
                cell -> cell.kind == Cell.Kind.ORDER ? orders.get(cell) : values.apply(cell),
                visitor);
    }

    private void visit(
            Node node, Map<Cell, StValue> path, Function<Cell, List<StValue>> values, Consumer<Case> visitor) {
        if (!node.isLeaf && node.tested == null) {
            grow(node, path, values);
        }
        budget.spend(1);
        Cell cell = node.tested;
        if (cell == null) {
            if (node.outcome != null) {
                visitor.accept(node.outcome);
            }
            return;
        }
        List<StValue> choices = values.apply(cell);
        // The visitor may add values.
        for (int index = 0; index < choices.size(); index++) {
            path.put(cell, choices.get(index));
            visit(node.branches.computeIfAbsent(choices.get(index), _ -> new Node()), path, values, visitor);
        }
        path.remove(cell);
    }

    /** Runs the reaction with the first value of each cell that the path leaves open, and adds the nodes for that run. */
    private void grow(Node start, Map<Cell, StValue> path, Function<Cell, List<StValue>> values) {
        CellStore store = new CellStore(cell ->
                path.containsKey(cell) ? path.get(cell) : values.apply(cell).getFirst());
        Case outcome = run(store);
        budget.ran(store);
        Node node = start;
        for (Map.Entry<Cell, StValue> read : store.reads.entrySet()) {
            if (!path.containsKey(read.getKey())) {
                node.tested = read.getKey();
                node = node.branches.computeIfAbsent(read.getValue(), _ -> new Node());
            }
        }
        node.isLeaf = true;
        node.outcome = outcome;
    }

    private @Nullable Case run(CellStore store) {
        Reaction reaction = new Reaction(store, boundary, _ -> {});
        List<Block> expiring = cause instanceof Cause.Expiry expiry ? expiring(expiry, store) : List.of();
        if (cause instanceof Cause.Expiry && expiring.isEmpty()) {
            return null;
        }
        RuntimeFault fault = null;
        try {
            if (cause instanceof Cause.Arrival arrival) {
                reaction.receive(arrival.event());
            } else if (cause instanceof Cause.Start start) {
                List<Event> order =
                        start.orders().get(choose(start.choice(), start.orders().size(), store));
                if (start.orders().size() > 1) {
                    reaction.story.add(() -> order.stream().map(Event::path).collect(joining(" before ")));
                }
                order.forEach(reaction::receive);
            }
            expiring.forEach(reaction::expire);
            reaction.finish();
        } catch (RuntimeFault failure) {
            fault = failure;
        }
        Map<Cell, StValue> writes = new LinkedHashMap<>(store.writes);
        writes.keySet().removeIf(cell -> cell.kind == Cell.Kind.TEMPORARY);
        writes.replaceAll((_, value) ->
                value instanceof StValue.Earlier(Cell source) ? store.reads.getOrDefault(source, value) : value);
        Map<Cell, StValue> reads = new LinkedHashMap<>(store.reads);
        reads.keySet().removeIf(cell -> cell.kind == Cell.Kind.ORDER);
        List<Cell> expired =
                expiring.stream().map(timer -> requireNonNull(timer.timer)).toList();
        Case outcome = new Case(
                cause,
                reads,
                writes,
                expired,
                reaction.taken,
                reaction.sent,
                reaction.stoppedEarly,
                reaction.story.toString(),
                null);
        return fault == null ? outcome : outcome.failing(fault);
    }

    /** Returns the number below a count that the store has chosen for a cell of the kind ORDER. */
    private int choose(Cell order, int count, CellStore store) {
        orders.computeIfAbsent(
                order,
                _ -> IntStream.range(0, count)
                        .<StValue>mapToObj(StValue.Known::new)
                        .toList());
        return (int) store.number(store.get(order), "the order of events", order.location);
    }

    /** Returns the timers that the store's choices name, or none if one of them is not running. */
    private List<Block> expiring(Cause.Expiry expiry, CellStore store) {
        List<Block> left = new ArrayList<>(expiry.timers());
        List<Block> chosen = new ArrayList<>();
        while (!left.isEmpty()) {
            int position = choose(expiry.order().repetition(chosen.size()), left.size() + 1, store);
            if (position == left.size()) {
                break;
            }
            chosen.add(left.remove(position));
            if (store.look(store.get(requireNonNull(chosen.getLast().timer))).equals(StValue.ZERO)) {
                return List.of();
            }
        }
        return chosen;
    }
}
