package org.reachline.compose;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.Optional;
import java.util.function.ToIntBiFunction;
import org.reachline.compose.diagram.Forest;
import org.reachline.model.ClaimScope;
import org.reachline.model.Formula;
import org.reachline.model.StateFormula.Fires;
import org.reachline.property.MoveFilter;

/**
 * Shrinks a set of waiting moments, going forwards only, and loses no cycle that takes time and that fairness leaves. Each moment of such a
 * cycle comes a unit of time after another one. If a {@code fair} transition can fire there, it also comes after a step that fires it.
 */
final class FairCore implements AutoCloseable {
    /** Each round of fairness takes out only the first of a row of unfair cycles. A longer row is left to the search backwards. */
    private static final int MOST_FAIR_ROUNDS = 32;

    private final ComposedSets sets;
    private final SymbolicTask task;
    private final Forest forest;
    private final List<Fires> fair;
    private final MoveFilter repeated;
    private final WaitingMoves going;
    private final TaskSet core;
    private int fairRounds;

    FairCore(ComposedSets sets, TaskSet moments, List<Formula> waiting, MoveFilter moves, ClaimScope scope) {
        this.sets = sets;
        task = sets.task;
        forest = task.forest;
        fair = scope.fair();
        repeated = moves.withoutRare(scope);
        going = new WaitingMoves(task, sets.preimages.moments, waiting, repeated);
        core = new TaskSet(task, moments::in);
    }

    /** Adds the moments of a cycle to a set and returns one, unless no cycle is left. It has no rare step, but may be unfair. If it gives up, it returns any moment that is left. */
    Optional<Visit> addCycle(TaskSet passed) {
        try (Bookmark bookmark = going.open("core " + Lists.transform(fair, Fires::transitions), core)) {
            bookmark.earlier().ifPresent(place -> {
                place.copyTo(0, core, task);
                fairRounds = place.number(0);
            });
            return addCycle(passed, bookmark);
        }
    }

    private Optional<Visit> addCycle(TaskSet passed, Bookmark bookmark) {
        for (; !core.isEmpty(); bookmark.markIfDue(List.of(core), fairRounds)) {
            if (fairRounds > MOST_FAIR_ROUNDS + 2 * fair.size()) {
                return Optional.of(sets.paths.easiestOf(core));
            }
            try (TaskSet ticking = new TaskSet(
                            task,
                            mode -> forest.difference(
                                    core.in(mode), sets.resting().in(mode)));
                    TaskSet later = going.afterOneUnit(ticking)) {
                if (!core.retainAll(later)
                        && fair.stream().noneMatch(this::dropIgnoring)
                        && (fair.isEmpty() || !dropDetours(ticking))) {
                    try (EdgePreimages preimages = sets.preimages.taking(repeated);
                            Layers layers = new Layers(task)) {
                        layers.add(new TaskSet(task, ticking::in));
                        layers.add(new TaskSet(task, later::in));
                        return Optional.of(new WaitRetracer(task, preimages, ticking, layers, passed).retraceCycle(0));
                    }
                }
            }
        }
        return Optional.empty();
    }

    /** Returns whether some moments could take one of these steps, and come after none. */
    private boolean dropIgnoring(Fires steps) {
        try (EdgePreimages firing = sets.preimages.taking(repeated.firing(steps));
                TaskSet targets = firing.stepTargets(core);
                TaskSet within = targets.within(core);
                WaitCone after = new WaitCone(task, going, within);
                TaskSet ignoring = sets.preimages.waitingInto(mode -> sets.preimages.firing(
                        mode,
                        sets.preimages.moments.in(mode),
                        steps.transitions().get(mode.index())))) {
            ignoring.removeAll(after.whole());
            boolean any = core.meets(ignoring);
            core.removeAll(ignoring);
            fairRounds += any ? 1 : 0;
            return any;
        }
    }

    /** Saturation passes through the moments that were dropped. This goes action by action, and returns whether some had no other way. */
    private boolean dropDetours(TaskSet ticking) {
        try (FilteredActions actions = new FilteredActions(task, repeated);
                TaskSet later = new TaskSet(task, _ -> Forest.EMPTY)) {
            ToIntBiFunction<SymbolicConfiguration, Integer> stepping = (mode, first) -> task.closure(
                    forest.intersection(first, core.in(mode)),
                    latest -> forest.intersection(task.images.image(latest, actions.step(mode)), core.in(mode)));
            for (SymbolicConfiguration mode : task.modes) {
                later.add(
                        mode,
                        stepping.applyAsInt(
                                mode,
                                task.images.image(
                                        ticking.in(mode), mode.dynamics().tick())));
            }
            task.spread(later, repeated, stepping);
            return core.retainAll(later);
        }
    }

    @Override
    public void close() {
        going.close();
        core.close();
    }
}
