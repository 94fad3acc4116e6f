package org.reachline.property;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.graph.Traverser;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.model.Configuration;
import org.reachline.model.Formula;
import org.reachline.model.Model;
import org.reachline.model.Place;
import org.reachline.model.State;
import org.reachline.model.StateFormula;
import org.reachline.model.Switch;
import org.reachline.model.TokenCondition;
import org.reachline.model.Transition;
import org.reachline.semantics.interpreter.SearchBudget;

/**
 * The part of a model that some formulas read, as a small model that can do all that this part does in the whole one, and more.
 *
 * <p>With a place, it has the transitions on it and their other places, and the places from which switches fill it. It also has the
 * drivers of those transitions, but not their places. A transition or a switch that has lost a place, also of its guard, is <i>loose</i>:
 * it may happen, and never must. A loose forced transition competes for a token with a twin that does nothing. Each configuration's
 * last transition does nothing either, and stands for the steps of the rest. So each path of the whole model, {@link #project
 * projected}, is one of the slice with the same waits.
 */
final class ModelSlice {
    private static final long WORK_PER_TRANSITION = 16;

    final Model model;
    private final Model whole;
    /** For each configuration, the places of the whole model that it has, in ascending order. The twins' places follow those. */
    private final List<int[]> places;
    /** The same for the transitions. */
    private final List<int[]> transitions;

    /** {@code kept} has some places of each configuration, and gains those that come with them. */
    private ModelSlice(Model whole, List<BitSet> kept, SearchBudget budget) {
        this.whole = whole;
        List<BitSet> firing = Stream.generate(BitSet::new).limit(kept.size()).toList();
        for (long before = -1; before != size(kept) + size(firing); ) {
            before = size(kept) + size(firing);
            for (int index = 0; index < kept.size(); index++) {
                Configuration net = whole.configurations().get(index);
                budget.spend(WORK_PER_TRANSITION * net.transitions().size());
                addCauses(net, kept.get(index), firing.get(index));
            }
            for (Switch change : whole.switches()) {
                change.kept().stream()
                        .filter(place -> change.target() != Switch.OUTSIDE
                                && kept.get(change.target()).get(place.target()))
                        .forEach(place -> kept.get(change.source()).set(place.source()));
            }
        }
        places = kept.stream().map(set -> set.stream().toArray()).toList();
        transitions = firing.stream().map(set -> set.stream().toArray()).toList();
        List<Configuration> nets = IntStream.range(0, kept.size())
                .mapToObj(index -> cut(whole.configurations().get(index), places.get(index), transitions.get(index)))
                .toList();
        model = new Model(nets, Lists.transform(whole.switches(), this::cut), whole.rules(), whole.initial());
    }

    static ModelSlice of(Model whole, List<StateFormula.Marking> formulas, SearchBudget budget) {
        List<BitSet> kept = new ArrayList<>();
        for (int index = 0; index < whole.configurations().size(); index++) {
            kept.add(new BitSet());
            for (StateFormula.Marking formula : formulas) {
                formula.formulas().get(index).places().forEach(kept.getLast()::set);
            }
        }
        return new ModelSlice(whole, kept, budget);
    }

    /**
     * Returns a slice in which some transitions and their drivers are loose no more, or nothing if none of them is loose.
     *
     * @param wanted gets the index of a configuration, and one of its transitions in this slice
     */
    Optional<ModelSlice> tightening(BiPredicate<Integer, Transition> wanted, SearchBudget budget) {
        List<BitSet> kept = new ArrayList<>();
        for (int index = 0; index < places.size(); index++) {
            List<Transition> all = whole.configurations().get(index).transitions();
            List<Integer> chosen = new ArrayList<>();
            for (int own = 0; own < transitions.get(index).length; own++) {
                if (wanted.test(
                        index, model.configurations().get(index).transitions().get(own))) {
                    chosen.add(transitions.get(index)[own]);
                }
            }
            kept.add(new BitSet());
            Arrays.stream(places.get(index)).forEach(kept.getLast()::set);
            Traverser.<Integer>forGraph(
                            forced -> Iterables.concat(all.get(forced).triggers()))
                    .breadthFirst(chosen)
                    .forEach(tight -> placesOf(all.get(tight)).forEach(kept.getLast()::set));
        }
        return size(kept) > places.stream().mapToLong(own -> own.length).sum()
                ? Optional.of(new ModelSlice(whole, kept, budget))
                : Optional.empty();
    }

    /** Whether one of its transitions takes tokens of the whole model, and all from some of its places. */
    boolean takesOnly(int configuration, Transition transition, BitSet some) {
        return transition.takes().stream().anyMatch(take -> take.place() < places.get(configuration).length)
                && transition.takes().stream().allMatch(take -> some.get(take.place()));
    }

    State project(State state) {
        State part = State.declared(model, state.configuration());
        State known = state.select(places.get(state.configuration()));
        System.arraycopy(known.marking(), 0, part.marking(), 0, known.marking().length);
        System.arraycopy(known.clocks(), 0, part.clocks(), 0, known.clocks().length);
        return part;
    }

    /** Returns the formula of the markings of the whole model that are projected to that of one of its states. */
    Formula markingsLike(State own) {
        return Formula.having(places.get(own.configuration()), own.marking());
    }

    /** Returns the highest clock of each place of the whole model, among the states that are projected to some of one configuration. */
    long[] highestClocks(List<State> own) {
        int configuration = own.getFirst().configuration();
        long[] clocks = whole.configurations().get(configuration).clockStops();
        int[] known = places.get(configuration);
        IntStream.range(0, known.length)
                .forEach(place -> clocks[known[place]] = own.stream()
                        .mapToLong(state -> state.clocks()[place])
                        .max()
                        .orElseThrow());
        return clocks;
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

    private static IntStream placesOf(Transition transition) {
        return IntStream.concat(transition.touchedPlaces(), transition.testedPlaces());
    }

    /** The constant places of guards cost nothing. */
    private static void addCauses(Configuration net, BitSet places, BitSet transitions) {
        BitSet changing = new BitSet();
        net.transitions().forEach(transition -> transition.touchedPlaces().forEach(changing::set));
        for (int index = 0; index < net.transitions().size(); index++) {
            Transition transition = net.transitions().get(index);
            if (transition.touchedPlaces().anyMatch(places::get)) {
                transitions.set(index);
                transition.touchedPlaces().forEach(places::set);
            }
            if (transitions.get(index)) {
                transition.triggers().forEach(drivers -> drivers.forEach(transitions::set));
                transition.testedPlaces().filter(place -> !changing.get(place)).forEach(places::set);
            }
        }
    }

    private static Configuration cut(Configuration net, int[] places, int[] transitions) {
        List<Place> own = new ArrayList<>(
                Arrays.stream(places).mapToObj(net.places()::get).toList());
        List<Transition> kept = new ArrayList<>();
        List<Transition> twins = new ArrayList<>();
        for (int index : transitions) {
            Transition whole = net.transitions().get(index);
            List<Transition.Take> takes = new ArrayList<>();
            List<Transition.Put> puts = new ArrayList<>();
            List<List<Integer>> triggers = Lists.transform(
                    whole.triggers(), drivers -> Lists.transform(drivers, driver -> indexOf(driver, transitions)));
            boolean loose = placesOf(whole).anyMatch(place -> indexOf(place, places) < 0);
            if (loose && !whole.spontaneous()) {
                takes.add(new Transition.Take(own.size(), 1, 0, Transition.Take.INFINITY));
                puts.add(new Transition.Put(own.size(), 1));
                own.add(new Place("choice", 1));
                twins.add(new Transition(
                        "twin", takes, puts, List.of(), triggers, whole.needsAllTriggers(), false, whole.location()));
            }
            if (whole.touchedPlaces().allMatch(place -> indexOf(place, places) >= 0)) {
                whole.takes()
                        .forEach(take -> takes.add(new Transition.Take(
                                indexOf(take.place(), places), take.weight(), take.earliest(), take.latest())));
                whole.puts().forEach(put -> puts.add(new Transition.Put(indexOf(put.place(), places), put.weight())));
            }
            List<TokenCondition> guard = whole.guard().stream()
                    .filter(part -> part.places().allMatch(place -> indexOf(place, places) >= 0))
                    .map(part -> part.renumbered(place -> indexOf(place, places)))
                    .toList();
            boolean anytime = whole.anytime() || (loose && whole.spontaneous());
            kept.add(new Transition(
                    whole.name(), takes, puts, guard, triggers, whole.needsAllTriggers(), anytime, whole.location()));
        }
        kept.addAll(twins);
        kept.add(new Transition("rest", List.of(), List.of(), List.of(), List.of(), false, true, net.location()));
        return new Configuration(net.name(), own, kept, List.of(), List.of(), net.location());
    }

    private Switch cut(Switch change) {
        int[] from = places.get(change.source());
        int[] to = change.target() == Switch.OUTSIDE ? new int[0] : places.get(change.target());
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
