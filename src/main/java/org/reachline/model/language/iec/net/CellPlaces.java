package org.reachline.model.language.iec.net;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.reachline.model.SpreadVariable;
import org.reachline.model.language.iec.network.Ecc;
import org.reachline.model.language.iec.st.Cell;
import org.reachline.model.language.iec.st.StValue;
import org.reachline.model.language.syntax.Member;
import org.reachline.model.language.syntax.Name;

/**
 * The places that hold a controller's cells. A BOOL or a natural number is the tokens of one place, so that a formula can compare
 * it. Any other cell has a place for each value, as a {@link SpreadVariable}. A write that does not know the old value, and a copy, are left to forced
 * transitions. Not thread-safe.
 */
final class CellPlaces {
    private static final int MOST_TOKENS = 65_535;

    /**
     * The tokens that mean one value.
     *
     * @param isHighest whether the place never has more
     */
    record Holding(Name place, long tokens, boolean isHighest) {}

    private record Copy(Cell source, Cell target) {}

    private final NetMembers net;
    private final Map<Cell, List<StValue>> values;
    private final Map<Cell, Map<StValue, Holding>> holdings = new HashMap<>();

    /** The timers that use their second clock. */
    private final Set<String> twiceRunning;

    /** The transitions that need a cell emptied, or filled from another. */
    private final SetMultimap<Cell, Name> clearing = LinkedHashMultimap.create();

    private final SetMultimap<Copy, Name> copying = LinkedHashMultimap.create();

    /** The cases of the start that give a cell a value. */
    private final SetMultimap<Map.Entry<Cell, StValue>, Name> starting = LinkedHashMultimap.create();

    /** The variables and connections without a name get auxiliary places. */
    CellPlaces(NetMembers net, Map<Cell, List<StValue>> values, Map<Cell, Ecc> charts, Map<Cell, String> names) {
        this.net = net;
        this.values = values;
        twiceRunning = values.keySet().stream()
                .filter(cell -> cell.kind == Cell.Kind.TIMER && cell.isDormant)
                .map(cell -> cell.name)
                .collect(Collectors.toSet());
        values.forEach((cell, held) -> holdings.put(cell, declare(cell, held, charts, names.get(cell))));
    }

    private Map<StValue, Holding> declare(
            Cell cell, List<StValue> held, Map<Cell, Ecc> charts, @Nullable String shown) {
        Map<StValue, Holding> places = new HashMap<>();
        boolean isNumber = cell.kind == Cell.Kind.VARIABLE || cell.kind == Cell.Kind.CONNECTION;
        if (isNumber
                && held.stream()
                        .allMatch(value ->
                                value instanceof StValue.Known(long number) && number >= 0 && number <= MOST_TOKENS)) {
            Name place =
                    net.place(shown == null ? net.auxiliary() : net.name(shown, cell.location), number(cell.initial));
            long highest = held.stream().mapToLong(CellPlaces::number).max().orElseThrow();
            held.forEach(value -> places.put(value, new Holding(place, number(value), number(value) == highest)));
            return places;
        }
        if (shown != null
                && held.stream()
                        .allMatch(value -> value instanceof StValue.Known(long number)
                                && number >= -SpreadVariable.GREATEST
                                && number <= SpreadVariable.GREATEST)) {
            var _ = net.place(net.name(shown, cell.location), 0);
        }
        for (StValue value : held) {
            Name name = switch (cell.kind) {
                case STATE -> {
                    Ecc.EccState state =
                            requireNonNull(charts.get(cell)).states().get((int) number(value));
                    yield net.name(cell.name + "." + state.name(), state.location());
                }
                case TIMER ->
                    value.equals(StValue.ZERO)
                            ? net.auxiliary()
                            : net.name(
                                    (cell.name.isEmpty() ? "" : cell.name + ".") + "running" + clockOf(cell)
                                            + (held.size() > 2 ? "_" + cell.type.spell(value) : ""),
                                    cell.location);
                default ->
                    shown != null ? net.name(shown + "=" + cell.type.spell(value), cell.location) : net.auxiliary();
            };
            places.put(value, new Holding(net.place(name, value.equals(cell.initial) ? 1 : 0), 1, true));
        }
        return places;
    }

    /** Neither of a timer's two clocks tells alone whether it runs, so neither has the plain name. */
    private String clockOf(Cell clock) {
        return clock.isDormant ? "_second" : twiceRunning.contains(clock.name) ? "_first" : "";
    }

    static long number(StValue known) {
        return ((StValue.Known) known).number();
    }

    /** Whether a cell has places at all. */
    boolean holds(Cell cell) {
        return values.containsKey(cell);
    }

    List<StValue> valuesOf(Cell cell) {
        return requireNonNull(values.get(cell));
    }

    Holding holding(Cell cell, StValue value) {
        return requireNonNull(requireNonNull(holdings.get(cell)).get(value));
    }

    /** Whether a cell ever has a value. */
    boolean has(Cell cell, StValue value) {
        return requireNonNull(holdings.get(cell)).containsKey(value);
    }

    /** Returns the tests that all hold just when a cell has a value. */
    List<Member.Condition> is(Cell cell, StValue value) {
        Holding holding = holding(cell, value);
        List<Member.Condition> tests = new ArrayList<>(atMost(holding));
        if (holding.tokens() > 0 && valuesOf(cell).size() > 1) {
            tests.add(net.test(holding.place(), holding.tokens(), true));
        }
        return tests;
    }

    List<Member.Condition> atMost(Holding holding) {
        return holding.isHighest() ? List.of() : List.of(net.test(holding.place(), holding.tokens() + 1, false));
    }

    /** Has a transition empty a cell, whatever that holds. */
    void clearOn(Cell cell, Name transition) {
        clearing.put(cell, transition);
    }

    /** Has a transition put what one cell held into another, which it must empty. */
    void copyOn(Cell source, Cell target, Name transition) {
        copying.put(new Copy(source, target), transition);
    }

    /** Has the start give a cell a value. Arcs of its own would join all parts of the controller. */
    void startOn(Cell cell, StValue value, Name start) {
        StValue first = value instanceof StValue.Earlier(Cell source) ? source.initial : value;
        if (!first.equals(cell.initial)) {
            starting.put(Map.entry(cell, first), start);
        }
    }

    /** Adds the forced transitions. Of those for one cell or copy, at most one is feasible in a state. */
    void finish() {
        starting.asMap().forEach((write, starts) -> {
            Holding old = holding(write.getKey(), write.getKey().initial);
            Holding next = holding(write.getKey(), write.getValue());
            var _ = net.transition(
                    net.auxiliary(),
                    net.effect().take(old.place(), old.tokens()).put(next.place(), next.tokens()),
                    starts,
                    false);
        });
        clearing.asMap().forEach((cell, transitions) -> {
            List<Name> triggers = bundled(List.copyOf(transitions), cell);
            for (StValue value : valuesOf(cell)) {
                Holding old = holding(cell, value);
                if (old.tokens() > 0) {
                    var _ = net.transition(
                            net.auxiliary(),
                            net.effect().take(old.place(), old.tokens()).when(atMost(old)),
                            triggers,
                            false);
                }
            }
        });
        copying.asMap().forEach((copy, transitions) -> {
            List<Name> triggers = bundled(List.copyOf(transitions), copy.source());
            for (StValue value : valuesOf(copy.source())) {
                // The search has found that no copy meets any other value.
                if (has(copy.target(), value) && holding(copy.target(), value).tokens() > 0) {
                    Holding next = holding(copy.target(), value);
                    var _ = net.transition(
                            net.auxiliary(),
                            net.effect().put(next.place(), next.tokens()).when(is(copy.source(), value)),
                            triggers,
                            false);
                }
            }
        });
    }

    /** Many triggers for many values go through one relay, so that the net grows with their sum. */
    private List<Name> bundled(List<Name> triggers, Cell cell) {
        return triggers.size() > 2 && valuesOf(cell).size() > 2
                ? List.of(net.marker(net.auxiliary(), triggers, false))
                : triggers;
    }
}
