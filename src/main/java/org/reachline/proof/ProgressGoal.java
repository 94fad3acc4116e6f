package org.reachline.proof;

import static org.reachline.proof.StationGraph.only;
import static org.reachline.proof.StationGraph.union;

import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.reachline.model.StateFormula.Fires;
import org.reachline.proof.line.LineCondition;

/** Something that a slice with some station may have to wait for: a step that sends it an input, or else a state of it. Immutable. */
record ProgressGoal(int station, Fires steps, LineCondition state) {
    private static final long WORK_PER_SEARCH = 900_000;

    /** A goal with a slice on which it may be shown to come. */
    record Attempt(ProgressGoal goal, Rung slice) {}

    /** Returns the attempts for each input of a cluster's stations, and for each condition that others read of one that counts. */
    static List<Attempt> attemptsIn(ModeCluster cluster) {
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
            read.stream()
                    .filter(part -> cluster.graph.counting.get(station)
                            && part.stations().equals(only(station)))
                    .map(part -> new ProgressGoal(station, cluster.line.noTransitions(), part))
                    .forEach(goal -> attempts.add(
                            goal.on(cluster, only(station), cluster.graph.withThoseReadBy(only(station)))));
        });
        return List.copyOf(attempts);
    }

    /** Each slice has one sender, with what its steps read, or with all that it reads. The sender is exact if it counts or chooses. */
    private void addSlicesOfSenders(ModeCluster cluster, Set<Attempt> attempts) {
        Map<Integer, BitSet> readBySteps = new TreeMap<>();
        for (int mode : cluster.modes) {
            for (int step : steps.transitions().get(mode)) {
                readBySteps
                        .computeIfAbsent(cluster.line.mode(mode).stationOf()[step], StationGraph::only)
                        .or(cluster.line.mode(mode).guards().get(step).readStations());
            }
        }
        readBySteps.forEach((sender, read) -> {
            BitSet exact = StationGraph.both(only(sender), union(cluster.graph.choosing, cluster.graph.counting));
            Stream.of(read, cluster.graph.withThoseReadBy(only(sender)))
                    .forEach(slice -> attempts.add(on(cluster, exact, slice)));
        });
    }

    private Attempt on(ModeCluster cluster, BitSet exact, BitSet others) {
        BitSet slice = union(only(station), others, cluster.graph.freezing);
        return new Attempt(this, cluster.rungs.rung("", exact, slice, 1, WORK_PER_SEARCH));
    }
}
