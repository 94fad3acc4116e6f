package org.reachline.proof;

import static org.reachline.proof.StationGraph.only;
import static org.reachline.proof.StationGraph.union;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.reachline.model.StateFormula.Fires;
import org.reachline.model.Transition;
import org.reachline.proof.line.LineCondition;
import org.reachline.proof.line.ModeOfLine;

/** Something that a slice with some station may have to wait for: one of some steps, or else a state of it. Immutable. */
record ProgressGoal(int station, Fires steps, LineCondition state) {

    private static final int MOST_COMPOSITES = 3;
    private static final int MOST_BASIC_LAYERS = 4;

    /** A slice grows through basic stations up to this size. */
    private static final int MOST_STATIONS = 7;

    /** A station that reads more, as a shared transport does, gets a lemma for each of its waits. A slice then needs only the stations of one. */
    private static final int MOST_READ_AT_ONCE = 3;

    /** A goal with a slice on which it may be shown to come. Each pass sets the slice's budget. */
    record Attempt(ProgressGoal goal, Rung slice) {}

    /** Returns the attempts for each input of a cluster's stations, and for what their interfaces cannot promise. */
    static List<Attempt> attemptsIn(ModeCluster cluster, Effort effort) {
        Set<LineCondition.Part> read = new LinkedHashSet<>();
        for (int mode : cluster.modes) {
            int[] owners = cluster.line.mode(mode).stationOf();
            for (int index = 0; index < owners.length; index++) {
                int owner = owners[index];
                cluster.line.mode(mode).guards().get(index).forEachPart(part -> {
                    if (!part.stations().get(owner)) {
                        read.add(part);
                    }
                });
            }
        }
        Set<Attempt> attempts = new LinkedHashSet<>();
        cluster.graph.stations.stream().forEach(station -> {
            for (Fires input : cluster.boundaries.get(station).inputs()) {
                new ProgressGoal(station, input, LineCondition.constant(false)).addSlicesOfSenders(cluster, attempts);
            }
            hiddenGoalsOf(station, read, cluster)
                    .forEach(goal -> attempts.add(
                            goal.on(cluster, only(station), cluster.graph.withThoseReadBy(only(station)))));
            if (cluster.graph.withThoseReadBy(only(station)).cardinality() > MOST_READ_AT_ONCE) {
                waitsOf(station, cluster)
                        .forEach(goal -> attempts.add(goal.on(cluster, new BitSet(), goal.stationsRead(cluster))));
            }
        });
        return attempts.stream()
                .flatMap(attempt -> throughBasicStations(attempt, cluster))
                .distinct()
                .map(attempt -> new Attempt(attempt.goal, cluster.rungs.forProgress(attempt.slice, effort)))
                .toList();
    }

    /**
     * A basic station has no lemmas of its own, so a slice with one needs what that waits for. Returns an attempt, and the same with each further
     * layer of those stations. The narrow ones stay, since a wider one's region speaks of stations that a small slice lacks.
     */
    private static Stream<Attempt> throughBasicStations(Attempt narrow, ModeCluster cluster) {
        StationGraph graph = cluster.graph;
        BitSet reduced = union(graph.composite, graph.counting);
        BitSet exact = StationGraph.both(narrow.slice.exact(), reduced);
        BitSet own = narrow.slice.stations();
        return Stream.iterate(own, some -> union(some, graph.withThoseReadBy(StationGraph.without(some, reduced))))
                .limit(MOST_BASIC_LAYERS + 1)
                .filter(slice ->
                        slice.equals(own) || (slice.cardinality() <= MOST_STATIONS && !slice.equals(graph.stations)))
                .map(slice -> narrow.goal.on(cluster, exact, slice));
    }

    /** A line that is small enough without its deep buffers' counts can show that the inputs of one come. That buffer is then searched alone. */
    static List<Attempt> attemptsOnTheLine(int buffer, ModeCluster cluster, Effort effort) {
        Rung line = cluster.rungs.commonLines(effort).getFirst();
        return cluster.boundaries.get(buffer).inputs().stream()
                .map(input -> new Attempt(new ProgressGoal(buffer, input, LineCondition.constant(false)), line))
                .toList();
    }

    /** Returns what a station is sure to do, although its interface cannot show that, if it hides a count, a choice or a timer. */
    private static Stream<ProgressGoal> hiddenGoalsOf(int station, Set<LineCondition.Part> read, ModeCluster cluster) {
        StationGraph graph = cluster.graph;
        if (!graph.counting.get(station) && !graph.composite.get(station)) {
            return Stream.empty();
        }
        return Stream.concat(
                read.stream()
                        .filter(part -> part.stations().equals(only(station)))
                        .map(part -> new ProgressGoal(station, cluster.line.noTransitions(), part)),
                cluster.eventsSentBy(station).stream()
                        .map(event -> new ProgressGoal(station, event, LineCondition.constant(false))));
    }

    /** Returns a goal for each place on which a station waits for others: that one of the transitions fires which take from there. */
    private static Stream<ProgressGoal> waitsOf(int station, ModeCluster cluster) {
        ModeOfLine first = cluster.modes.stream()
                .map(cluster.line::mode)
                .filter(mode -> mode.stations().get(station))
                .findFirst()
                .orElseThrow();
        Map<Set<Integer>, List<Fires>> byPlaces = new LinkedHashMap<>();
        for (int position : cluster.boundaries.get(station).tracked()) {
            Transition waiting = first.net()
                    .transitions()
                    .get(first.transitionsOf().get(station).get(position));
            if (waiting.fallsDue()) {
                byPlaces.computeIfAbsent(
                                waiting.takes().stream()
                                        .map(Transition.Take::place)
                                        .collect(Collectors.toSet()),
                                _ -> new ArrayList<>())
                        .add(cluster.line.transitionAt(station, position));
            }
        }
        return byPlaces.values().stream()
                .map(rivals -> new ProgressGoal(station, Fires.anyOf(rivals), LineCondition.constant(false)));
    }

    private BitSet stationsRead(ModeCluster cluster) {
        BitSet read = new BitSet();
        for (int mode : cluster.modes) {
            steps.transitions().get(mode).forEach(step -> read.or(stationsBehind(step, cluster.line.mode(mode))));
        }
        return read;
    }

    /** Each slice has one sender, with what its steps read and what forces them, or with all that it reads. */
    private void addSlicesOfSenders(ModeCluster cluster, Set<Attempt> attempts) {
        Map<Integer, BitSet> readBySteps = new TreeMap<>();
        for (int mode : cluster.modes) {
            for (int step : steps.transitions().get(mode)) {
                readBySteps
                        .computeIfAbsent(cluster.line.mode(mode).stationOf()[step], StationGraph::only)
                        .or(stationsBehind(step, cluster.line.mode(mode)));
            }
        }
        readBySteps.forEach((sender, read) -> {
            attempts.add(on(cluster, new BitSet(), read));
            BitSet wide = cluster.graph.withThoseReadBy(only(sender));
            if (StationGraph.both(wide, cluster.graph.composite).cardinality() <= MOST_COMPOSITES) {
                attempts.add(on(cluster, new BitSet(), wide));
            }
        });
    }

    private static BitSet stationsBehind(int step, ModeOfLine mode) {
        BitSet stations = mode.guards().get(step).readStations();
        mode.net().transitions().get(step).triggers().stream()
                .filter(drivers -> drivers.size() == 1)
                .forEach(drivers -> stations.set(mode.stationOf()[drivers.getFirst()]));
        return stations;
    }

    private Attempt on(ModeCluster cluster, BitSet exact, BitSet others) {
        BitSet slice = union(only(station), others, cluster.graph.freezing);
        return new Attempt(this, cluster.rungs.rung("", exact, slice, 1, 0));
    }
}
