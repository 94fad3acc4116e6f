package org.reachline.proof.line;

import java.util.BitSet;
import java.util.List;
import org.reachline.model.StateFormula.Fires;

/** All that a question must know of states and steps. Each set of transitions has a list for each of the model's configurations. */
public record Reads(List<LineCondition> conditions, List<Fires> steps) {
    public static final Reads NOTHING = new Reads(List.of(), List.of());

    public static Reads allOf(List<Reads> some) {
        return new Reads(
                some.stream().flatMap(reads -> reads.conditions.stream()).toList(),
                some.stream().flatMap(reads -> reads.steps.stream()).toList());
    }

    /** Returns a new set of the stations that it reads in some modes. */
    public BitSet stations(StationLine line, List<Integer> modes) {
        BitSet stations = new BitSet();
        conditions.forEach(condition -> stations.or(condition.readStations()));
        for (Fires some : steps) {
            for (int mode : modes) {
                some.transitions()
                        .get(mode)
                        .forEach(index -> stations.set(line.mode(mode).stationOf()[index]));
            }
        }
        return stations;
    }
}
