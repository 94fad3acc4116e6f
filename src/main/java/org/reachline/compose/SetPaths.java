package org.reachline.compose;

import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.ToIntBiFunction;
import org.jspecify.annotations.Nullable;
import org.reachline.compose.diagram.Forest;
import org.reachline.compose.diagram.Relation;
import org.reachline.compose.diagram.RelationImages;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Witness;
import org.reachline.property.MoveFilter;
import org.reachline.semantics.interpreter.Edge;
import org.reachline.semantics.interpreter.Interpreter;

/**
 * Finds paths into sets of states. Rings of predecessors around the goal give the fewest moves, but far from the goal
 * they can grow much larger than the set of all states. So they get only so much work. For any path from the initial state the
 * {@link ComposedWitnessSearch} then takes over. For one that begins elsewhere or must keep within a set, they take turns with {@link ConfinedPaths}.
 */
final class SetPaths {
    private static final int RING_WORK_FACTOR = 50;

    private final SymbolicTask task;
    private final Forest forest;
    private final Reachability reachability;
    private final EdgePreimages preimages;
    private final CompositionTuning tuning;
    private final Interpreter interpreter;

    /** What is left for the rings of all paths. */
    private long ringWork;

    private @Nullable Path nearest;

    private record Path(List<Move> moves, State end) {}

    SetPaths(SymbolicTask task, Reachability reachability, EdgePreimages preimages, CompositionTuning tuning) {
        this.task = task;
        this.reachability = reachability;
        this.preimages = preimages;
        this.tuning = tuning;
        forest = task.forest;
        ringWork = RING_WORK_FACTOR * tuning.nearWitnessWork();
        interpreter = new Interpreter(task.model);
    }

    /**
     * Returns a new set with one state of a set, to which it has found a path from the task's only entry; or else an empty one. The
     * path is kept for {@link #find}, until the next call.
     */
    TaskSet nearestOf(TaskSet set) {
        State entry = State.declared(task.model, task.entries.getFirst());
        nearest = null;
        Optional<List<Move>> found =
                task.entries.size() == 1 ? find(entry, preimages.states, set, MoveFilter.ALL) : Optional.empty();
        Path path = found.map(moves ->
                        new Path(moves, interpreter.replay(entry, moves).end()))
                .filter(whole -> set.contains(whole.end()))
                .orElse(null);
        nearest = path;
        return new TaskSet(
                task,
                mode -> path != null && path.end().configuration() == mode.index()
                        ? forest.singleton(mode.vectorOf(path.end()))
                        : Forest.EMPTY);
    }

    /** Returns a moment of a set that is not empty, and one of the first that the count found if that is known. */
    Visit easiestOf(TaskSet set) {
        return reachability.paths.easiestOf(set).orElseGet(set::first);
    }

    /** Narrows a set that is not empty to a moment that the count found first, if a path to that is easy to find. */
    void keepEasiest(TaskSet set) {
        Optional<Visit> easiest = tuning.tracesOnSets() ? reachability.paths.easiestOf(set) : Optional.empty();
        if (easiest.isPresent()) {
            try (TaskSet own = TaskSet.of(task, easiest.orElseThrow())) {
                task.modes.forEach(mode -> set.root(mode).set(own.in(mode)));
            }
        }
    }

    Optional<List<Move>> find(State start, TaskSet through, TaskSet goal, MoveFilter moves) {
        boolean guided = through == preimages.states
                && moves.equals(MoveFilter.ALL)
                && task.entries.size() == 1
                && start.equals(State.declared(task.model, task.entries.getFirst()));
        if (guided && nearest != null && goal.contains(nearest.end())) {
            return Optional.of(nearest.moves());
        }
        List<TaskSet> rings = new ArrayList<>(List.of(new TaskSet(task, goal::in)));
        try {
            long begun = forest.meter.work();
            widen(rings, start, through, moves, Math.max(tuning.nearWitnessWork(), ringWork));
            ringWork -= forest.meter.work() - begun;
            if (rings.getLast().contains(start)) {
                return Optional.of(throughRings(start, rings, moves));
            }
            if (guided) {
                return Optional.of(fromAnEntry(goal, new Goal(Goal.Kind.INVARIANT, start.configuration(), 0)))
                        .filter(found -> !found.traceLeftOut())
                        .map(Witness::moves);
            }
            return tuning.tracesOnSets()
                    ? task.traced(() -> inTurns(start, through, goal, moves, rings))
                    : Optional.empty();
        } finally {
            rings.forEach(TaskSet::close);
        }
    }

    /** Each guided search begins anew, so that the rings have all the memory. It keeps to states that lead to the goal. */
    private Optional<List<Move>> inTurns(
            State start, TaskSet through, TaskSet goal, MoveFilter moves, List<TaskSet> rings) {
        try (EdgePreimages taken = preimages.taking(moves);
                TaskSet leading = taken.somePath(through, goal)) {
            for (long turn = tuning.guidedWitnessWork();
                    rings.size() <= Witness.MAX_MOVES;
                    turn = LongMath.saturatedMultiply(turn + 1, ComposedWitnessSearch.TURN_GROWTH)) {
                Optional<List<Move>> path = ConfinedPaths.find(task, start, leading, goal, turn)
                        .filter(found -> takesAll(moves, start, found));
                if (path.isPresent()) {
                    return path;
                }
                widen(rings, start, through, moves, turn);
                if (rings.getLast().contains(start)) {
                    return Optional.of(throughRings(start, rings, moves));
                }
            }
            return Optional.empty();
        }
    }

    private boolean takesAll(MoveFilter moves, State start, List<Move> path) {
        int configuration = start.configuration();
        for (Move move : path) {
            if (!moves.takes(configuration, move)) {
                return false;
            }
            if (move instanceof Move.Reconfigure change) {
                configuration = task.model.switches().get(change.switchIndex()).target();
            }
        }
        return true;
    }

    private void widen(List<TaskSet> rings, State start, TaskSet through, MoveFilter moves, long work) {
        if (tuning.tracesOnSets() && work > 0) {
            try (EdgePreimages taken = preimages.taking(moves)) {
                task.trace(() -> forest.tryWithin(work, () -> {
                    while (!rings.getLast().contains(start) && rings.size() <= Witness.MAX_MOVES) {
                        rings.add(widened(rings.getLast(), through, taken));
                    }
                }));
            }
        }
    }

    private TaskSet widened(TaskSet ring, TaskSet through, EdgePreimages taken) {
        try (TaskSet before = taken.predecessors(ring)) {
            return new TaskSet(
                    task, mode -> forest.union(ring.in(mode), forest.intersection(through.in(mode), before.in(mode))));
        }
    }

    private List<Move> throughRings(State start, List<TaskSet> rings, MoveFilter moves) {
        return descend(start, rings.reversed().subList(1, rings.size()), moves);
    }

    /**
     * Returns a path into a set that is not empty, as the witness of a goal. The guided search may end in any state that
     * waits into its target, so it is sent to the moments before the last action, in the goal's configuration if it can.
     */
    Witness fromAnEntry(TaskSet set, Goal goal) {
        for (int entry : task.entries) {
            if (set.contains(State.declared(task.model, entry))) {
                return new Witness(goal, entry, List.of());
            }
        }
        Optional<Visit> retraced = tuning.tracesOnSets()
                ? reachability
                        .paths
                        .find(set::in, true, tuning.guidedWitnessWork())
                        .or(() -> reachability.paths.findByCounting(set::in, true, tuning.guidedWitnessWork()))
                : Optional.empty();
        if (retraced.isPresent()) {
            return nearestIn(set).orElse(retraced.orElseThrow()).witnessOf(goal);
        }
        try (TaskSet before =
                preimages.waitingInto(mode -> preimages.actingInto(mode, preimages.moments.in(mode), set))) {
            SymbolicConfiguration end = task.modes.stream()
                    .filter(mode -> before.in(mode) != Forest.EMPTY)
                    .min(Comparator.comparing(mode -> mode.index() != goal.configuration()))
                    .orElseThrow();
            Target target = new Target(
                    new Goal(goal.kind(), end.index(), 0), moments -> forest.intersection(moments, before.in(end)));
            Witness near = new ComposedWitnessSearch(task, reachability, target)
                    .find(tuning)
                    .getFirst();
            List<Move> moves = new ArrayList<>(near.moves());
            if (!near.traceLeftOut()) {
                State last = interpreter
                        .replay(State.declared(task.model, near.entry()), moves)
                        .end();
                moves.addAll(descend(last, List.of(set), MoveFilter.ALL));
            }
            return new Witness(goal, near.entry(), moves, near.path());
        }
    }

    /** Returns the end of a path with the fewest moves into a set, if that is near an entry. */
    private Optional<Visit> nearestIn(TaskSet set) {
        List<Visit> ends = new ArrayList<>();
        try (BestFirstSearch near = new BestFirstSearch(task, visit -> new long[] {visit.moves}, (visit, _) -> {
            if (set.contains(visit)) {
                ends.add(visit);
            }
        })) {
            near.run(tuning.nearWitnessWork(), () -> !ends.isEmpty());
        }
        return ends.stream().findFirst();
    }

    /** Takes one edge into each of some sets. */
    private List<Move> descend(State start, List<TaskSet> sets, MoveFilter filter) {
        List<Move> moves = new ArrayList<>();
        State state = start;
        for (TaskSet set : sets) {
            List<Edge> next = new ArrayList<>();
            int configuration = state.configuration();
            anyCandidate(
                    state,
                    filter,
                    (mode, _) -> set.in(mode),
                    edge -> !edge.leadsOutside()
                            && filter.takes(configuration, edge.move())
                            && set.contains(edge.target())
                            && next.add(edge));
            moves.add(next.getFirst().move());
            state = next.getFirst().target();
        }
        return moves;
    }

    /**
     * Shows a test the earliest step that a filter takes into the set for its wait, and then every switch, until it accepts one. The steps
     * are taken as a set, since they can be far too many to list.
     */
    boolean anyCandidate(
            State source,
            MoveFilter moves,
            ToIntBiFunction<SymbolicConfiguration, Long> targetsAfter,
            Predicate<Edge> wanted) {
        Optional<Move> first;
        try (FilteredActions actions = new FilteredActions(task, moves)) {
            first = firstStep(source, actions, targetsAfter);
        }
        return first.filter(step -> wanted.test(
                                new Edge(step, interpreter.follow(source, step).orElseThrow())))
                        .isPresent()
                || interpreter.anySwitch(source, wanted);
    }

    private Optional<Move> firstStep(
            State source, FilteredActions actions, ToIntBiFunction<SymbolicConfiguration, Long> targetsAfter) {
        SymbolicConfiguration mode = task.modes.get(source.configuration());
        Relation step = actions.step(mode);
        int moment = forest.singleton(mode.vectorOf(source));
        for (long delay = 0; moment != Forest.EMPTY; delay++) {
            int targets = delay == 0 && actions.filter.delay() == MoveFilter.Delay.BEFORE_ALL
                    ? Forest.EMPTY
                    : targetsAfter.applyAsInt(mode, delay);
            if (task.images.sources(moment, step, targets) != Forest.EMPTY) {
                int[] target = forest.first(forest.intersection(task.images.image(moment, step), targets));
                return Optional.of(new Move.Fire(delay, RelationImages.labels(step, forest.first(moment), target)));
            }
            moment = forest.difference(task.images.image(moment, mode.dynamics().tick()), moment);
        }
        return Optional.empty();
    }
}
