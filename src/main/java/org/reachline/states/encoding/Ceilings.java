package org.reachline.states.encoding;

import com.google.common.math.LongMath;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.reachline.model.State;
import org.reachline.model.Switch;
import org.reachline.model.Transition;
import org.reachline.model.ordering.DisjointSets;
import org.reachline.semantics.step.Nets;
import org.reachline.states.encoding.structure.Structure;

/**
 * Gives each place a number of tokens that the model explains: a bound that its arcs prove, or else the sum of all numbers
 * that are written beside it and the places that it is joined to, by arcs, events and {@code keep}. Batches of batches
 * multiply, so that sum counts times each of those numbers but the largest. Not thread-safe.
 *
 * <p>Only finitely many states stay under the ceilings, so an unbounded task passes them. A bounded one seldom does.
 */
public final class Ceilings {
    private static final int SLACK = 64;

    private final Nets nets;
    private final int[] firstPlaces;
    private final DisjointSets joined;

    /** By the least place of those that are joined. */
    private final long[] sums;

    private final long[] largest;
    private final long[] factors;

    private final Map<Integer, Structure> structures = new HashMap<>();

    public Ceilings(Nets nets) {
        this.nets = nets;
        firstPlaces = new int[nets.size() + 1];
        for (int configuration = 0; configuration < nets.size(); configuration++) {
            firstPlaces[configuration + 1] =
                    firstPlaces[configuration] + nets.get(configuration).placeCount();
        }
        joined = new DisjointSets(firstPlaces[nets.size()]);
        sums = new long[firstPlaces[nets.size()]];
        largest = new long[sums.length];
        factors = new long[sums.length];
        Arrays.fill(factors, 1);
        for (int configuration = 0; configuration < nets.size(); configuration++) {
            joinPlaces(configuration);
        }
        for (int configuration = 0; configuration < nets.size(); configuration++) {
            addNumbers(configuration);
        }
    }

    /** Whether no place of a reachable state is above its ceiling. */
    public boolean explain(State state) {
        int configuration = state.configuration();
        for (int place = 0; place < state.marking().length; place++) {
            int least = joined.leastWith(firstPlaces[configuration] + place);
            if (state.marking()[place] - SLACK > LongMath.saturatedMultiply(sums[least], factors[least])
                    && structureOf(configuration).bound(place) == Structure.UNKNOWN) {
                return false;
            }
        }
        return true;
    }

    private Structure structureOf(int configuration) {
        return structures.computeIfAbsent(configuration, _ -> new Structure(nets, configuration));
    }

    private void joinPlaces(int configuration) {
        int first = firstPlaces[configuration];
        List<Transition> transitions = nets.get(configuration).configuration().transitions();
        for (Transition transition : transitions) {
            transition.touchedPlaces().findFirst().ifPresent(home -> {
                transition.touchedPlaces().forEach(place -> joined.join(first + home, first + place));
                transition.triggers().stream()
                        .flatMap(List::stream)
                        .flatMapToInt(driver -> transitions.get(driver).touchedPlaces())
                        .forEach(place -> joined.join(first + home, first + place));
            });
        }
        for (int index : nets.switchesFrom(configuration)) {
            Switch change = nets.switchAt(index);
            change.kept()
                    .forEach(kept -> joined.join(first + kept.source(), firstPlaces[change.target()] + kept.target()));
        }
    }

    private void addNumbers(int configuration) {
        int first = firstPlaces[configuration];
        int[] declared = nets.declared(configuration).marking();
        for (int place = 0; place < declared.length; place++) {
            add(first + place, declared[place]);
        }
        for (Transition transition : nets.get(configuration).configuration().transitions()) {
            transition.takes().forEach(take -> add(first + take.place(), take.weight()));
            transition.puts().forEach(put -> add(first + put.place(), put.weight()));
            transition
                    .tests()
                    .filter(test -> test.place() != Transition.Test.NO_PLACE)
                    .forEach(test -> add(first + test.place(), test.threshold()));
        }
        for (int index : nets.switchesFrom(configuration)) {
            nets.switchAt(index).guard().comparisons().forEach(comparison -> {
                long constant = Math.abs(
                        comparison.left().constant() - comparison.right().constant());
                Stream.of(comparison.left(), comparison.right())
                        .flatMap(side -> side.places().stream())
                        .forEach(place -> add(first + place, constant));
            });
        }
    }

    private void add(int place, long number) {
        int least = joined.leastWith(place);
        sums[least] = LongMath.saturatedAdd(sums[least], number);
        factors[least] = LongMath.saturatedMultiply(factors[least], Math.max(1, Math.min(largest[least], number)));
        largest[least] = Math.max(largest[least], number);
    }
}
