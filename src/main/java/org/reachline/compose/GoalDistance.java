package org.reachline.compose;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.reachline.compose.diagram.NearestVector;
import org.reachline.compose.layout.Level;
import org.reachline.model.State;
import org.reachline.model.Switch;

/**
 * Guesses how far a state is from a goal: the switches to the goal's configuration, plus the tokens by which the state
 * would then differ from the nearest reachable marking that meets the goal. Not thread-safe.
 */
final class GoalDistance {
    static final int UNREACHABLE = Integer.MAX_VALUE;

    /** More tokens on one place count as this many, so that sums stay small. */
    private static final int MAX_TOKENS = 1 << 14;

    private static final int NOT_KEPT = -1;

    private final SymbolicTask task;
    private final SymbolicConfiguration goal;
    private final NearestVector markings;
    private final @Nullable Route[] routes;
    private final Map<Long, Integer> known = new HashMap<>();

    /**
     * The fewest switches from a configuration to the goal's.
     *
     * @param destinations for each place here, the place there that the switches carry it to
     * @param rest the tokens there on the places that they do not carry
     */
    private record Route(int switches, int[] destinations, int[] rest) {}

    /** The goal's moments must not be empty. */
    GoalDistance(SymbolicTask task, SymbolicConfiguration mode, int goalMoments) {
        this.task = task;
        goal = mode;
        markings = new NearestVector(task.forest, task.markings(mode, goalMoments));
        routes = routes();
    }

    int from(SymbolicConfiguration mode, int[] state) {
        Route route = routes[mode.index()];
        if (route == null) {
            return UNREACHABLE;
        }
        // Markings that share a hash share a guess, which can only slow a search.
        long hash = mode.index();
        List<? extends Level> own = mode.layout().levels();
        for (int level = 0; level < state.length; level++) {
            hash = StateNovelty.mix(hash, own.get(level).firstWithMarking(state[level]));
        }
        return known.computeIfAbsent(hash, _ -> route.switches() + tokensApart(carried(mode, state, route)));
    }

    private static int[] carried(SymbolicConfiguration mode, int[] state, Route route) {
        int[] there = route.rest().clone();
        for (int level = 0; level < state.length; level++) {
            int[] pairs = mode.marked().get(level).at(state[level]);
            for (int index = 0; index < pairs.length; index += 2) {
                int place = route.destinations()[pairs[index]];
                if (place != NOT_KEPT) {
                    there[place] = pairs[index + 1];
                }
            }
        }
        return there;
    }

    private int tokensApart(int[] marking) {
        task.forest.meter.spend(marking.length / 4);
        long total = 0;
        for (int tokens : marking) {
            total += Math.min(tokens, MAX_TOKENS);
        }
        // Every token counts as one too many, and each level corrects that for the places that the goal marks.
        return Ints.saturatedCast(total
                + markings.cost((level, value) -> {
                    int[] pairs = goal.marked().get(level).at(value);
                    int correction = 0;
                    for (int index = 0; index < pairs.length; index += 2) {
                        int tokens = Math.min(marking[pairs[index]], MAX_TOKENS);
                        correction += Math.abs(Math.min(pairs[index + 1], MAX_TOKENS) - tokens) - tokens;
                    }
                    return correction;
                }));
    }

    private @Nullable Route[] routes() {
        @Nullable Route[] found = new Route[task.modes.size()];
        int places = goal.configuration().places().size();
        found[goal.index()] = new Route(0, IntStream.range(0, places).toArray(), new int[places]);
        Deque<Integer> open = new ArrayDeque<>(List.of(goal.index()));
        while (!open.isEmpty()) {
            int target = open.remove();
            for (Switch change : task.model.switches()) {
                if (change.target() == target && found[change.source()] == null) {
                    found[change.source()] = through(change, requireNonNull(found[target]));
                    open.add(change.source());
                }
            }
            task.forest.meter.spend(places + task.model.switches().size());
        }
        return found;
    }

    private Route through(Switch change, Route onward) {
        int[] destinations =
                new int[task.modes.get(change.source()).configuration().places().size()];
        Arrays.fill(destinations, NOT_KEPT);
        int[] fresh = State.declared(task.model, change.target()).marking();
        for (Switch.KeptPlace kept : change.kept()) {
            destinations[kept.source()] = onward.destinations()[kept.target()];
            fresh[kept.target()] = 0;
        }
        int[] rest = onward.rest().clone();
        for (int place = 0; place < fresh.length; place++) {
            if (onward.destinations()[place] != NOT_KEPT) {
                rest[onward.destinations()[place]] = fresh[place];
            }
        }
        return new Route(onward.switches() + 1, destinations, rest);
    }
}
