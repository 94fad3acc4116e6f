package org.reachline.proof;

import com.google.common.primitives.Ints;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.reachline.proof.cover.WaitQuery;
import org.reachline.proof.line.Cover;
import org.reachline.proof.line.CoverBuilder;
import org.reachline.proof.line.LineCondition;
import org.reachline.proof.line.ModeOfLine;

/** A marking of a slice in which a wait has lasted too long. It tells what the slice lacks. That is a guess, on which no proof rests. */
record LateMarking(ModeCluster cluster, Rung rung, CoverBuilder builder, Cover cover, WaitQuery.TimeBound bound) {
    /** Returns the stations outside the slice whose conditions or events some transition waits for. */
    BitSet awaitedStations() {
        BitSet awaited = new BitSet();
        int[] tokens = Ints.toArray(bound.lateTokens());
        for (int mode : cluster.modes) {
            if (cover.modeOf(mode) == bound.lateMode()) {
                ModeOfLine own = cluster.line.mode(mode);
                IntStream.range(0, own.stationOf().length)
                        .filter(index -> rung.stations().get(own.stationOf()[index]))
                        .filter(index -> !neededBy(index, own).isEmpty() && mayBeReady(index, mode, tokens))
                        .forEach(index -> awaited.or(neededBy(index, own)));
            }
        }
        return awaited;
    }

    private BitSet neededBy(int transition, ModeOfLine mode) {
        BitSet needed = mode.guards().get(transition).readStations();
        mode.net().transitions().get(transition).triggers().stream()
                .flatMap(List::stream)
                .forEach(driver -> needed.set(mode.stationOf()[driver]));
        return StationGraph.without(needed, rung.stations());
    }

    private boolean mayBeReady(int transition, int mode, int[] tokens) {
        LineCondition ready = new LineCondition.Junction(
                true,
                List.of(
                        cluster.line.hasTokens(mode, transition),
                        cluster.line.mode(mode).guards().get(transition)));
        return !builder.surely(ready.negated()).holds(tokens);
    }
}
