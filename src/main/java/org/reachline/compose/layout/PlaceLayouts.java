package org.reachline.compose.layout;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.reachline.compose.diagram.Meter;
import org.reachline.model.Configuration;
import org.reachline.model.Model;
import org.reachline.model.Place;
import org.reachline.model.Rules;
import org.reachline.model.Switch;
import org.reachline.semantics.space.SpaceLimitException;
import org.reachline.states.encoding.structure.PlaceConcurrency;

/**
 * The layouts of a plain Petri net: a level for each of its {@link PlaceUnits} or for each place, in the orders of
 * several heuristics, since no one of them suits most nets. An order is worked out when it is first asked for. Not
 * thread-safe.
 */
final class PlaceLayouts {
    /** The concurrency of places takes a bit for each pair. */
    private static final int MAX_PLACES = 20_000;

    private static final List<Heuristic> HEURISTICS = List.of(
            new Heuristic(true, LevelGraph::bySpan),
            new Heuristic(true, LevelGraph::byFlow),
            new Heuristic(true, graph -> graph.bySloan(2, 1)),
            new Heuristic(true, LevelGraph::byInvariants),
            new Heuristic(false, graph -> graph.bySloan(1, 16)),
            new Heuristic(false, LevelGraph::bySpan));

    private final Configuration net;
    private final TokenCeiling ceiling;
    private final List<PlaceTransition> transitions;
    private final List<List<Integer>> singlePlaces;
    private final LevelGraph ofUnits;
    private final List<List<List<Integer>>> orders = new ArrayList<>();
    private int heuristicsUsed;

    private record Heuristic(boolean byUnits, Function<LevelGraph, int[]> order) {}

    PlaceLayouts(Model model, Meter meter) {
        net = model.configurations().getFirst();
        ceiling = TokenCeiling.of(model);
        singlePlaces =
                IntStream.range(0, net.places().size()).mapToObj(List::of).toList();
        // A switch back into the net leads to markings that its transitions alone may not reach.
        if (singlePlaces.size() > MAX_PLACES
                || model.switches().stream().anyMatch(change -> change.target() != Switch.OUTSIDE)) {
            transitions = PlaceTransition.of(net);
            ofUnits = new LevelGraph(singlePlaces, transitions);
        } else {
            long bytes = (long) singlePlaces.size() * singlePlaces.size() / 2;
            meter.allocate(bytes);
            List<PlaceTransition> all = PlaceTransition.of(net);
            PlaceConcurrency concurrency = new PlaceConcurrency(
                    net.places().stream().mapToInt(Place::tokens).toArray(),
                    all.stream().map(PlaceTransition::effects).toList(),
                    meter::spend);
            transitions = concurrency.fireable(all);
            ofUnits = new LevelGraph(PlaceUnits.of(singlePlaces.size(), transitions, concurrency), transitions);
            meter.free(bytes);
        }
        if (ofUnits.size() > LevelLayout.MAX_LEVELS) {
            throw new SpaceLimitException("the net's places need more than " + LevelLayout.MAX_LEVELS + " levels");
        }
        orders.add(ofUnits.arrange(HEURISTICS.get(heuristicsUsed++).order().apply(ofUnits)));
    }

    /** Whether a model is one configuration with places, and without time, events, anytime transitions, choices in guards or concurrent firing. */
    static boolean suit(Model model) {
        Configuration net = model.configurations().getFirst();
        return model.configurations().size() == 1
                && model.rules().firing() == Rules.Firing.SINGLE
                && !net.places().isEmpty()
                && net.transitions().stream()
                        .allMatch(transition ->
                                transition.fallsDue() && transition.choices().isEmpty())
                && Arrays.stream(net.clockStops()).allMatch(stop -> stop == 0);
    }

    /** Whether there is an order with this number. No two are the same, or the reverse of each other. */
    boolean has(int order) {
        while (order >= orders.size() && heuristicsUsed < HEURISTICS.size()) {
            add(HEURISTICS.get(heuristicsUsed++));
        }
        return order < orders.size();
    }

    LevelLayout.OfPlaces layout(int order, Meter meter) {
        return new LevelLayout.OfPlaces(
                orders.get(order).stream()
                        .map(places -> new PlaceLevel(places, net, ceiling, meter))
                        .toList(),
                transitions);
    }

    private void add(Heuristic heuristic) {
        LevelGraph graph = heuristic.byUnits() ? ofUnits : new LevelGraph(singlePlaces, transitions);
        if (graph.size() <= LevelLayout.MAX_LEVELS && graph.isSparse()) {
            int[] order = heuristic.order().apply(graph);
            List<List<Integer>> arranged = graph.arrange(order);
            if (!orders.contains(arranged) && !orders.contains(arranged.reversed())) {
                orders.add(arranged);
            }
        }
    }
}
