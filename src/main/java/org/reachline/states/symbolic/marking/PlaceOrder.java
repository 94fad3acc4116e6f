package org.reachline.states.symbolic.marking;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.reachline.model.Instance;
import org.reachline.model.Switch;
import org.reachline.model.Transition;
import org.reachline.model.ordering.DisjointSets;
import org.reachline.model.ordering.Lineup;
import org.reachline.model.ordering.Orders;
import org.reachline.semantics.step.IndexedNet;
import org.reachline.semantics.step.Nets;

/**
 * The order of each configuration's places, which is that of their clocks in a diagram. Timed places come first, and those of
 * much shorter timers before the others. Then a line runs from its end to its start, and instances that signal each other
 * stand close. Places that a switch keeps have the same order on both sides of it. It depends only on the task. Immutable.
 */
public final class PlaceOrder {
    /** Numbers the places of all configurations through. */
    private final int[] firstOfConfiguration;

    private final DisjointSets kept;
    private final int[] classes;
    private final BitSet timedClasses = new BitSet();
    private final int[][] placesInOrder;
    private final int[][] positions;

    public PlaceOrder(Nets nets) {
        firstOfConfiguration = new int[nets.size() + 1];
        for (int configuration = 0; configuration < nets.size(); configuration++) {
            firstOfConfiguration[configuration + 1] = firstOfConfiguration[configuration]
                    + nets.get(configuration).placeCount();
        }
        kept = new DisjointSets(firstOfConfiguration[nets.size()]);
        for (Switch change : nets.task().model().switches()) {
            for (Switch.KeptPlace place : change.kept()) {
                kept.join(number(change.source(), place.source()), number(change.target(), place.target()));
            }
        }
        classes = IntStream.range(0, firstOfConfiguration[nets.size()])
                .map(kept::leastWith)
                .toArray();
        int[] instanceOfClass = instancesOfClasses(nets);
        int[][] groups = signalGroups(nets, instanceOfClass);
        int[] instanceRanks = Lineup.positions(classes.length, groups);
        int[] stages = stages(nets, instanceOfClass, groups);
        int[] magnitudes = magnitudesOfStops(nets, instanceOfClass);
        placesInOrder = new int[nets.size()][];
        positions = new int[nets.size()][];
        for (int index = 0; index < nets.size(); index++) {
            int configuration = index;
            IndexedNet net = nets.get(configuration);
            placesInOrder[configuration] = IntStream.range(0, net.placeCount())
                    .boxed()
                    .sorted(Comparator.<Integer, Boolean>comparing(place -> net.stop(place) == 0)
                            .thenComparingInt(place -> magnitudes[instanceOfClass[classOf(configuration, place)]])
                            .thenComparingInt(place -> -stages[instanceOfClass[classOf(configuration, place)]])
                            .thenComparingInt(place -> instanceRanks[instanceOfClass[classOf(configuration, place)]])
                            .thenComparingInt(place -> classOf(configuration, place)))
                    .mapToInt(Integer::intValue)
                    .toArray();
            IntStream.range(0, net.placeCount())
                    .filter(place -> net.stop(place) > 0)
                    .forEach(place -> timedClasses.set(classOf(configuration, place)));
            positions[configuration] = Orders.positions(placesInOrder[configuration]);
        }
    }

    /** Returns a number that a place shares with just those that it is kept as, over any switches. */
    public int classOf(int configuration, int place) {
        return classes[number(configuration, place)];
    }

    /** Whether a place has a clock, here or where it is kept. */
    public boolean isEverTimed(int configuration, int place) {
        return timedClasses.get(classOf(configuration, place));
    }

    /** Lies above every class. */
    public int classLimit() {
        return classes.length;
    }

    /** Callers do not change the array. */
    public int[] places(int configuration) {
        return placesInOrder[configuration];
    }

    /** Returns each place's position. Callers do not change the array. */
    public int[] positions(int configuration) {
        return positions[configuration];
    }

    private int number(int configuration, int place) {
        return firstOfConfiguration[configuration] + place;
    }

    private int[] stages(Nets nets, int[] instanceOfClass, int[][] groups) {
        MaterialFlow flow = new MaterialFlow(classes.length);
        for (int index = 0; index < nets.size(); index++) {
            int configuration = index;
            flow.add(nets.get(configuration), place -> instanceOfClass[classOf(configuration, place)]);
        }
        return flow.stages(groups);
    }

    /** Ranks the instances by their longest timers. A rank ends only where the next timer is at least twice as long. */
    private int[] magnitudesOfStops(Nets nets, int[] instanceOfClass) {
        long[] longest = new long[classes.length];
        for (int configuration = 0; configuration < nets.size(); configuration++) {
            IndexedNet net = nets.get(configuration);
            for (int place = 0; place < net.placeCount(); place++) {
                int instance = instanceOfClass[classOf(configuration, place)];
                longest[instance] = Math.max(longest[instance], net.stop(place));
            }
        }
        long[] stops = Arrays.stream(longest).distinct().sorted().toArray();
        int[] gapsBelow = new int[stops.length];
        for (int index = 1; index < stops.length; index++) {
            gapsBelow[index] = gapsBelow[index - 1] + (stops[index] >= 2 * stops[index - 1] ? 1 : 0);
        }
        return Arrays.stream(longest)
                .mapToInt(stop -> gapsBelow[Arrays.binarySearch(stops, stop)])
                .toArray();
    }

    /** Names the basic instance of each class by the least class in it. */
    private int[] instancesOfClasses(Nets nets) {
        DisjointSets together = new DisjointSets(classes.length);
        for (int configuration = 0; configuration < nets.size(); configuration++) {
            List<Instance> pending =
                    new ArrayList<>(nets.get(configuration).configuration().instances());
            while (!pending.isEmpty()) {
                Instance instance = pending.removeLast();
                pending.addAll(instance.children());
                for (int place : instance.places()) {
                    together.join(
                            classOf(configuration, place),
                            classOf(configuration, instance.places().getFirst()));
                }
            }
        }
        return IntStream.range(0, classes.length).map(together::leastWith).toArray();
    }

    /** Returns, for each transition, the instances that it changes, tests or is triggered by. */
    private int[][] signalGroups(Nets nets, int[] instanceOfClass) {
        List<int[]> groups = new ArrayList<>();
        for (int index = 0; index < nets.size(); index++) {
            int configuration = index;
            IndexedNet net = nets.get(configuration);
            for (Transition transition : net.configuration().transitions()) {
                IntStream driven = transition.triggers().stream()
                        .flatMap(List::stream)
                        .flatMapToInt(driver -> net.transition(driver).touchedPlaces());
                IntStream tested = transition.testedPlaces();
                int[] group = IntStream.concat(transition.touchedPlaces(), IntStream.concat(driven, tested))
                        .map(place -> instanceOfClass[classOf(configuration, place)])
                        .distinct()
                        .toArray();
                if (group.length > 1) {
                    Arrays.sort(group);
                    groups.add(group);
                }
            }
        }
        return groups.toArray(int[][]::new);
    }
}
