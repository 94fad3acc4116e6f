package org.reachline.proof;

import static java.util.Comparator.comparing;
import static org.reachline.proof.StationGraph.union;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import com.google.common.graph.Traverser;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import org.reachline.model.Formula;
import org.reachline.model.StateFormula.Fires;
import org.reachline.model.Transition;
import org.reachline.proof.cover.Logic;
import org.reachline.proof.line.LineCondition;
import org.reachline.proof.line.ModeOfLine;
import org.reachline.proof.line.StationLine;

/**
 * Guesses the ways by which parts come to some steps. It takes the declared marking for an empty line, and follows the tokens that the steps lack
 * there back through each station, until an event or a condition of another brings them. This only chooses the {@link Stages}, so nothing rests on it.
 * Immutable.
 */
final class PartFlow {
    /** Stands for the steps, with the way to them in their own stations. */
    static final Spot END = new Spot(-1, new BitSet());

    /** The others, each after those that it supplies, but for loops. */
    final List<Spot> spots;

    private final StationLine line;
    private final Set<Integer> modes;
    private final SetMultimap<Spot, Spot> suppliers = LinkedHashMultimap.create();

    /** The line's places on which a station has a part, along one way through it. */
    record Spot(int station, BitSet places) {
        Formula hasPart() {
            return Logic.join(false, places.stream().mapToObj(Logic::marked).toList());
        }
    }

    PartFlow(StationLine line, Set<Integer> modes, Fires steps) {
        this.line = line;
        this.modes = modes;
        Way last = new Way((mode, index) -> steps.transitions().get(mode).contains(index), new BitSet());
        addSuppliers(END, last);
        List<Spot> all = Lists.newArrayList(
                        Traverser.<Spot>forGraph(suppliers::get).depthFirstPostOrder(END))
                .reversed();
        spots = all.subList(1, all.size());
    }

    Set<Spot> suppliersOf(Spot spot) {
        return suppliers.get(spot);
    }

    /** Returns the stations that have spots, but for those that supply some. */
    BitSet stationsApartFrom(Collection<Spot> some) {
        BitSet stations = new BitSet();
        spots.forEach(spot -> stations.set(spot.station));
        some.forEach(spot -> suppliersOf(spot).forEach(supplier -> stations.clear(supplier.station)));
        return stations;
    }

    private void addSuppliers(Spot spot, Way way) {
        Map<Integer, List<Integer>> byStation =
                way.supplies.stream().boxed().collect(Collectors.groupingBy(line::stationOf));
        for (int station : byStation.keySet().stream()
                .sorted(comparing(own -> line.stations().get(own).instances().getFirst()))
                .toList()) {
            BitSet ends = new BitSet();
            byStation.getOrDefault(station, List.of()).forEach(ends::set);
            Way before = new Way((_, _) -> false, ends);
            Spot supplier = new Spot(station, before.places);
            boolean isNew = !suppliers.containsValue(supplier);
            suppliers.put(spot, supplier);
            if (isNew) {
                addSuppliers(supplier, before);
            }
        }
    }

    /** The way to some transitions and places within their stations. */
    private final class Way {
        final BitSet places;

        /** The places of other stations from which parts enter it. */
        final BitSet supplies = new BitSet();

        Way(BiPredicate<Integer, Integer> isLast, BitSet ends) {
            places = ends;
            for (int before = -1; before != places.cardinality(); ) {
                before = places.cardinality();
                for (int mode : modes) {
                    ModeOfLine own = line.mode(mode);
                    for (int index = 0; index < own.stationOf().length; index++) {
                        if (isLast.test(mode, index)
                                || own.net().transitions().get(index).puts().stream()
                                        .anyMatch(put -> places.get(own.linePlaces()[put.place()]))) {
                            followBack(own, index);
                        }
                    }
                }
            }
        }

        /** A part enters by an event, or if a station takes it of its own accord, from a state in which it is idle. */
        private void followBack(ModeOfLine mode, int index) {
            if (mode.guards().get(index).whole().equals(Logic.FALSE)) {
                return;
            }
            Transition transition = mode.net().transitions().get(index);
            BitSet lacking = lackingTokens(mode, index);
            BitSet brought = union(transition.triggers().stream()
                    .flatMap(List::stream)
                    .map(driver -> lackingTokens(mode, driver))
                    .toArray(BitSet[]::new));
            if (lacking.cardinality() < transition.takes().size()) {
                addFailing(mode.guards().get(index), mode.tokens(), brought);
            }
            BitSet outside = StationGraph.without(
                    brought, line.stations().get(mode.stationOf()[index]).places());
            supplies.or(outside);
            if (outside.isEmpty()) {
                places.or(lacking.isEmpty() ? brought : lacking);
            }
        }
    }

    private static BitSet lackingTokens(ModeOfLine mode, int transition) {
        BitSet lacking = new BitSet();
        mode.net().transitions().get(transition).takes().stream()
                .map(take -> mode.linePlaces()[take.place()])
                .filter(place -> mode.tokens()[place] == 0)
                .forEach(lacking::set);
        return lacking;
    }

    /** Adds the empty places for which a condition fails. */
    private static void addFailing(LineCondition condition, int[] tokens, BitSet places) {
        if (!condition.whole().holds(tokens)) {
            switch (condition) {
                case LineCondition.Part part ->
                    part.formula().places().filter(place -> tokens[place] == 0).forEach(places::set);
                case LineCondition.Junction junction ->
                    junction.operands().forEach(operand -> addFailing(operand, tokens, places));
            }
        }
    }
}
