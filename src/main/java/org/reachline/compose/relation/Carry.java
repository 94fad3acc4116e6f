package org.reachline.compose.relation;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import org.reachline.compose.diagram.Forest;
import org.reachline.compose.diagram.Reshaping;
import org.reachline.compose.layout.Level;
import org.reachline.compose.layout.LevelLayout;
import org.reachline.model.State;
import org.reachline.model.Switch;

/** What a switch does to states: kept levels carry over, and the target's other levels start as declared. */
public final class Carry {

    private final Map<Integer, Reshaping.Carried> bySource = new TreeMap<>();
    private final Reshaping reshaping;

    public Carry(Switch change, LevelLayout source, LevelLayout target, Forest forest) {

        Map<Integer, Integer> origins = new HashMap<>();
        change.kept().forEach(kept -> origins.put(kept.target(), kept.source()));
        Map<Integer, Integer> sourceLevels = new HashMap<>();
        for (int level = 0; level < source.levels().size(); level++) {
            for (int place : source.levels().get(level).places()) {
                sourceLevels.put(place, level);
            }
        }
        for (int level = 0; level < target.levels().size(); level++) {
            Level to = target.levels().get(level);
            List<Integer> places = to.places().stream()
                    .filter(origins::containsKey)
                    .map(origins::get)
                    .toList();
            if (!places.isEmpty()) {
                checkArgument(places.size() == to.places().size(), "a level is kept in part");
                int sourceLevel = requireNonNull(sourceLevels.get(places.getFirst()));
                Level from = source.levels().get(sourceLevel);
                int[] locals = places.stream().mapToInt(from.places()::indexOf).toArray();
                bySource.put(sourceLevel, new Reshaping.Carried(sourceLevel, level, new Translation(from, to, locals)));
            }
        }
        reshaping = new Reshaping(
                forest, List.copyOf(bySource.values()), target.levels().size());
    }

    public boolean keeps(int sourceLevel) {
        return bySource.containsKey(sourceLevel);
    }

    public int image(int states) {
        return reshaping.image(states);
    }

    /** Returns those of some source states that lead to any of the targets. */
    public int sources(int states, int targets) {
        return reshaping.sources(states, targets);
    }

    private static final class Translation implements IntUnaryOperator {
        private final Level from;
        private final Level to;
        private final int[] locals;
        /** One more than each value's translation, and 0 where that is not yet known. */
        private int[] known = new int[0];

        Translation(Level from, Level to, int[] locals) {
            this.from = from;
            this.to = to;
            this.locals = locals;
        }

        @Override
        public int applyAsInt(int value) {
            known = Ints.ensureCapacity(known, value + 1, value);
            if (known[value] == 0) {
                State state = from.state(value);
                int[] marking = new int[locals.length];
                long[] clocks = new long[locals.length];
                Arrays.setAll(marking, place -> state.marking()[locals[place]]);
                Arrays.setAll(clocks, place -> state.clocks()[locals[place]]);
                known[value] = 1 + to.value(new State(0, marking, clocks));
            }
            return known[value] - 1;
        }
    }
}
