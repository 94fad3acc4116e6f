package org.reachline.compose.layout;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.compose.diagram.Meter;
import org.reachline.compose.layout.KeptInstanceGroups.Site;
import org.reachline.model.Configuration;
import org.reachline.model.Instance;
import org.reachline.model.Model;
import org.reachline.model.ordering.Hypergraph;
import org.reachline.model.ordering.LinearOrder;
import org.reachline.semantics.space.Component;
import org.reachline.semantics.space.Input;
import org.reachline.semantics.space.SpaceLimitException;
import org.reachline.semantics.space.Spaces;

/**
 * Lays out a modular task. An instance is one level if its space is small, and is split into its children if not. Kept
 * instances get the same grain and the same order in all configurations, so a switch maps level to level.
 */
final class ComponentLayouts {
    private static final int WORK_PER_LOOK_UP = 1 << 14;
    private static final int MOST_LIFTED = 14;
    private static final int FIRST_LIFT = TaskLayouts.HUB_ON_TOP + 2;

    private final Model model;
    private final Spaces spaces;
    private final Grain grain;

    private final KeptInstanceGroups kinship;
    private final TokenCeiling ceiling;
    private final List<List<Part>> families = new ArrayList<>();
    private final Hypergraph graph;
    private final int[] usual;

    /** The families that have an order of their own, in which they lie on top. */
    private final int[] liftable;

    /** The family with the most signals, of those that change and are no clocks. */
    private final Optional<Integer> hub;

    private boolean clocksAlwaysLast;

    private record Part(Site site, Component component, Optional<Spaces.Found> found) {
        boolean startsBusy() {
            return !component.startsAtRest();
        }

        boolean isConstant() {
            return found.filter(known -> known.space().size() == 1).isPresent();
        }

        /** A part without transitions waits for ever. */
        long longestWait(long[] clockStops) {
            return component.transitions().isEmpty()
                    ? Long.MAX_VALUE
                    : component.places().stream()
                            .mapToLong(place -> clockStops[place])
                            .max()
                            .orElse(0);
        }

        boolean isClock() {
            return component.inputs().isEmpty()
                    && found.filter(known -> !known.space().canRest()).isPresent();
        }
    }

    ComponentLayouts(Model model, Spaces spaces, Grain grain, Meter meter) {
        this.model = model;
        this.spaces = spaces;
        this.grain = grain;

        kinship = new KeptInstanceGroups(model);
        ceiling = TokenCeiling.of(model);
        kinship.topLevel().forEach(family -> divide(family, meter));
        List<Hypergraph.Layer> layers = configurations().map(this::signals).toList();
        graph = new Hypergraph(families.size(), layers);
        usual = oriented(graph);
        int[] changing =
                Arrays.stream(usual).filter(having(Part::isConstant).negate()).toArray();
        int[] signalCounts = new int[families.size()];
        layers.forEach(
                layer -> layer.edges().stream().flatMapToInt(Arrays::stream).forEach(end -> signalCounts[end]++));
        hub = Arrays.stream(changing)
                .filter(having(Part::isClock).negate())
                .boxed()
                .max(Comparator.comparingInt(family -> signalCounts[family]));
        int count = Math.min(changing.length, MOST_LIFTED);
        liftable = IntStream.range(0, count)
                .map(index -> changing[index * changing.length / count])
                .toArray();
    }

    /** Whether every level has a complete space. */
    boolean allComplete() {
        return families.stream()
                .flatMap(List::stream)
                .allMatch(part -> part.found().isPresent());
    }

    /** From now on, the clocks also come last in the layouts that lift a family other than the hub. */
    void putClocksLast() {
        clocksAlwaysLast = true;
    }

    boolean has(int number) {
        return number < FIRST_LIFT + 2 * liftable.length;
    }

    /** Returns a layout for each configuration. */
    List<LevelLayout> layouts(int number, Meter meter, LevelLayout.Observer observer) {
        int[] order = order(number);
        return configurations()
                .map(configuration -> layout(configuration, order, meter, observer))
                .toList();
    }

    /**
     * Number 0 is the usual order, and 1 has it upside down. From {@link TaskLayouts#HUB_ON_TOP} on, each pair has one family on
     * top, and the others either way up in the order that they would have without it. That cuts a ring open at this family, and
     * lifts a counter above the cycle that it counts.
     */
    private int[] order(int number) {
        if (number == TaskLayouts.SLOWEST_FIRST) {
            return slowestFirst();
        }
        if (number < TaskLayouts.HUB_ON_TOP) {
            return turned(usual, number == 1);
        }
        boolean upsideDown = (number - TaskLayouts.HUB_ON_TOP) % 2 == 1;
        if (number >= FIRST_LIFT) {
            int[] order = lifted(liftable[(number - FIRST_LIFT) / 2], upsideDown);
            return clocksAlwaysLast ? Orientation.withClocksLast(order, having(Part::isClock)) : order;
        }
        return hub.map(top -> Orientation.withClocksLast(lifted(top, upsideDown), having(Part::isClock)))
                .orElse(usual);
    }

    private int[] lifted(int top, boolean upsideDown) {
        int[] rest = Arrays.stream(oriented(graph.withoutEdgesAt(top)))
                .filter(family -> family != top)
                .toArray();
        return Ints.concat(new int[] {top}, turned(rest, upsideDown));
    }

    private static int[] turned(int[] order, boolean upsideDown) {
        return upsideDown ? Ints.toArray(Ints.asList(order).reversed()) : order;
    }

    private int[] slowestFirst() {
        List<long[]> stops =
                model.configurations().stream().map(Configuration::clockStops).toList();
        long[] waits = families.stream()
                .mapToLong(parts -> parts.stream()
                        .mapToLong(
                                part -> part.longestWait(stops.get(part.site().configuration())))
                        .max()
                        .orElseThrow())
                .toArray();
        return Arrays.stream(usual)
                .boxed()
                .sorted(Comparator.comparingLong(family -> -waits[family]))
                .mapToInt(Integer::intValue)
                .toArray();
    }

    private Stream<Integer> configurations() {
        return IntStream.range(0, model.configurations().size()).boxed();
    }

    private int[] oriented(Hypergraph signals) {
        return Orientation.of(signals, LinearOrder.of(signals), having(Part::startsBusy), having(Part::isClock));
    }

    private IntPredicate having(Predicate<Part> property) {
        return family -> families.get(family).stream().anyMatch(property);
    }

    private void divide(List<Site> family, Meter meter) {
        boolean basic = family.getFirst().children().isEmpty();
        List<Part> parts = new ArrayList<>();
        for (Site site : family) {
            Component component = cut(site.configuration(), List.of(site.instance()));
            Optional<Spaces.Found> found = spaces.find(
                    component,
                    basic ? grain.maxBasicStates() : grain.maxCompositeStates(),
                    moves -> meter.upkeep(ComponentLevel.WORK_PER_NEW_MOVE * moves));
            meter.spend(WORK_PER_LOOK_UP);
            if (found.isEmpty() && !basic) {
                kinship.children(family).forEach(child -> divide(child, meter));
                return;
            }
            parts.add(new Part(site, component, found));
        }
        families.add(parts);
    }

    /** Returns the families that a configuration has, with a pair of them for each signal. */
    private Hypergraph.Layer signals(int configuration) {
        Configuration net = model.configurations().get(configuration);
        int[] ofPlace = new int[net.places().size()];
        int[] ofTransition = new int[net.transitions().size()];
        Map<Integer, Component> present = new LinkedHashMap<>();
        for (int family = 0; family < families.size(); family++) {
            for (Part part : families.get(family)) {
                if (part.site().configuration() == configuration) {
                    present.put(family, part.component());
                }
            }
        }
        present.forEach((family, component) -> {
            component.places().forEach(place -> ofPlace[place] = family);
            component.transitions().forEach(transition -> ofTransition[transition] = family);
        });
        List<int[]> signals = new ArrayList<>();
        present.forEach((family, component) -> component.inputs().stream()
                .flatMap(input -> switch (input) {
                    case Input.Event event ->
                        event.drivers().stream()
                                .map(driver -> ofTransition[driver])
                                .distinct();
                    case Input.Condition condition ->
                        condition
                                .value()
                                .places()
                                .mapToObj(place -> ofPlace[place])
                                .distinct();
                })
                .forEach(source -> signals.add(new int[] {source, family})));
        return new Hypergraph.Layer(present.keySet(), signals);
    }

    private LevelLayout layout(int configuration, int[] order, Meter meter, LevelLayout.Observer observer) {
        List<ComponentLevel> levels = new ArrayList<>();
        for (int family : order) {
            for (Part part : families.get(family)) {
                if (part.site().configuration() == configuration) {
                    levels.add(new ComponentLevel(part.component(), part.found(), ceiling, meter));
                    observer.used(
                            part.site().instance(),
                            part.found().map(Spaces.Found::built).orElse(true));
                }
            }
        }
        if (levels.isEmpty()) {
            levels.add(new ComponentLevel(cut(configuration, List.of()), Optional.empty(), ceiling, meter));
        } else if (levels.size() > LevelLayout.MAX_LEVELS) {
            throw new SpaceLimitException("a configuration has more than " + LevelLayout.MAX_LEVELS + " components");
        }
        return new LevelLayout.OfComponents(levels);
    }

    private Component cut(int configuration, List<Instance> instances) {
        return Component.of(model.configurations().get(configuration), instances, model.rules());
    }
}
