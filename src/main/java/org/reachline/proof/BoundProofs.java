package org.reachline.proof;

import static org.reachline.proof.cover.CoverQuery.NONE;

import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.decide.Board;
import org.reachline.proof.cover.SafetyQuery;
import org.reachline.proof.line.ModeOfLine;
import org.reachline.proof.line.Reads;
import org.reachline.proof.line.Station;

/** Proves that the places of a cluster's stations are bounded: by their arcs, or since a search of a cover that has them comes to an end. */
final class BoundProofs {
    /** Nothing breaks it, so the search goes to its end. */
    private static final SafetyQuery.Check NO_CHECK = new SafetyQuery.Check(0, NONE, NONE, NONE);

    private BoundProofs() {}

    static void prove(Board board, ModeCluster cluster, Effort effort) {
        for (int index : cluster.rungs.stations.stream().toArray()) {
            Station station = cluster.line.stations().get(index);
            if (!cluster.bounded.get(index)
                    && (cluster.line.bounds().isBounded(station) || hasFiniteCover(cluster, index, effort))) {
                cluster.bounded.set(index);
            }
        }
        for (int mode : cluster.modes) {
            ModeOfLine own = cluster.line.mode(mode);
            BitSet places = new BitSet();
            IntStream.range(0, own.linePlaces().length)
                    .filter(place -> cluster.bounded.get(cluster.line.stationOfPlace(own.linePlaces()[place])))
                    .forEach(places::set);
            board.provedBounded(mode, places);
        }
    }

    /** A counter that runs away in a small slice may be held by a larger one, so one that passes its budget tells nothing of the next. */
    private static boolean hasFiniteCover(ModeCluster cluster, int station, Effort effort) {
        BitSet own = new BitSet();
        own.set(station);
        return Stream.concat(cluster.rungs.slices(own, effort).stream(), cluster.rungs.lines(own, effort).stream())
                .filter(rung -> rung.exact().get(station)
                        || !cluster.line.stations().get(station).composite())
                .anyMatch(rung -> cluster.ask(
                                cluster.newCover(rung, Reads.NOTHING).build(),
                                new SafetyQuery(List.of(NO_CHECK), new BitSet(), false, 1),
                                rung)
                        .isPresent());
    }
}
