package org.reachline.proof;

import static org.reachline.proof.StationGraph.only;
import static org.reachline.proof.StationGraph.union;
import static org.reachline.proof.cover.CoverQuery.NONE;

import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.reachline.model.StateFormula.Fires;
import org.reachline.proof.cover.CoverNet;
import org.reachline.proof.cover.Logic;
import org.reachline.proof.cover.UserTurns;
import org.reachline.proof.cover.WaitQuery;
import org.reachline.proof.cover.WaitSides;
import org.reachline.proof.line.CoverBuilder;
import org.reachline.proof.line.LineCondition;
import org.reachline.proof.line.ModeOfLine;
import org.reachline.proof.line.Reads;

/**
 * Proves the {@link UserTurns} of the users that compete at a shared station. That bounds a wait at an arbiter which may grant in any order, without a
 * slice of all its users.
 *
 * @param turns for each user, the condition of the shared station that it has its turn
 */
record TurnLimit(List<LineCondition> turns, int leastPause) {
    /** @param grants transitions of one station, each of which begins the turn of a user */
    static Optional<TurnLimit> prove(StayProofs stays, LateMarking late, List<Integer> grants, long mostWork) {
        ModeOfLine mode = late.line.mode(late.mode);
        Map<Integer, BitSet> slices = new LinkedHashMap<>();
        for (int grant : grants) {
            mode.net().transitions().get(grant).puts().stream()
                    .limit(1)
                    .forEach(put -> slices.put(
                            mode.linePlaces()[put.place()],
                            union(only(mode.stationOf()[grant]), late.neededBy(grant))));
        }
        long pause = slices.isEmpty() ? 0 : CoverNet.LONGEST_TIME;
        for (Map.Entry<Integer, BitSet> turn : slices.entrySet()) {
            pause = pause == 0 ? 0 : Math.min(pause, leastPause(stays, turn.getKey(), turn.getValue(), mostWork));
        }
        return pause == 0
                ? Optional.empty()
                : Optional.of(new TurnLimit(
                        slices.keySet().stream()
                                .map(place -> late.line.conditionOver(Logic.marked(place)))
                                .toList(),
                        (int) pause));
    }

    /**
     * Returns the least time from a step that takes from a place until that has a token, or 0. It goes on over every switch that the wait's cover
     * may have, or may leave out as one that changes nothing in it.
     */
    private static long leastPause(StayProofs stays, int place, BitSet slice, long mostWork) {
        ModeCluster cluster = stays.cluster;
        LineCondition turn = cluster.line.conditionOver(Logic.marked(place));
        Fires ending = new Fires(cluster.line.modes().stream()
                .map(mode -> mode.transitionsOf().get(cluster.line.stationOf(place)).stream()
                        .filter(index -> mode.net().transitions().get(index).takes().stream()
                                .anyMatch(take -> mode.linePlaces()[take.place()] == place))
                        .toList())
                .toList());
        Rung rung = cluster.rungs.ofSlice(slice, slice, slice, mostWork);
        CoverBuilder builder = cluster.newCover(rung, new Reads(List.of(turn), List.of(ending)));
        if (!stays.isLocal()) {
            builder.have(CoverBuilder.Switches.ALL);
        }
        int always = builder.fact(_ -> Logic.TRUE);
        WaitSides sides = new WaitSides(
                always,
                builder.signal(ending).orElseThrow(),
                builder.fact(_ -> turn, false),
                builder.fact(_ -> turn, true),
                NONE,
                always,
                builder.mark(_ -> true));
        return cluster.ask(builder.build(), new WaitQuery(sides, true, 1, 1, WaitProof.zonesInside(1)), rung)
                .filter(WaitQuery.TimeBound::proved)
                .map(WaitQuery.TimeBound::time)
                .orElse(0L);
    }

    /** The cover shows each of the conditions. */
    UserTurns in(CoverBuilder builder) {
        return new UserTurns(
                builder.fact(_ -> new LineCondition.Junction(false, turns), false), turns.size(), leastPause);
    }
}
