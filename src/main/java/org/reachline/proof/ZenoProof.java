package org.reachline.proof;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import com.google.common.base.Suppliers;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.reachline.model.StateFormula.Fires;
import org.reachline.model.ordering.StrongParts;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.proof.line.LineSwitch;
import org.reachline.proof.line.StationLine;

/**
 * Rules out from the nets' structure that a path has infinitely many steps in one instant, whatever switches come
 * between them.
 *
 * <p>Such a path ends up in one strongly connected part of the modes. There it is a path of one {@link UnitedNet}, if no switch that keeps
 * nothing can come again and again, and no station that a switch starts afresh can then move at once. Immutable.
 */
final class ZenoProof {
    private final StationLine line;
    private final List<Fires> rare;

    /** @param rare only those paths count that fire these transitions finitely often */
    ZenoProof(StationLine line, List<Fires> rare) {
        this.line = line;
        this.rare = rare;
    }

    /**
     * Returns all transitions that such a path through some modes and switches may fire infinitely often. So there is no such path if there are
     * none. It returns nothing if switches that keep nothing may come again and again.
     *
     * @param growing the line's places that are not known to be bounded in all those modes
     */
    Optional<Fires> suspects(List<Integer> modes, List<LineSwitch> switches, BitSet growing, KeptWork kept) {
        List<LineSwitch> keeping =
                switches.stream().filter(LineSwitch::keepsAnything).toList();
        if (mayStartAgainAndAgain(modes, switches, graphOf(modes, keeping))) {
            return Optional.empty();
        }
        List<LineSwitch> recurring = recurring(keeping, keeping);
        ListMultimap<Integer, LineSwitch> bySource = Multimaps.index(recurring, LineSwitch::source);
        List<List<Integer>> suspects = new ArrayList<>(line.noTransitions().transitions());
        for (Set<Integer> part : StrongParts.of(graphOf(modes, recurring))) {
            UnitedNet net = new UnitedNet(line, part, rare);
            BitSet own = suspectsWithin(part, net, leaving(part, bySource), growing, kept);
            part.forEach(mode -> suspects.set(mode, net.transitionsOf(own, mode)));
        }
        return Optional.of(new Fires(suspects));
    }

    /** Returns those of some urgent switches that may catch a run. It then takes only such switches, for ever, so they form a loop of modes. */
    Set<LineSwitch> catching(List<LineSwitch> urgent) {
        List<LineSwitch> recurring = recurring(urgent, line.switches());
        ListMultimap<Integer, LineSwitch> bySource = Multimaps.index(recurring, LineSwitch::source);
        return StrongParts.of(graphOf(List.of(), recurring)).stream()
                .flatMap(part -> leaving(part, bySource).stream().filter(change -> part.contains(change.target())))
                .collect(toSet());
    }

    /**
     * Returns those of some switches that may come again in the same instant, on a loop of some switches. One cannot if it waits for a station that
     * needs time to get there, and that it does not keep itself, or that none of the switches into its source keeps.
     */
    private List<LineSwitch> recurring(List<LineSwitch> some, List<LineSwitch> loop) {
        ListMultimap<Integer, LineSwitch> byTarget = Multimaps.index(loop, LineSwitch::target);
        Starts onLoop = new Starts(byTarget.keySet());
        List<LineSwitch> recurring = new ArrayList<>();
        Multimaps.index(some, LineSwitch::source).asMap().forEach((source, leaving) -> {
            BitSet carriedIn = new BitSet();
            byTarget.get(source).forEach(other -> carriedIn.or(other.kept()));
            Starts inSource = new Starts(List.of(source));
            leaving.stream()
                    .filter(change ->
                            inSource.mayOpenAtOnce(change, carriedIn) && onLoop.mayOpenAtOnce(change, change.kept()))
                    .forEach(recurring::add);
        });
        return recurring;
    }

    /** What may happen at once in some modes, when some stations have been started. */
    private final class Starts {
        /** Switches that follow each other mostly start the same stations. */
        private static final int MOST_KEPT = 64;

        private final Supplier<UnitedNet> net;
        private final Map<BitSet, UnitedNet.FirstInstant> byPlaces = new HashMap<>();

        Starts(Collection<Integer> modes) {
            net = Suppliers.memoize(() -> new UnitedNet(line, modes, rare));
        }

        /** @param kept the places of the stations that are not started */
        boolean mayOpenAtOnce(LineSwitch change, BitSet kept) {
            Interruption.poll();
            BitSet started = new BitSet();
            change.guard().readStations().stream()
                    .mapToObj(line.stations()::get)
                    .filter(station -> !kept.get(station.firstPlace()))
                    .forEach(station -> started.or(station.places()));
            if (started.isEmpty()) {
                return true;
            }
            if (byPlaces.size() == MOST_KEPT) {
                byPlaces.clear();
            }
            return byPlaces.computeIfAbsent(
                            started,
                            _ -> net.get().afterStartOf(started, net.get().undelayed()))
                    .mayBe(true, change.guard().whole());
        }
    }

    private static List<LineSwitch> leaving(Set<Integer> modes, ListMultimap<Integer, LineSwitch> bySource) {
        return modes.stream().flatMap(mode -> bySource.get(mode).stream()).toList();
    }

    private static MutableGraph<Integer> graphOf(List<Integer> modes, List<LineSwitch> switches) {
        MutableGraph<Integer> graph =
                GraphBuilder.directed().allowsSelfLoops(true).build();
        modes.forEach(graph::addNode);
        switches.forEach(change -> graph.putEdge(change.source(), change.target()));
        return graph;
    }

    /** Whether the switches that keep nothing can form a loop, each opening in the instant in which the one before has started the line. */
    private boolean mayStartAgainAndAgain(
            List<Integer> modes, List<LineSwitch> switches, MutableGraph<Integer> carrying) {
        List<LineSwitch> starting =
                switches.stream().filter(change -> !change.keepsAnything()).toList();
        ListMultimap<Integer, LineSwitch> bySource = Multimaps.index(starting, LineSwitch::source);
        Set<Integer> entries = starting.stream().map(LineSwitch::target).collect(toSet());
        // The modes of one strongly connected part reach the same ones, so the first stands for all.
        Map<Integer, Integer> firstOfPart = new HashMap<>();
        for (Set<Integer> part : StrongParts.of(carrying)) {
            Sets.intersection(part, entries)
                    .forEach(entry -> firstOfPart.put(entry, part.iterator().next()));
        }
        MutableGraph<Integer> restarts = graphOf(modes, List.of());
        for (int first : Set.copyOf(firstOfPart.values())) {
            Set<Integer> reached = Graphs.reachableNodes(carrying, first);
            BitSet everyPlace = new BitSet();
            everyPlace.set(0, line.placeCount());
            UnitedNet net = new UnitedNet(line, reached, rare);
            UnitedNet.FirstInstant instant = net.afterStartOf(everyPlace, net.undelayed());
            leaving(reached, bySource).stream()
                    .filter(change -> instant.mayBe(true, change.guard().whole()))
                    .forEach(change -> restarts.putEdge(first, requireNonNull(firstOfPart.get(change.target()))));
        }
        return Graphs.hasCycle(restarts);
    }

    private BitSet suspectsWithin(
            Set<Integer> part, UnitedNet net, List<LineSwitch> leaving, BitSet growing, KeptWork kept) {
        BitSet restarted = new BitSet();
        for (LineSwitch change : leaving) {
            Interruption.poll();
            if (part.contains(change.target())) {
                line.mode(change.target()).stations().stream()
                        .filter(station -> !change.keeps(line.stations().get(station)))
                        .forEach(restarted::set);
            }
        }
        List<BitSet> stations = restarted.stream()
                .mapToObj(index -> line.stations().get(index).places())
                .toList();
        BitSet unknown = new BitSet();
        stations.forEach(unknown::or);
        BitSet recurring = net.recurring(net.undelayed(), unknown, growing, kept);
        return recurring.isEmpty()
                        || stations.stream()
                                .anyMatch(places ->
                                        net.afterStartOf(places, recurring).mayChange(places))
                ? recurring
                : net.recurring(recurring, new BitSet(), growing, kept);
    }
}
