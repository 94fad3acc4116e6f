package org.reachline.compose;

import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.compose.diagram.Forest;
import org.reachline.compose.diagram.Meter;
import org.reachline.compose.layout.LevelLayout;
import org.reachline.model.task.FoundPaths;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Witness;

/**
 * Finds paths to goals that are known to be reachable, in three ways from the best paths to the surest. A short
 * breadth-first search meets the near goals by the fewest moves. A search that the goal's own markings guide meets
 * many far ones. Both go state by state. If that takes long, a {@link CountRetracer} is tried, and then it takes turns with {@link QuickestPaths} on sets.
 * In a plain net, a {@link GreedyWalk} to a deadlock and {@link RandomWalks} come before the guided search.
 */
final class ComposedWitnessSearch {
    private static final long[] NOT_WORTH_EXPANDING = {};

    /** A state that is a token nearer is worth a path that is this many moves longer. */
    private static final int MOVES_PER_TOKEN = 16;

    /** The same for a state that is twice as rare, in the queue that weighs both. */
    private static final int MOVES_PER_RARITY = 32;

    private static final int RARITY_FIRST_BITS = 48;

    /** Paths of a goal's own tend to be shorter. They are sought this long for one goal, and ten times as long for all. */
    private static final long FRESH_START_WORK = 2_000_000;

    private static final int MOST_FRESH_MISSES = 4;
    /** Thousands of goals may lie on one long path, so no more states than this are looked at to cut it short. */
    private static final long MOST_LOOKS_BACK = 20_000_000;

    static final int TURN_GROWTH = 4;
    private static final int SOLE_TURN_FACTOR = 64;
    private static final int WALKS_FACTOR = 20;

    private final SymbolicTask task;
    private final Meter meter;
    private final Reachability reachability;
    private final List<Target> targets = new ArrayList<>();

    /** The moments that meet each goal that has no path yet. */
    private final Map<Target, Forest.Root> open = new LinkedHashMap<>();

    /** The goals that no moments tell, with the states that meet them. */
    private final Map<Goal, TaskSet> ofStates = new LinkedHashMap<>();

    private final FoundPaths found = new FoundPaths();
    private final List<Visit> guidedEnds = new ArrayList<>();

    /** For how many goals in a row no path of their own was found. Each halves the work for the next one's. */
    private int freshMisses;

    private long looksBack;
    private boolean searchedNear;

    // The path that was spelt out last. Thousands of goals may end in one state.
    private @Nullable Witness latest;
    private @Nullable Visit latestEnd;

    ComposedWitnessSearch(SymbolicTask task, Reachability reachability) {
        this.task = task;
        this.meter = task.forest.meter;
        this.reachability = reachability;
        for (SymbolicConfiguration mode : task.modes) {
            int markings = task.markings(mode, reachability.moments(mode));
            for (Target target : Target.all(task, mode)) {
                // Formulas read no clock, so most are settled on the far smaller set of markings.
                boolean ruledOut = target.goal().kind() != Goal.Kind.DEADLOCK
                        && target.select().applyAsInt(markings) == Forest.EMPTY;
                if (!ruledOut) {
                    addIfReachable(target);
                }
            }
            int dead = mode.canMissSteps() ? task.withoutSwitches(mode, reachability.stuck(mode)) : Forest.EMPTY;
            if (dead != Forest.EMPTY) {
                ofStates.put(new Goal(Goal.Kind.DEADLOCK, mode.index(), 0), TaskSet.within(task, mode, dead));
            }
        }
        if (task.seeksStandstill) {
            Standstills.Found standstills = Standstills.of(task, reachability);
            standstills.targets().forEach(this::addIfReachable);
            ofStates.putAll(standstills.states());
        }
    }

    /** Makes a search for one target alone, whose goal only names the configuration. */
    ComposedWitnessSearch(SymbolicTask task, Reachability reachability, Target target) {
        this.task = task;
        this.meter = task.forest.meter;
        this.reachability = reachability;
        addIfReachable(target);
    }

    private void addIfReachable(Target target) {
        int moments = target.select()
                .applyAsInt(reachability.moments(task.modes.get(target.goal().configuration())));
        if (moments != Forest.EMPTY) {
            targets.add(target);
            open.put(target, task.forest.hold(moments));
        }
    }

    /** Does only the short search, unless it has been done. */
    void findNear(CompositionTuning tuning) {
        if (!searchedNear) {
            searchedNear = true;
            try (BestFirstSearch near = new BestFirstSearch(task, visit -> new long[] {visit.moves}, this::noteAll)) {
                near.run(tuning.nearWitnessWork(), open::isEmpty);
            }
        }
    }

    List<Witness> find(CompositionTuning tuning) {
        findNear(tuning);
        if (task.modes.getFirst().layout() instanceof LevelLayout.OfPlaces) {
            for (Target target : targets) {
                if (target.goal().kind() == Goal.Kind.DEADLOCK && open.containsKey(target)) {
                    int[] deadlock =
                            task.forest.first(requireNonNull(open.get(target)).get());
                    Visit end = new GreedyWalk(task.modes.getFirst(), meter, deadlock).run(tuning.nearWitnessWork());
                    noteAll(end, end.state);
                }
            }
            new RandomWalks(task.modes.getFirst(), meter)
                    .run(WALKS_FACTOR * tuning.nearWitnessWork(), visit -> noteAll(visit, visit.state), open::isEmpty);
        }
        for (Target target : targets) {
            if (open.containsKey(target)) {
                seek(target, tuning.guidedWitnessWork(), tuning.tracesOnSets());
            }
        }
        if (!ofStates.isEmpty() && tuning.tracesOnSets()) {
            task.trace(() -> {
                SetPaths paths = new SetPaths(task, reachability, new EdgePreimages(task, reachability), tuning);
                ofStates.forEach((goal, states) -> found.add(paths.fromAnEntry(states, goal)));
            });
        }
        return witnesses();
    }

    /** Returns a witness for each reachable goal, with the paths that are found by now. It touches no set. */
    List<Witness> witnesses() {
        return Stream.concat(targets.stream().map(Target::goal), ofStates.keySet().stream())
                .map(found::of)
                .toList();
    }

    /** If a path of its own takes long, the search also branches off the paths to other goals. */
    private void seek(Target target, long work, boolean onSets) {
        Forest.Root moments = requireNonNull(open.get(target));
        ToIntFunction<SymbolicConfiguration> ends =
                mode -> mode.index() == target.goal().configuration() ? moments.get() : Forest.EMPTY;
        Consumer<Visit> retraced = visit -> settle(target, visit.witnessOf(target.goal()));
        meter.allocate(StateNovelty.BYTES);
        try (BestFirstSearch search = guidedTo(moments.get(), target)) {
            BooleanSupplier done = () -> !open.containsKey(target);
            long freshStart = Math.min(work, FRESH_START_WORK * 10 / Math.max(10, targets.size())) >> freshMisses;
            search.run(freshStart, done);
            if (onSets && !done.getAsBoolean()) {
                task.trace(() -> seekLastStep(target, freshStart, done));
            }
            freshMisses = done.getAsBoolean() ? 0 : Math.min(freshMisses + 1, MOST_FRESH_MISSES);
            if (onSets && !done.getAsBoolean()) {
                reachability.paths.find(ends, false, work).ifPresent(retraced);
            }
            for (Visit end : List.copyOf(guidedEnds)) {
                for (Visit visit = end; visit != null && !done.getAsBoolean(); visit = visit.parent) {
                    search.reach(visit);
                }
            }
            for (long turn = work; !done.getAsBoolean(); turn = LongMath.saturatedMultiply(turn + 1, TURN_GROWTH)) {
                search.run(onSets ? turn : LongMath.saturatedMultiply(turn, SOLE_TURN_FACTOR), done);
                if (!done.getAsBoolean() && onSets) {
                    seekOnSets(turn / 2);
                } else if (!done.getAsBoolean()) {
                    settle(target, Witness.untraced(target.goal(), Witness.Path.NOT_FOUND));
                }
                // Such a path can be several times as long as need be, so the others have their turn first.
                if (!done.getAsBoolean()) {
                    reachability.paths.findByCounting(ends, false, turn).ifPresent(retraced);
                }
            }
        }
        meter.free(StateNovelty.BYTES);
    }

    private void seekOnSets(long work) {
        task.trace(() -> new QuickestPaths(task, reachability)
                .to(List.copyOf(open.keySet()), work)
                .forEach(this::settle));
    }

    /** The goal may look nothing like the states before it, as when its last step takes many tokens away. */
    private void seekLastStep(Target target, long work, BooleanSupplier done) {
        SymbolicConfiguration mode = task.modes.get(target.goal().configuration());
        int goal = requireNonNull(open.get(target)).get();
        try (Forest.Root before = task.forest.hold(Forest.EMPTY)) {
            task.forest.tryWithin(
                    work,
                    () -> before.set(task.forest.difference(
                            task.images.sources(
                                    reachability.moments(mode), mode.dynamics().step(), goal),
                            goal)));
            if (before.get() != Forest.EMPTY) {
                meter.allocate(StateNovelty.BYTES);
                try (BestFirstSearch search = guidedTo(before.get(), target)) {
                    search.run(work, done);
                }
                meter.free(StateNovelty.BYTES);
            }
        }
    }

    /** Returns a search for a goal that makes for the markings of some moments. */
    private BestFirstSearch guidedTo(int moments, Target target) {
        GoalDistance distance =
                new GoalDistance(task, task.modes.get(target.goal().configuration()), moments);
        StateNovelty novelty = new StateNovelty();
        return new BestFirstSearch(task, visit -> rank(visit, distance, novelty, meter), noting(target));
    }

    private BiConsumer<Visit, int[]> noting(Target target) {
        return (visit, moment) -> {
            if (note(target, visit, moment)) {
                guidedEnds.add(visit);
            }
        };
    }

    /**
     * The distance alone gets stuck wherever it takes many moves to come one token nearer, as when a part must first
     * pass down a line. So one queue takes rare states first, and the other weighs rarity against distance and length.
     */
    static long[] rank(Visit visit, GoalDistance goal, StateNovelty novelty, Meter meter) {
        int distance = goal.from(visit.mode, visit.state);
        if (distance == GoalDistance.UNREACHABLE) {
            return NOT_WORTH_EXPANDING;
        }
        long ordinary = novelty.add(StateNovelty.mix(visit.mode.index(), distance), visit.state);
        meter.spend(visit.state.length);
        long cost = (long) distance * MOVES_PER_TOKEN + visit.moves;
        return new long[] {ordinary << RARITY_FIRST_BITS | cost, ordinary * MOVES_PER_RARITY + cost};
    }

    private void noteAll(Visit visit, int[] moment) {
        meter.spend(open.size());
        List.copyOf(open.keySet()).forEach(target -> note(target, visit, moment));
    }

    /** Returns whether a moment of this visit gives the goal its first path. */
    private boolean note(Target target, Visit visit, int[] moment) {
        Forest.Root moments = target.goal().configuration() == visit.mode.index() ? open.get(target) : null;
        if (moments == null || !task.forest.contains(moments.get(), moment)) {
            return false;
        }
        Visit end = visit.moves > found.mostMoves(target.goal().kind()) ? firstAmong(moments, visit) : visit;
        if (latest == null || !Objects.equals(end, latestEnd)) {
            latest = end.witnessOf(target.goal());
            latestEnd = end;
        }
        settle(target, new Witness(target.goal(), latest.entry(), latest.moves()));
        return true;
    }

    /** A search that has joined another goal's path at its end may have passed its own goal long before. */
    private Visit firstAmong(Forest.Root moments, Visit end) {
        Visit first = end;
        for (Visit visit = end; visit != null && looksBack < MOST_LOOKS_BACK; visit = visit.parent) {
            looksBack++;
            meter.spend(1);
            if (visit.mode.index() == end.mode.index() && task.forest.contains(moments.get(), visit.state)) {
                first = visit;
            }
        }
        return first;
    }

    private void settle(Target target, Witness witness) {
        found.add(witness);
        requireNonNull(open.remove(target)).close();
    }
}
