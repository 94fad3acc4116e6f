package org.reachline.proof;

import static org.reachline.proof.StationGraph.only;
import static org.reachline.proof.StationGraph.union;
import static org.reachline.proof.StationGraph.without;

import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.model.StateFormula.Fires;
import org.reachline.proof.cover.PathFormula;
import org.reachline.proof.cover.PathQuery;
import org.reachline.proof.line.Boundary;
import org.reachline.proof.line.Cover;
import org.reachline.proof.line.CoverBuilder;
import org.reachline.proof.line.LineSwitch;
import org.reachline.proof.line.Reads;
import org.reachline.proof.line.StationLine;

/**
 * Rules out that a station fires for ever in one instant, where the {@link ZenoProof} cannot. A station that a switch starts afresh might move at
 * once, but not while the switch is open. So it searches the station, with the basic ones that it and the switches read, for a loop of suspects.
 */
final class InstantLoopSearch {
    private InstantLoopSearch() {}

    /** @param suspects all transitions that may fire infinitely often in one instant, if only the followed switches are taken */
    static boolean rulesOut(ModeCluster cluster, int station, Fires suspects, Predicate<LineSwitch> followed) {
        StationGraph graph = cluster.graph;
        BitSet near = union(only(station), without(graph.withThoseReadBy(only(station)), graph.composite));
        BitSet far = union(near, without(readBySwitchesOf(station, cluster, followed), graph.composite));
        long work = Effort.LARGE_LINE.sliceWork;
        return Stream.of(
                        cluster.rungs.rung("", only(station), near, 1, work),
                        cluster.rungs.rung("", only(station), far, 1, work),
                        cluster.rungs.rung("", far, far, 1, work))
                .distinct()
                .anyMatch(rung -> !cluster.isTooLarge(PathQuery.class, rung)
                        && rulesOutOn(rung, cluster, station, suspects, followed));
    }

    /** Keeps the spontaneous ones. Each step has one, so endless steps in one instant repeat one of them, and no other needs clearing. */
    static Fires starting(Fires suspects, StationLine line) {
        return new Fires(IntStream.range(0, line.modes().size())
                .mapToObj(mode -> suspects.transitions().get(mode).stream()
                        .filter(index ->
                                line.mode(mode).net().transitions().get(index).spontaneous())
                        .toList())
                .toList());
    }

    /** Returns the stations that those switches read which start a station or take it away. */
    private static BitSet readBySwitchesOf(int station, ModeCluster cluster, Predicate<LineSwitch> followed) {
        StationLine line = cluster.line;
        BitSet read = new BitSet();
        cluster.modes.stream()
                .flatMap(mode -> line.switchesFrom(mode).stream())
                .filter(change ->
                        followed.test(change) && !change.keeps(line.stations().get(station)))
                .filter(change -> IntStream.of(change.source(), change.target())
                        .anyMatch(mode -> line.mode(mode).stations().get(station)))
                .forEach(change -> read.or(change.guard().readStations()));
        return read;
    }

    private static boolean rulesOutOn(
            Rung rung, ModeCluster cluster, int station, Fires suspects, Predicate<LineSwitch> followed) {
        Fires own = Boundary.partOf(starting(suspects, cluster.line), cluster.line, owner -> owner == station);
        Fires others = allBut(suspects, cluster);
        Fires barred = Boundary.partOf(others, cluster.line, cluster.graph.withDriversOf(rung.stations())::get);
        CoverBuilder builder = cluster.newCover(rung, new Reads(List.of(), List.of(barred)));
        PathFormula formula = new PathFormula.OnNoLoop(
                builder.signal(own).orElseThrow(), builder.signal(barred).orElseThrow(), builder.mark(followed));
        Cover cover = builder.build();
        return cluster.ask(cover, new PathQuery(List.of(new PathQuery.Asked(formula, true)), 1), rung)
                .filter(proofs -> proofs.everywhere().getFirst().cardinality()
                        == cover.net().modes().size())
                .isPresent();
    }

    private static Fires allBut(Fires some, ModeCluster cluster) {
        return new Fires(IntStream.range(0, cluster.line.modes().size())
                .mapToObj(mode -> IntStream.range(0, cluster.line.mode(mode).stationOf().length)
                        .filter(index -> !some.transitions().get(mode).contains(index))
                        .boxed()
                        .toList())
                .toList());
    }
}
