package org.reachline.testing;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.reachline.model.Model;
import org.reachline.model.State;
import org.reachline.states.part.ClockDiagrams;
import org.reachline.states.part.GraphPart;

/** Lists the states of a part by the definition of its format. */
public final class PartStates {
    private PartStates() {}

    /** Returns them as states of a configuration, in which each place of the part has another index. */
    public static List<State> of(GraphPart part, Model model, int configuration, int[] places) {
        long[] stops = model.configurations().get(configuration).clockStops();
        List<State> states = new ArrayList<>();
        int[] own = new int[places.length];
        for (int row = 0; row < part.markings().size(); row++) {
            part.markings().unpackNext(row, own);
            int[] marking = new int[places.length];
            IntStream.range(0, places.length).forEach(place -> marking[places[place]] = own[place]);
            int[] clocked = Arrays.stream(part.timedPlaces())
                    .map(place -> places[place])
                    .filter(place -> marking[place] > 0)
                    .toArray();
            int set = part.markings().setOf(row);
            int[] levels = part.sets().levelsOf(set);
            visit(part.sets(), part.sets().rootOf(set), 1, new long[levels.length + 1], member -> {
                long[] clocks = new long[places.length];
                for (int clock = 0; clock < clocked.length; clock++) {
                    clocks[clocked[clock]] = Math.min(member[levels[clock]], stops[clocked[clock]]);
                }
                states.add(new State(configuration, marking, clocks));
            });
        }
        return states;
    }

    private static void visit(ClockDiagrams sets, int node, int level, long[] member, Consumer<long[]> then) {
        if (node == ClockDiagrams.END) {
            then.accept(member);
            return;
        }
        sets.visitBranches(node, (low, end, child) -> {
            for (member[level] = low; member[level] < end; member[level]++) {
                visit(sets, child, level + 1, member, then);
            }
        });
    }
}
