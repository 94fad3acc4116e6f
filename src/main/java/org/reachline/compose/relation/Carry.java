package org.reachline.compose.relation;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.reachline.compose.diagram.Forest;
import org.reachline.compose.diagram.Reshaping;
import org.reachline.compose.diagram.ValueMap;
import org.reachline.compose.layout.Level;
import org.reachline.compose.layout.LevelLayout;
import org.reachline.model.State;
import org.reachline.model.Switch;

/** What a switch does to states: kept levels carry over, and the target's other levels start as declared. */
public final class Carry {
    private final BitSet withClocks = new BitSet();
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
                boolean keepsClocks = !restarted.get(places.getFirst());
                withClocks.set(sourceLevel, keepsClocks);
                ValueMap translation = new ValueMap(value -> {
                    State kept = from.state(value).select(locals);
                    return to.value(keepsClocks ? kept : new State(0, kept.marking(), new long[locals.length]));
                });
                bySource.put(sourceLevel, new Reshaping.Carried(sourceLevel, level, translation));
            }
        }
        reshaping = new Reshaping(
                forest, List.copyOf(bySource.values()), target.levels().size());
    }

    public boolean keepsClocks(int sourceLevel) {
        return withClocks.get(sourceLevel);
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
