package org.reachline.property;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Configuration;
import org.reachline.model.Model;
import org.reachline.model.StateFormula.Fires;
import org.reachline.model.Switch;
import org.reachline.model.Transition;
import org.reachline.model.canonical.PlaceFamilies;

/**
 * A model's <i>counters</i>: the tokens of a place, and of those that switches keep it as. A cycle that raises one also
 * lowers it, or resets it. The clock of such places is a counter too, for as long as it runs: a cycle with a delayed step takes time,
 * and so raises it. Those that the model's largest numbers speak of come first. Not thread-safe.
 */
final class Counters {
    private final Model model;

    private final PlaceFamilies families;
    private final List<long[]> stops;
    private final List<Supplier<Counter>> order;

    /**
     * The moves that may change a counter.
     *
     * @param running is given for a clock. Outside these states, the raising steps leave it as it is.
     */
    record Counter(Fires raising, Fires lowering, Set<Integer> resetting, SetOperation.@Nullable Running running) {
        /** Returns steps that each cycle takes in turn, unless it resets the counter or has no lowering step. A clock may be set from 0 to 0. */
        List<Fires> onCycles() {
            return running == null ? List.of(lowering, raising, lowering) : List.of(lowering, lowering);
        }

        /** Takes those of some moves that leave it as it is. */
        MoveFilter unchangedBy(MoveFilter moves) {
            return moves.avoiding(raising).avoiding(lowering).barring(resetting);
        }
    }

    Counters(Model model) {
        this.model = model;
        families = new PlaceFamilies(model);
        int[] largest = new int[families.limit()];
        IntStream.range(0, model.configurations().size()).forEach(index -> noteNumbers(index, largest));
        stops = model.configurations().stream().map(Configuration::clockStops).toList();
        long[] longest = new long[families.limit()];
        for (int configuration = 0; configuration < stops.size(); configuration++) {
            for (int place = 0; place < stops.get(configuration).length; place++) {
                int family = families.of(configuration, place);
                longest[family] = Math.max(longest[family], stops.get(configuration)[place]);
            }
        }
        record Ranked(long number, Supplier<Counter> counter) {}
        order = Stream.concat(
                        families.all().mapToObj(family -> new Ranked(largest[family], () -> tokens(family))),
                        families.all()
                                .filter(family -> longest[family] > 1)
                                .mapToObj(family -> new Ranked(longest[family], () -> clock(family))))
                .sorted(Comparator.comparingLong(ranked -> -ranked.number()))
                .map(Ranked::counter)
                .toList();
    }

    int size() {
        return order.size();
    }

    Counter get(int index) {
        return order.get(index).get();
    }

    private Counter tokens(int family) {
        return new Counter(
                steps((configuration, transition) -> gain(family, configuration, transition) > 0),
                steps((configuration, transition) -> gain(family, configuration, transition) < 0),
                switches(change -> resets(change, family)),
                null);
    }

    private Counter clock(int family) {
        List<List<Integer>> places = IntStream.range(0, stops.size())
                .mapToObj(configuration -> placesIn(configuration, family))
                .toList();
        return new Counter(
                steps((_, transition) -> MoveFilter.isDelayed(transition)),
                steps((configuration, transition) ->
                        transition.touchedPlaces().anyMatch(places.get(configuration)::contains)),
                switches(change -> resets(change, family) || setsClockBack(change, family)),
                new SetOperation.Running(places));
    }

    /** The clock may also pass to another place of the family, or to one where it stops sooner or later. */
    private boolean setsClockBack(Switch change, int family) {
        return placesIn(change.source(), family).size() > 1
                || change.kept().stream()
                        .filter(kept -> families.of(change.source(), kept.source()) == family)
                        .anyMatch(kept -> !kept.keepsClock()
                                || stops.get(change.source())[kept.source()]
                                        != stops.get(change.target())[kept.target()]);
    }

    private Set<Integer> switches(Predicate<Switch> wanted) {
        return IntStream.range(0, model.switches().size())
                .filter(index -> model.switches().get(index).target() != Switch.OUTSIDE
                        && wanted.test(model.switches().get(index)))
                .boxed()
                .collect(Collectors.toUnmodifiableSet());
    }

    private void noteNumbers(int configuration, int[] largest) {
        Configuration net = model.configurations().get(configuration);
        BiConsumer<Integer, Integer> note = (place, number) -> {
            int counter = families.of(configuration, place);
            largest[counter] = Math.max(largest[counter], number);
        };
        IntStream.range(0, net.places().size())
                .forEach(place -> note.accept(place, net.places().get(place).tokens()));
        for (Transition transition : net.transitions()) {
            transition.takes().forEach(take -> note.accept(take.place(), take.weight()));
            transition.puts().forEach(put -> note.accept(put.place(), put.weight()));
            transition
                    .tests()
                    .filter(test -> test.place() != Transition.Test.NO_PLACE)
                    .forEach(test -> note.accept(test.place(), test.threshold()));
        }
    }

    private Fires steps(BiPredicate<Integer, Transition> wanted) {
        return new Fires(IntStream.range(0, model.configurations().size())
                .mapToObj(configuration -> {
                    List<Transition> transitions =
                            model.configurations().get(configuration).transitions();
                    return IntStream.range(0, transitions.size())
                            .filter(index -> wanted.test(configuration, transitions.get(index)))
                            .boxed()
                            .toList();
                })
                .toList());
    }

    private long gain(int counter, int configuration, Transition transition) {
        return transition.puts().stream()
                        .filter(put -> families.of(configuration, put.place()) == counter)
                        .mapToLong(Transition.Put::weight)
                        .sum()
                - transition.takes().stream()
                        .filter(take -> families.of(configuration, take.place()) == counter)
                        .mapToLong(Transition.Take::weight)
                        .sum();
    }

    private boolean resets(Switch change, int counter) {
        long carried = change.kept().stream()
                .filter(place -> families.of(change.source(), place.source()) == counter)
                .count();
        return carried != placesIn(change.source(), counter).size()
                || carried != placesIn(change.target(), counter).size();
    }

    private List<Integer> placesIn(int configuration, int counter) {
        return IntStream.range(
                        0, model.configurations().get(configuration).places().size())
                .filter(place -> families.of(configuration, place) == counter)
                .boxed()
                .toList();
    }
}
