package org.reachline.proof;

import static org.reachline.proof.cover.CoverQuery.MANY_ZONES;
import static org.reachline.proof.cover.CoverQuery.NONE;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.decide.Board;
import org.reachline.proof.cover.SafetyQuery;
import org.reachline.proof.line.Cover;
import org.reachline.proof.line.CoverBuilder;
import org.reachline.proof.line.Reads;
import org.reachline.proof.line.StationLine;

/**
 * Finds the transitions that never fire, on each station alone with its times. The {@link BottomProofs} know no times, and so learn that a push which
 * lasts a second is never cut short. One thread uses it at a time.
 */
final class IdleLemmas {
    private final Board board;
    private final StationLine line;
    private final List<ModeCluster> clusters;

    /** By mode. */
    private final List<BitSet> idle;

    IdleLemmas(Board board, StationLine line, List<ModeCluster> clusters) {
        this.board = board;
        this.line = line;
        this.clusters = clusters;
        idle = Stream.generate(BitSet::new).limit(line.modes().size()).toList();
    }

    /** Callers do not change the set. */
    BitSet in(int mode) {
        return idle.get(mode);
    }

    void prove(Effort effort) {
        for (ModeCluster cluster : clusters) {
            cluster.graph.stations.stream()
                    .filter(station -> cluster.modes.stream().anyMatch(mode -> isInDoubt(station, mode)))
                    .forEach(station -> prove(cluster, station, effort));
        }
    }

    private boolean isInDoubt(int station, int mode) {
        BitSet settled = StationGraph.union(board.fired(mode), idle.get(mode));
        return !line.mode(mode).transitionsOf().get(station).stream().allMatch(settled::get);
    }

    /** It asks of all its transitions, so that the stored answer does not depend on the luck of the walks. */
    private void prove(ModeCluster cluster, int station, Effort effort) {
        BitSet own = StationGraph.only(station);
        Rung rung = new Rung("", own, own, MANY_ZONES, effort.sliceWork);
        if (cluster.isTooLarge(SafetyQuery.class, rung)) {
            return;
        }
        int count = line.mode(cluster.modes.stream()
                        .filter(mode -> line.mode(mode).stations().get(station))
                        .findFirst()
                        .orElseThrow())
                .transitionsOf()
                .get(station)
                .size();
        CoverBuilder builder = cluster.newCover(rung, Reads.NOTHING);
        int[] signals = IntStream.range(0, count)
                .map(position ->
                        builder.signal(line.transitionAt(station, position)).orElseThrow())
                .toArray();
        Cover cover = builder.build();
        List<SafetyQuery.Check> checks = new ArrayList<>();
        for (int mode = 0; mode < cover.net().modes().size(); mode++) {
            for (int signal : signals) {
                checks.add(new SafetyQuery.Check(mode, NONE, signal, NONE));
            }
        }
        cluster.ask(cover, new SafetyQuery(checks, new BitSet(), false, MANY_ZONES), rung)
                .ifPresent(doubts -> cluster.modes.forEach(mode -> {
                    List<Integer> transitions = line.mode(mode).transitionsOf().get(station);
                    IntStream.range(0, transitions.size())
                            .filter(position -> !doubts.checks().get(cover.modeOf(mode) * count + position))
                            .forEach(position -> idle.get(mode).set(transitions.get(position)));
                }));
    }
}
