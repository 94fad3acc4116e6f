package org.reachline.proof;

import static org.reachline.proof.StationGraph.both;
import static org.reachline.proof.StationGraph.without;
import static org.reachline.proof.cover.CoverQuery.NONE;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.model.Formula;
import org.reachline.model.Transition;
import org.reachline.proof.cover.Logic;
import org.reachline.proof.line.LineCondition;
import org.reachline.proof.line.ModeOfLine;

/**
 * Follows back what the response of a wait lacks in a {@link LateMarking}: from each transition to those that could bring its tokens, its condition
 * or its event. That ends where the slice does, or in a station whose interface hides the rest. Immutable.
 */
final class Holdups {
    private final LateMarking late;
    private final ModeOfLine mode;
    private final BitSet aside;
    private final BitSet met = new BitSet();
    private final Deque<Integer> pending = new ArrayDeque<>();
    private final BitSet hiding = new BitSet();
    private final List<Holdup> found = new ArrayList<>();

    /**
     * A station of the slice that holds the response up.
     *
     * @param transition the one that waits, or {@link org.reachline.proof.cover.CoverQuery#NONE} if an interface hides it
     * @param awaited the stations outside the slice that this needs
     */
    record Holdup(int station, int transition, BitSet awaited) {}

    /**
     * @param steps those that are the response, as is each marking with the state
     * @param aside stations that are waited for only to end their turns
     */
    Holdups(LateMarking late, List<Integer> steps, LineCondition state, BitSet aside) {
        this.late = late;
        this.aside = aside;
        mode = late.line.mode(late.mode);
        steps.forEach(this::add);
        need(state, new BitSet());
        while (!pending.isEmpty()) {
            follow(pending.remove());
        }
    }

    /** Returns the nearest to the response first. */
    List<Holdup> all() {
        return found;
    }

    /** Returns the stations for which the tokens that the response needs may be taken away, as the other users of an arbiter. */
    BitSet competitors() {
        BitSet stations = new BitSet();
        met.stream()
                .boxed()
                .flatMap(late::rivalsOf)
                .distinct()
                .map(late::neededBy)
                .forEach(stations::or);
        return stations;
    }

    /**
     * Returns, by exact station, the transitions by which stations outside the slice take those tokens. Stations that are set aside never join the
     * slice, so their grants count even if the late marking is past them.
     */
    SortedMap<Integer, List<Integer>> grantsToOthers() {
        return IntStream.range(0, mode.stationOf().length)
                .filter(index -> late.isExact(mode.stationOf()[index]))
                .boxed()
                .flatMap(own -> met.get(own)
                        ? late.rivalsOf(own)
                        : late.neededBy(own).intersects(late.slice)
                                ? late.rivalsOf(own)
                                        .filter(rival -> late.neededBy(rival).intersects(aside))
                                : Stream.empty())
                .distinct()
                .filter(rival -> !without(late.neededBy(rival), late.slice).isEmpty())
                .collect(Collectors.groupingBy(index -> mode.stationOf()[index], TreeMap::new, Collectors.toList()));
    }

    private void add(int transition) {
        if (!met.get(transition)) {
            met.set(transition);
            pending.add(transition);
        }
    }

    private void follow(int transition) {
        LineCondition tokens = late.line.hasTokens(late.mode, transition);
        BitSet awaited = new BitSet();
        need(tokens, awaited);
        if (!late.surely(tokens.negated())) {
            LineCondition guard = mode.guards().get(transition);
            need(guard, awaited);
            if (!late.surely(guard.negated())) {
                driversOf(transition).forEach(driver -> needDriver(driver, awaited));
            }
        }
        awaited.andNot(choosingFor(transition));
        if (awaited.intersects(aside) && !late.endsTurn(transition)) {
            awaited.andNot(aside);
        }
        if (!awaited.isEmpty()) {
            found.add(new Holdup(mode.stationOf()[transition], transition, awaited));
        }
    }

    /** Returns the stations that only choose between a transition and a rival, as a user does that is served or skipped. */
    private BitSet choosingFor(int transition) {
        BitSet choosing = new BitSet();
        mode.guards()
                .get(transition)
                .forEachPart(own -> late.rivalsOf(transition)
                        .forEach(rival -> mode.guards().get(rival).forEachPart(other -> {
                            if (isOpposite(own.formula(), other.formula())) {
                                choosing.or(own.stations());
                            }
                        })));
        return choosing;
    }

    private static boolean isOpposite(Formula one, Formula other) {
        return Logic.toGuard(one).negated().equals(Logic.toGuard(other));
    }

    /** Of several senders, those that the slice does not let send are none to wait for. */
    private List<Integer> driversOf(int transition) {
        List<Integer> all = mode.net().transitions().get(transition).triggers().stream()
                .flatMap(List::stream)
                .toList();
        List<Integer> free = all.stream()
                .filter(driver -> !late.surely(mode.guards().get(driver).negated()))
                .toList();
        return free.isEmpty() ? all : free;
    }

    private void needDriver(int driver, BitSet awaited) {
        if (late.slice.get(mode.stationOf()[driver])) {
            add(driver);
        } else {
            awaited.set(mode.stationOf()[driver]);
        }
    }

    /** Of the parts that must all hold, those that surely do not come before those that may. */
    private void need(LineCondition condition, BitSet awaited) {
        if (late.surely(condition)) {
            return;
        }
        switch (condition) {
            case LineCondition.Junction junction -> {
                boolean fails = late.surely(condition.negated());
                junction.operands().stream()
                        .filter(operand -> !fails || late.surely(operand.negated()))
                        .forEach(operand -> need(operand, awaited));
            }
            case LineCondition.Part part -> {
                awaited.or(without(part.stations(), late.slice));
                both(part.stations(), late.slice).stream().forEach(station -> needOf(station, part));
            }
        }
    }

    private void needOf(int station, LineCondition.Part part) {
        if (late.isExact(station)) {
            needChange(part.formula(), true, station);
        } else if (!hiding.get(station)) {
            hiding.set(station);
            mode.transitionsOf().get(station).stream()
                    .filter(index -> late.neededBy(index).intersects(late.slice)
                            && late.surely(late.line.hasTokens(late.mode, index)))
                    .forEach(this::add);
            found.add(new Holdup(station, NONE, new BitSet()));
        }
    }

    /** Adds the transitions of an exact station that bring a formula nearer to a value. */
    private void needChange(Formula formula, boolean value, int station) {
        if (late.surely(late.line.conditionOver(value ? formula : Logic.not(formula)))) {
            return;
        }
        switch (formula) {
            case Formula.Not(Formula operand) -> needChange(operand, !value, station);
            case Formula.And(List<Formula> operands) -> operands.forEach(one -> needChange(one, value, station));
            case Formula.Or(List<Formula> operands) -> operands.forEach(one -> needChange(one, value, station));
            case Formula.Comparison test ->
                mode.transitionsOf().get(station).stream()
                        .filter(index -> helps(mode.net().transitions().get(index), test, value))
                        .forEach(this::add);
        }
    }

    private boolean helps(Transition transition, Formula.Comparison test, boolean value) {
        long gain = gainOf(transition, test.left()) - gainOf(transition, test.right());
        return gain != 0 && (test.relation() != Formula.Relation.AT_LEAST || (gain > 0) == value);
    }

    private long gainOf(Transition transition, Formula.Sum sum) {
        IntPredicate counts = place -> sum.places().contains(mode.linePlaces()[place]);
        return transition.puts().stream()
                        .filter(put -> counts.test(put.place()))
                        .mapToLong(Transition.Put::weight)
                        .sum()
                - transition.takes().stream()
                        .filter(take -> counts.test(take.place()))
                        .mapToLong(Transition.Take::weight)
                        .sum();
    }
}
