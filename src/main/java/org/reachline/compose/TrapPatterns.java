package org.reachline.compose;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.reachline.compose.diagram.Forest;
import org.reachline.model.Configuration;
import org.reachline.model.Formula;
import org.reachline.model.State;
import org.reachline.model.ordering.DisjointSets;

/**
 * Guesses what a path to a goal should shun: the markings that the goal's own state machines have in a trap, wherever they occur. So if only
 * the longer of two repairs frees a station, a search is steered away from the shorter. Any guess is sound, since it only takes paths away.
 */
final class TrapPatterns {
    private static final int MOST_PATTERNS = 64;

    private final SymbolicTask task;
    private final List<Formula> goal;
    private int patterns;

    TrapPatterns(SymbolicTask task, List<Formula> goal) {
        this.task = task;
        this.goal = goal;
    }

    /** Takes all that looks like a trap out of a set. Returns false if it has no such guess. */
    boolean removeLike(TaskSet trap, TaskSet open) {
        try (TaskSet left = trap.within(open)) {
            for (; !left.isEmpty(); left.retainAll(open)) {
                Visit moment = left.first();
                Map<Integer, Integer> pattern = patternOf(moment.mode.stateOf(moment.state));
                if (pattern.isEmpty() || ++patterns > MOST_PATTERNS) {
                    return false;
                }
                task.modes.forEach(mode -> open.remove(mode, matching(pattern, mode, open.in(mode))));
            }
            return true;
        }
    }

    /** Returns tokens by their {@link PlaceLineages lineage}. */
    private Map<Integer, Integer> patternOf(State state) {
        Configuration net = task.model.configurations().get(state.configuration());
        DisjointSets machines = new DisjointSets(net.places().size());
        net.transitions().stream()
                .map(transition -> transition.touchedPlaces().toArray())
                .forEach(places -> IntStream.of(places).forEach(place -> machines.join(places[0], place)));
        BitSet named = new BitSet();
        goal.get(state.configuration()).places().forEach(place -> named.set(machines.leastWith(place)));
        Map<Integer, Integer> pattern = new HashMap<>();
        IntStream.range(0, net.places().size())
                .filter(place -> named.get(machines.leastWith(place)))
                .forEach(place -> pattern.put(task.lineage(state.configuration(), place), state.marking()[place]));
        return pattern;
    }

    private int matching(Map<Integer, Integer> pattern, SymbolicConfiguration mode, int moments) {
        int[] tokens = IntStream.range(0, mode.configuration().places().size())
                .map(place -> pattern.getOrDefault(task.lineage(mode.index(), place), -1))
                .toArray();
        int[] places = IntStream.range(0, tokens.length)
                .filter(place -> tokens[place] >= 0)
                .toArray();
        return places.length < pattern.size()
                ? Forest.EMPTY
                : task.images.image(
                        moments,
                        mode.filters()
                                .of(Formula.having(
                                        places,
                                        IntStream.of(places)
                                                .map(place -> tokens[place])
                                                .toArray())));
    }
}
