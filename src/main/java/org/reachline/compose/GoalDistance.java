package org.reachline.compose;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.reachline.compose.diagram.Arc;
import org.reachline.compose.diagram.NearestVector;
import org.reachline.compose.diagram.Relation;
import org.reachline.compose.diagram.Relations;
import org.reachline.compose.layout.Level;
import org.reachline.model.State;
import org.reachline.model.Switch;

/**
 * Guesses how far a state is from a goal: the switches to the goal's configuration, plus the tokens by which the state
 * would then differ from the nearest reachable marking that meets the goal. Not thread-safe.
 */
final class GoalDistance {
    static final int UNREACHABLE = Integer.MAX_VALUE;
    private static final int MAX_TOKENS_APART = 1 << 12;
    private static final int NOT_KEPT = -1;

    private final SymbolicTask task;
    private final List<? extends Level> levels;
    private final int[] declared;
    private final NearestVector markings;
    private final @Nullable Route[] routes;
    private final Map<Long, Integer> known = new HashMap<>();

    /** The fewest switches to the goal, and for each place there the place here that they carry into it. */
    private record Route(int switches, int[] origins) {}

    /** The goal's moments must not be empty. */
    GoalDistance(SymbolicTask task, Mode mode, int goalMoments) {
        this.task = task;
        levels = mode.layout().levels();
        declared = State.declared(task.model, mode.index()).marking();
        try (Relations scratch = new Relations(task.forest)) {
            Relation withoutClocks = Relation.IDENTITY;
            for (Level level : levels.reversed()) {
                Relation below = withoutClocks;
                withoutClocks = scratch.of(value -> Arc.to(level.firstWithMarking(value), below));
            }
            markings = new NearestVector(task.forest, task.images.image(goalMoments, withoutClocks));
        }
        routes = routesTo(mode.index());
    }

    int from(Mode mode, int[] state) {
        Route route = routes[mode.index()];
        if (route == null) {
            return UNREACHABLE;
        }
        // Markings that share a hash share a guess, which can only slow a search.
        long hash = mode.index();
        List<? extends Level> own = mode.layout().levels();
        for (int level = 0; level < state.length; level++) {
            hash = Novelty.mix(hash, own.get(level).firstWithMarking(state[level]));
        }
        return known.computeIfAbsent(hash, _ -> route.switches() + tokensApart(carried(mode, state, route)));
    }

    private int[] carried(Mode mode, int[] state, Route route) {
        int[] here = new int[mode.configuration().places().size()];
        for (int index = 0; index < state.length; index++) {
            Level level = mode.layout().levels().get(index);
            int[] tokens = level.state(state[index]).marking();
            for (int local = 0; local < tokens.length; local++) {
                here[level.places().get(local)] = tokens[local];
            }
        }
        int[] there = declared.clone();
        for (int place = 0; place < there.length; place++) {
            if (route.origins()[place] != NOT_KEPT) {
                there[place] = here[route.origins()[place]];
            }
        }
        task.forest.meter.spend(there.length / 2);
        return there;
    }

    private int tokensApart(int[] marking) {
        return markings.cost((level, value) -> {
            List<Integer> places = levels.get(level).places();
            int[] wanted = levels.get(level).state(value).marking();
            long apart = 0;
            for (int local = 0; local < wanted.length; local++) {
                apart += Math.abs(wanted[local] - marking[places.get(local)]);
            }
            task.forest.meter.spend(wanted.length / 16);
            return (int) Math.min(apart, MAX_TOKENS_APART);
        });
    }

    private @Nullable Route[] routesTo(int goal) {
        @Nullable Route[] found = new Route[task.modes.size()];
        found[goal] = new Route(0, IntStream.range(0, declared.length).toArray());
        Deque<Integer> open = new ArrayDeque<>(List.of(goal));
        while (!open.isEmpty()) {
            int target = open.remove();
            Route onward = requireNonNull(found[target]);
            for (Switch change : task.model.switches()) {
                if (change.target() == target && found[change.source()] == null) {
                    Map<Integer, Integer> sources = new HashMap<>();
                    change.kept().forEach(kept -> sources.put(kept.target(), kept.source()));
                    int[] origins = Arrays.stream(onward.origins())
                            .map(place -> sources.getOrDefault(place, NOT_KEPT))
                            .toArray();
                    found[change.source()] = new Route(onward.switches() + 1, origins);
                    open.add(change.source());
                }
            }
            task.forest.meter.spend(declared.length + task.model.switches().size());
        }
        return found;
    }
}
