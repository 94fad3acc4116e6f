package org.reachline.compose.relation;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.reachline.compose.diagram.Forest;
import org.reachline.compose.diagram.Reshaping;
import org.reachline.compose.diagram.ValueMap;
import org.reachline.compose.layout.Level;
import org.reachline.compose.layout.LevelLayout;
import org.reachline.model.State;
import org.reachline.model.Switch;

/** What a switch does to states: kept levels carry over, and the target's other levels start as declared. */
public final class Carry {
    /** For each kept level of the source, the clocks that a value of it carries over. */
    private final Map<Integer, IntFunction<long[]>> carriedClocks = new HashMap<>();

    private final Reshaping reshaping;

    public Carry(Switch change, LevelLayout source, LevelLayout target, Forest forest) {
        Map<Integer, Reshaping.Carried> bySource = new TreeMap<>();
        BitSet restarted = new BitSet();
        change.kept().forEach(kept -> restarted.set(kept.source(), !kept.keepsClock()));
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
                IntFunction<long[]> clocks = value -> {
                    long[] before = from.state(value).clocks();
                    return IntStream.range(0, locals.length)
                            .mapToLong(local -> restarted.get(places.get(local)) ? 0 : before[locals[local]])
                            .toArray();
                };
                carriedClocks.put(sourceLevel, clocks);
                ValueMap translation = new ValueMap(value ->
                        to.value(new State(0, from.state(value).select(locals).marking(), clocks.apply(value))));
                bySource.put(sourceLevel, new Reshaping.Carried(sourceLevel, level, translation));
            }
        }
        reshaping = new Reshaping(
                forest, List.copyOf(bySource.values()), target.levels().size());
    }

    /** Whether two values of a level of the source differ in no clock that runs on after the switch. */
    public boolean carriesSameClocks(int sourceLevel, int value, int other) {
        IntFunction<long[]> clocks = carriedClocks.get(sourceLevel);
        return clocks == null || value == other || Arrays.equals(clocks.apply(value), clocks.apply(other));
    }

    public int image(int states) {
        return reshaping.image(states);
    }

    public int[] image(int[] state) {
        return reshaping.image(state);
    }

    /** Returns those of some source states that lead to any of the targets. */
    public int sources(int states, int targets) {
        return reshaping.sources(states, targets);
    }
}
