package org.reachline.property;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.reachline.model.Configuration;
import org.reachline.model.Model;
import org.reachline.model.StateFormula.Fires;
import org.reachline.model.Switch;
import org.reachline.model.Transition;
import org.reachline.model.canonical.PlaceFamilies;

/**
 * A model's <i>counters</i>: the tokens of a place, and of those that switches keep it as. A cycle that raises one also
 * lowers it, or resets it. Those that the model's largest numbers speak of come first. Not thread-safe.
 */
final class Counters {
    private final Model model;

    private final PlaceFamilies families;
    private final int[] order;

    /** The moves that may change a counter. */
    record Counter(Fires raising, Fires lowering, Set<Integer> resetting) {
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
        order = families.all()
                .boxed()
                .sorted(Comparator.comparingInt(place -> -largest[place]))
                .mapToInt(place -> place)
                .toArray();
    }

    int size() {
        return order.length;
    }

    Counter get(int index) {
        int counter = order[index];
        return new Counter(
                changing(counter, gain -> gain > 0),
                changing(counter, gain -> gain < 0),
                IntStream.range(0, model.switches().size())
                        .filter(change -> resets(model.switches().get(change), counter))
                        .boxed()
                        .collect(Collectors.toUnmodifiableSet()));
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

    private Fires changing(int counter, LongPredicate wanted) {
        return new Fires(IntStream.range(0, model.configurations().size())
                .mapToObj(configuration -> {
                    List<Transition> transitions =
                            model.configurations().get(configuration).transitions();
                    return IntStream.range(0, transitions.size())
                            .filter(index -> wanted.test(gain(counter, configuration, transitions.get(index))))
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
        return change.target() != Switch.OUTSIDE
                && (carried != placesIn(change.source(), counter) || carried != placesIn(change.target(), counter));
    }

    private long placesIn(int configuration, int counter) {
        return IntStream.range(
                        0, model.configurations().get(configuration).places().size())
                .filter(place -> families.of(configuration, place) == counter)
                .count();
    }
}
