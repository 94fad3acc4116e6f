package org.reachline.model.language.iec.run;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.reachline.model.language.iec.network.Controller;
import org.reachline.model.language.iec.st.Cell;
import org.reachline.model.language.iec.st.RuntimeFault;
import org.reachline.model.language.iec.st.StValue;

/**
 * Finds a controller's cases, and the cells that matter: those that a case looks at, or copies to one that matters. It starts again
 * whenever it finds a further one, and keeps only its decision trees. Use once.
 */
abstract class CaseSearch {
    /** An input with a wider range would give too many cases. */
    private static final int WIDEST_INPUT = 1 << 16;

    final CaseBudget budget = new CaseBudget();
    final CaseTree start;
    /** The trees of all other causes, for each of the {@link IndependentParts}. */
    final List<List<CaseTree>> parts;

    private final List<List<Cause>> causes;

    /** The values so far of each cell that matters. */
    final Map<Cell, List<StValue>> values = new LinkedHashMap<>();

    private final int mostValues;
    private final Map<Cell, List<StValue>> inputValues = new HashMap<>();

    /** What each case of a tree comes to for the cells that matter. */
    private final IdentityHashMap<Case, List<Case>> sliced = new IdentityHashMap<>();

    private final List<Case> cases = new ArrayList<>();

    /** A further cell or order of the start matters, so the values so far are incomplete. */
    static final class Widened extends RuntimeException {
        Widened() {
            super(null, null, false, false);
        }
    }

    /** An integer without a range may take so many values. */
    CaseSearch(Controller controller, boolean hasPlant, Collection<Cell> observed, int mostValues) {
        this.mostValues = mostValues;
        start = new CaseTree(IndependentParts.startOf(controller, hasPlant), controller.boundary(), budget);
        causes = IndependentParts.of(controller);
        parts = causes.stream()
                .map(part -> part.stream()
                        .map(cause -> new CaseTree(cause, controller.boundary(), budget))
                        .toList())
                .toList();
        observed.forEach(cell -> values.put(cell, new ArrayList<>()));
    }

    /** Visits every case that can occur. */
    abstract void search();

    final Behaviour run() {
        while (true) {
            values.replaceAll((cell, _) -> new ArrayList<>(List.of(cell.initial)));
            sliced.clear();
            cases.clear();
            try {
                search();
                return new Behaviour(values, cases, causes);
            } catch (Widened _) {
                budget.spend(values.size());
            }
        }
    }

    /** Visits the cases of a tree in which each cell of the state has one of some values. The cells that it asks for matter. */
    final void visit(CaseTree tree, Function<Cell, List<StValue>> state, Consumer<Case> visitor) {
        tree.visit(
                cell -> {
                    if (cell.isChosen()) {
                        return valuesOfInput(cell);
                    }
                    if (isAsleep(cell)) {
                        return List.of(cell.initial);
                    }
                    requireAmongValues(List.of(cell));
                    return state.apply(cell);
                },
                found -> sliced.computeIfAbsent(found, this::slice).forEach(visitor));
    }

    private boolean isAsleep(Cell cell) {
        return cell.isDormant && !values.containsKey(cell);
    }

    private void requireAmongValues(List<Cell> cells) {
        int before = values.size();
        cells.forEach(cell -> values.putIfAbsent(cell, List.of()));
        if (values.size() > before) {
            throw new Widened();
        }
    }

    private List<StValue> valuesOfInput(Cell input) {
        return inputValues.computeIfAbsent(input, _ -> {
            Cell.Range range = input.range != null ? input.range : input.type.isBool() ? new Cell.Range(0, 1) : null;
            if (range == null) {
                return List.of(
                        input.type.isTracked()
                                ? new StValue.Untracked(
                                        "the input %s, which can have any value; give it a range, as in --range %s=0..3"
                                                .formatted(input.name, input.name))
                                : input.type.untracked());
            }
            if (Long.compareUnsigned(range.greatest() - range.least(), WIDEST_INPUT) >= 0) {
                throw new CaseBudget.Exhausted();
            }
            return LongStream.rangeClosed(range.least(), range.greatest())
                    .<StValue>mapToObj(StValue.Known::new)
                    .toList();
        });
    }

    /** Drops the writes that do not matter, and splits the case by the inputs that it copies to the others. */
    private List<Case> slice(Case whole) {
        requireAmongValues(
                whole.writes().keySet().stream().filter(this::isAsleep).toList());
        Map<Cell, StValue> writes = new LinkedHashMap<>(whole.writes());
        writes.keySet().retainAll(values.keySet());
        List<Cell> sources = writes.values().stream()
                .filter(StValue.Earlier.class::isInstance)
                .map(copy -> ((StValue.Earlier) copy).cell())
                .distinct()
                .toList();
        requireAmongValues(sources.stream().filter(cell -> !cell.isChosen()).toList());
        List<Cell> inputs = sources.stream().filter(Cell::isChosen).toList();
        if (inputs.stream().mapToDouble(input -> valuesOfInput(input).size()).reduce(1, (a, b) -> a * b)
                > WIDEST_INPUT) {
            throw new CaseBudget.Exhausted();
        }
        List<Case> parts = new ArrayList<>();
        for (List<StValue> choice : Lists.cartesianProduct(Lists.transform(inputs, this::valuesOfInput))) {
            Map<Cell, StValue> reads = new LinkedHashMap<>(whole.reads());
            reads.keySet().removeIf(this::isAsleep);
            for (int index = 0; index < inputs.size(); index++) {
                reads.put(inputs.get(index), choice.get(index));
            }
            Map<Cell, StValue> known = new LinkedHashMap<>(writes);
            known.replaceAll((_, value) ->
                    value instanceof StValue.Earlier(Cell source) ? reads.getOrDefault(source, value) : value);
            // To write a timer restarts it, even with the value that it has.
            known.entrySet()
                    .removeIf(write -> write.getKey().kind != Cell.Kind.TIMER
                            && (write.getValue().equals(reads.get(write.getKey()))
                                    || write.getValue().equals(new StValue.Earlier(write.getKey()))));
            if (inputs.isEmpty()) {
                budget.spend(reads.size() + known.size());
            } else {
                budget.made(reads.size() + known.size());
            }
            parts.add(admit(whole.with(reads, known)));
        }
        cases.addAll(parts);
        return parts;
    }

    /** Adds the values that a case writes, unless a counter would pass its limit. The case then ends in a fault. */
    private Case admit(Case found) {
        for (Map.Entry<Cell, StValue> write : found.writes().entrySet()) {
            Cell cell = write.getKey();
            List<StValue> held = requireNonNull(values.get(cell));
            boolean limited = cell.kind != Cell.Kind.STATE
                    && cell.kind != Cell.Kind.TIMER
                    && cell.range == null
                    && countsOn(cell, found);
            if (limited
                    && held.size() >= mostValues
                    && write.getValue() instanceof StValue.Known
                    && !held.contains(write.getValue())) {
                return found.failing(new RuntimeFault(
                        RuntimeFault.Kind.TOO_MANY_VALUES,
                        "%s takes more than %s values, so it needs a range".formatted(cell.name, mostValues),
                        cell.location));
            }
        }
        found.writes().forEach((cell, value) -> {
            if (!(value instanceof StValue.Earlier)) {
                var _ = indexOf(cell, value);
            }
        });
        return found;
    }

    /** A cell that only gets the values of others is as finite as they are. */
    private static boolean countsOn(Cell cell, Case found) {
        return !found.reads().containsValue(found.writes().get(cell));
    }

    /** Returns the position of a value among a cell's, and adds it if it is new. */
    final int indexOf(Cell cell, StValue value) {
        List<StValue> held = requireNonNull(values.get(cell));
        int index = held.indexOf(value);
        budget.spend(1 + held.size() / 16);
        if (index >= 0) {
            return index;
        }
        held.add(value);
        return held.size() - 1;
    }
}
