package org.reachline.compose.layout;

import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.compose.diagram.Meter;
import org.reachline.model.Configuration;
import org.reachline.model.Model;
import org.reachline.model.Rules;
import org.reachline.model.Transition;
import org.reachline.ordering.Hypergraph;
import org.reachline.ordering.LinearOrder;
import org.reachline.ordering.Orders;
import org.reachline.space.SpaceLimitException;

/** Lays out a plain Petri net with a level for each place. */
final class PlaceLayouts {
    private PlaceLayouts() {}

    /** Whether a model is one configuration with places, and without time, events or concurrent firing. */
    static boolean suit(Model model) {
        Configuration net = model.configurations().getFirst();
        return model.configurations().size() == 1
                && model.rules().firing() == Rules.Firing.SINGLE
                && !net.places().isEmpty()
                && net.transitions().stream().allMatch(Transition::spontaneous)
                && Arrays.stream(net.clockStops()).allMatch(stop -> stop == 0);
    }

    static LevelLayout of(Model model, Meter meter) {
        Configuration net = model.configurations().getFirst();
        if (net.places().size() > LevelLayout.MAX_LEVELS) {
            throw new SpaceLimitException("the net has more than " + LevelLayout.MAX_LEVELS + " places");
        }
        List<int[]> edges =
                net.transitions().stream().map(PlaceLayouts::touched).toList();
        int[] order = LinearOrder.of(new Hypergraph(
                net.places().size(),
                List.of(new Hypergraph.Layer(
                        IntStream.range(0, net.places().size()).boxed().collect(Collectors.toSet()), edges))));
        if (lean(order, edges) < 0) {
            Ints.reverse(order);
        }
        TokenCeiling ceiling = TokenCeiling.of(model);
        return new LevelLayout.OfPlaces(Arrays.stream(order)
                .mapToObj(place -> new PlaceLevel(place, net.places().get(place).tokens(), ceiling, meter))
                .toList());
    }

    private static int[] touched(Transition transition) {
        return Stream.of(
                        transition.takes().stream().map(Transition.Take::place),
                        transition.puts().stream().map(Transition.Put::place),
                        transition.tests().stream().map(Transition.Test::place))
                .flatMap(Function.identity())
                .mapToInt(Integer::intValue)
                .filter(place -> place != Transition.Test.NO_PLACE)
                .distinct()
                .toArray();
    }

    /** Positive if transitions start lower in this order than in its reverse, which suits saturation. */
    private static long lean(int[] order, List<int[]> edges) {
        int[] positions = Orders.positions(order);
        return edges.stream()
                .filter(edge -> edge.length > 0)
                .map(edge -> Arrays.stream(edge).map(place -> positions[place]).summaryStatistics())
                .mapToLong(range -> range.getMin() + range.getMax() - (order.length - 1L))
                .sum();
    }
}
