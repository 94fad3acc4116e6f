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
    private final @Nullable StartOrders startOrders;
    private Node root = new Node();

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
        startOrders = cause instanceof Cause.Start start ? new StartOrders(start, boundary) : null;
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
        int races = raceCount();
        Case outcome = run(store);
        budget.ran(store);
        if (raceCount() > races) {
            root = new Node();
            throw new CaseSearch.Widened();
        }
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

    private int raceCount() {
        return startOrders == null ? 0 : startOrders.raceCount();
    }

    /** Returns the events of the start whose order is known to matter. */
    List<Event> racing() {
        return startOrders == null ? List.of() : startOrders.racing().toList();
    }

    private @Nullable Case run(CellStore store) {
        Reaction reaction = new Reaction(store, boundary, _ -> {});
        Map<Cell, Block> expiring = cause instanceof Cause.Expiry expiry ? expiring(expiry, store) : Map.of();
        if (cause instanceof Cause.Expiry && expiring.isEmpty()) {
            return null;
        }
        RuntimeFault fault = null;
        try {
            if (cause instanceof Cause.Arrival arrival) {
                reaction.receive(arrival.event());
            } else if (cause instanceof Cause.Start start) {
                List<Event> order = requireNonNull(startOrders)
                        .choose(race -> choose(start.choice().repetition(race), 2, store) == 1);
                if (raceCount() > 0) {
                    reaction.story.add(() -> order.stream().map(Event::path).collect(joining(" before ")));
                }
                startOrders.run(order, reaction, store);
            }
            expiring.forEach((clock, timer) -> reaction.expire(timer, clock));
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
        Case outcome = new Case(
                cause,
                reads,
                writes,
                List.copyOf(expiring.keySet()),
                reaction.taken,
                reaction.sent,
                reaction.timers.cancelled,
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

    /** Returns the clocks that the store's choices name, with their timers, or none if one of them is not running. */
    private Map<Cell, Block> expiring(Cause.Expiry expiry, CellStore store) {
        List<Map.Entry<Cell, Block>> left = new ArrayList<>();
        for (Block timer : expiry.timers()) {
            requireNonNull(timer.timer).clocks().stream()
                    .filter(clock -> !clock.isDormant || isRunning(clock, store))
                    .forEach(clock -> left.add(Map.entry(clock, timer)));
        }
        Map<Cell, Block> chosen = new LinkedHashMap<>();
        while (!left.isEmpty()) {
            int position = choose(expiry.order().repetition(left.size()), left.size() + 1, store);
            if (position == left.size()) {
                break;
            }
            Map.Entry<Cell, Block> next = left.remove(position);
            if (!isRunning(next.getKey(), store)) {
                return Map.of();
            }
            chosen.put(next.getKey(), next.getValue());
        }
        return chosen;
    }

    private static boolean isRunning(Cell clock, CellStore store) {
        return !store.look(store.get(clock)).equals(StValue.ZERO);
    }
}
