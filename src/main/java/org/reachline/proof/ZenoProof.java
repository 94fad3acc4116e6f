package org.reachline.proof;

import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.reachline.model.StateFormula.Fires;
import org.reachline.model.ordering.StrongParts;
import org.reachline.proof.line.LineSwitch;
import org.reachline.proof.line.Station;
import org.reachline.proof.line.StationLine;

/**
 * Rules out from the nets' structure that a path with finitely many states has infinitely many steps in one instant, whatever switches come
 * between them.
 *
 * <p>Such a path ends up in one strongly connected part of the modes. There it is a path of one {@link UnitedNet}, if no switch that keeps
 * nothing can come again and again, and no station that a switch starts afresh can then move at once. One thread uses it at a time.
 */
final class ZenoProof {
    private final StationLine line;
    private final List<Fires> rare;
    private final Map<List<Integer>, UnitedNet> nets = new HashMap<>();

    /** @param rare only those paths count that fire these transitions finitely often */
    ZenoProof(StationLine line, List<Fires> rare) {
        this.line = line;
        this.rare = rare;
    }

    /**
     * Returns all transitions that such a path through some modes and switches may fire infinitely often. So there is no such path if there are
     * none. It returns nothing if switches that keep nothing may come again and again.
     */
    Optional<Fires> suspects(List<Integer> modes, List<LineSwitch> switches) {
        List<LineSwitch> keeping =
                switches.stream().filter(LineSwitch::keepsAnything).toList();
        if (mayStartAgainAndAgain(modes, switches, graphOf(modes, keeping))) {
            return Optional.empty();
        }
        List<LineSwitch> recurring =
                keeping.stream().filter(change -> mayRecur(change, keeping)).toList();
        List<List<Integer>> suspects = new ArrayList<>(line.noTransitions().transitions());
        for (Set<Integer> part : StrongParts.of(graphOf(modes, recurring))) {
            UnitedNet net = new UnitedNet(line, part, rare);
            BitSet own = suspectsWithin(part, net, recurring);
            part.forEach(mode -> suspects.set(mode, net.transitionsOf(own, mode)));
        }
        return Optional.of(new Fires(suspects));
    }

    /**
     * Whether a switch may come again in the same instant, on a loop of some switches. It cannot if it waits for a station that needs time to get
     * there, and that it does not keep itself, or that none of the switches into its source keeps.
     */
    boolean mayRecur(LineSwitch change, List<LineSwitch> loop) {
        Predicate<Station> comesAfresh =
                station -> loop.stream().noneMatch(other -> other.target() == change.source() && other.keeps(station));
        List<Integer> modes = loop.stream().map(LineSwitch::target).distinct().toList();
        return mayOpenAtOnce(change, comesAfresh, List.of(change.source()))
                && mayOpenAtOnce(change, station -> !change.keeps(station), modes);
    }

    private boolean mayOpenAtOnce(LineSwitch change, Predicate<Station> isStarted, List<Integer> modes) {
        BitSet started = new BitSet();
        change.guard().readStations().stream()
                .mapToObj(line.stations()::get)
                .filter(isStarted)
                .forEach(station -> started.or(station.places()));
        if (started.isEmpty()) {
            return true;
        }
        UnitedNet net = nets.computeIfAbsent(modes, _ -> new UnitedNet(line, modes, rare));
        return net.afterStartOf(started, net.undelayed())
                .mayBe(true, change.guard().whole());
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
        MutableGraph<Integer> restarts = graphOf(modes, List.of());
        for (int entry : starting.stream().map(LineSwitch::target).distinct().toList()) {
            Set<Integer> reached = Graphs.reachableNodes(carrying, entry);
            BitSet everyPlace = new BitSet();
            everyPlace.set(0, line.placeCount());
            UnitedNet net = new UnitedNet(line, reached, rare);
            UnitedNet.FirstInstant instant = net.afterStartOf(everyPlace, net.undelayed());
            starting.stream()
                    .filter(change -> reached.contains(change.source())
                            && instant.mayBe(true, change.guard().whole()))
                    .forEach(change -> restarts.putEdge(entry, change.target()));
        }
        return Graphs.hasCycle(restarts);
    }

    private BitSet suspectsWithin(Set<Integer> part, UnitedNet net, List<LineSwitch> switches) {
        BitSet restarted = new BitSet();
        for (LineSwitch change : switches) {
            if (part.contains(change.source()) && part.contains(change.target())) {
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
        BitSet recurring = net.recurring(net.undelayed(), unknown);
        return recurring.isEmpty()
                        || stations.stream()
                                .anyMatch(places ->
                                        net.afterStartOf(places, recurring).mayChange(places))
                ? recurring
                : net.recurring(recurring, new BitSet());
    }
}
