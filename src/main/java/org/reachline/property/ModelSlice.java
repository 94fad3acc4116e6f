package org.reachline.property;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.reachline.model.Configuration;
import org.reachline.model.Formula;
import org.reachline.model.Model;
import org.reachline.model.State;
import org.reachline.model.StateFormula;
import org.reachline.model.Switch;
import org.reachline.model.TokenCondition;
import org.reachline.model.Transition;
import org.reachline.semantics.interpreter.SearchBudget;

/**
 * The part of a model that some formulas read, as a small model that can do all that this part does in the whole one, and more.
 *
 * <p>With a place, it has all that changes the place: the transitions on it, their other places, their drivers, and the places from
 * which switches fill it. So it depends on the rest only through guards, and loses those. A transition or a switch that has lost
 * a part of its guard may happen, and never must. Each configuration's last transition does nothing, and stands for the steps
 * of the rest. So each path of the whole model, {@link #project projected}, is one of the slice with the same waits.
 */
final class ModelSlice {
    private static final long WORK_PER_TRANSITION = 16;

    final Model model;

    /** For each configuration, the places of the whole model that it has, in ascending order. */
    private final List<int[]> places;

    ModelSlice(Model whole, List<StateFormula.Marking> formulas, SearchBudget budget) {
        List<BitSet> kept = new ArrayList<>();
        List<BitSet> transitions = new ArrayList<>();
        for (int index = 0; index < whole.configurations().size(); index++) {
            kept.add(new BitSet());
            transitions.add(new BitSet());
            for (StateFormula.Marking formula : formulas) {
                formula.formulas().get(index).places().forEach(kept.getLast()::set);
            }
        }
        List<Switch> switches = whole.switches().stream()
                .filter(change -> change.target() != Switch.OUTSIDE)
                .toList();
        for (long before = -1; before != size(kept) + size(transitions); ) {

            before = size(kept) + size(transitions);
            for (int index = 0; index < kept.size(); index++) {
                budget.spend(WORK_PER_TRANSITION
                        * whole.configurations().get(index).transitions().size());
                addCauses(whole.configurations().get(index), kept.get(index), transitions.get(index));
            }
            for (Switch change : switches) {
                change.kept().stream()
                        .filter(place -> kept.get(change.target()).get(place.target()))
                        .forEach(place -> kept.get(change.source()).set(place.source()));
            }
        }
        places = kept.stream().map(set -> set.stream().toArray()).toList();
        List<Configuration> nets = IntStream.range(0, kept.size())
                .mapToObj(index -> cut(
                        whole.configurations().get(index),
                        places.get(index),
                        transitions.get(index).stream().toArray()))
                .toList();
        model = new Model(nets, Lists.transform(switches, this::cut), whole.rules(), whole.initial());
    }

    State project(State state) {
        State part = state.select(places.get(state.configuration()));
        return new State(state.configuration(), part.marking(), part.clocks());
    }

    /** Returns one of its formulas for its own states. */
    StateFormula.Marking project(StateFormula.Marking formula) {
        return new StateFormula.Marking(IntStream.range(0, places.size())
                .mapToObj(index -> cut(formula.formulas().get(index), places.get(index), true))
                .toList());
    }

    private static long size(List<BitSet> sets) {
        return sets.stream().mapToLong(BitSet::cardinality).sum();
    }

    /** A forced transition joins a step just if its guard holds, so it cannot lose a part of that. Constant places cost nothing. */
    private static void addCauses(Configuration net, BitSet places, BitSet transitions) {
        BitSet changing = new BitSet();
        net.transitions().forEach(transition -> transition.touchedPlaces().forEach(changing::set));
        for (int index = 0; index < net.transitions().size(); index++) {
            Transition transition = net.transitions().get(index);
            if (transitions.get(index) || transition.touchedPlaces().anyMatch(places::get)) {
                transitions.set(index);
                transition.touchedPlaces().forEach(places::set);
                transition.triggers().forEach(drivers -> drivers.forEach(transitions::set));
                transition
                        .testedPlaces()
                        .filter(place -> !transition.spontaneous() || !changing.get(place))
                        .forEach(places::set);
            }
        }
    }

    private static Configuration cut(Configuration net, int[] places, int[] transitions) {
        List<Transition> kept = new ArrayList<>();
        for (int index : transitions) {
            Transition whole = net.transitions().get(index);
            List<TokenCondition> guard = whole.guard().stream()
                    .filter(part -> part.places().allMatch(place -> indexOf(place, places) >= 0))
                    .map(part -> part.renumbered(place -> indexOf(place, places)))
                    .toList();
            kept.add(new Transition(
                    whole.name(),
                    Lists.transform(
                            whole.takes(),
                            take -> new Transition.Take(
                                    indexOf(take.place(), places), take.weight(), take.earliest(), take.latest())),
                    Lists.transform(
                            whole.puts(), put -> new Transition.Put(indexOf(put.place(), places), put.weight())),
                    guard,
                    Lists.transform(
                            whole.triggers(),
                            drivers -> Lists.transform(drivers, driver -> indexOf(driver, transitions))),
                    whole.needsAllTriggers(),
                    whole.anytime() || guard.size() < whole.guard().size(),
                    whole.location()));
        }
        kept.add(new Transition("rest", List.of(), List.of(), List.of(), List.of(), false, true, net.location()));
        return new Configuration(
                net.name(),
                Arrays.stream(places).mapToObj(net.places()::get).toList(),
                kept,
                List.of(),
                List.of(),
                net.location());
    }

    private Switch cut(Switch change) {
        int[] from = places.get(change.source());
        int[] to = places.get(change.target());
        return new Switch(
                change.name(),
                change.source(),
                change.target(),
                cut(change.guard(), from, true),
                change.kept().stream()
                        .filter(kept -> indexOf(kept.target(), to) >= 0)
                        .map(kept -> new Switch.KeptPlace(
                                indexOf(kept.source(), from), indexOf(kept.target(), to), kept.keepsClock()))
                        .toList(),
                false,
                change.urgent() && change.guard().places().allMatch(place -> indexOf(place, from) >= 0),
                false,
                change.location());
    }

    /** Comparisons of other places get the value that speaks for the formula having this one. */
    private static Formula cut(Formula formula, int[] places, boolean value) {
        return switch (formula) {
            case Formula.Not not -> new Formula.Not(cut(not.operand(), places, !value));
            case Formula.And and -> new Formula.And(cut(and.operands(), places, value));
            case Formula.Or or -> new Formula.Or(cut(or.operands(), places, value));
            case Formula.Comparison test
            when test.places().allMatch(place -> indexOf(place, places) >= 0) ->
                new Formula.Comparison(cut(test.left(), places), test.relation(), cut(test.right(), places));
            case Formula.Comparison _ -> value ? Formula.always() : new Formula.Not(Formula.always());
        };
    }

    private static List<Formula> cut(List<Formula> formulas, int[] places, boolean value) {
        return formulas.stream().map(formula -> cut(formula, places, value)).toList();
    }

    private static Formula.Sum cut(Formula.Sum sum, int[] places) {
        return new Formula.Sum(
                sum.places().stream().map(place -> indexOf(place, places)).toList(), sum.constant());
    }

    private static int indexOf(int member, int[] ascending) {
        return Arrays.binarySearch(ascending, member);
    }
}
