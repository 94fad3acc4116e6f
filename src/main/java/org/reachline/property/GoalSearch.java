package org.reachline.property;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.reachline.model.Claim;
import org.reachline.model.Formula;
import org.reachline.model.Invariant;
import org.reachline.model.Model;
import org.reachline.model.StateFormula;
import org.reachline.model.StateFormula.Fires;
import org.reachline.model.Switch;
import org.reachline.model.Transition;
import org.reachline.model.task.Goal;
import org.reachline.model.task.ShortestTraces;
import org.reachline.model.task.Task;
import org.reachline.model.task.Verdict;
import org.reachline.model.task.Witness;
import org.reachline.semantics.interpreter.Interpreter;

/**
 * Finds time locks, and the paths to any goals, from the sets of a task's reachable states. The task may have several entries,
 * and switches that lead outside. It blocks while the sets do.
 */
public final class GoalSearch {
    private final Task task;
    private final Model model;
    private final ReachableSets sets;

    /** Lies above the numbers that a {@link ClaimJudge} has used. */
    private int lastSet = Integer.MAX_VALUE / 2;

    public GoalSearch(Task task, ReachableSets sets) {
        this.task = task;
        this.sets = sets;
        model = task.model();
    }

    /** Returns a witness for each of some configurations that has a time lock. {@code known} gets them first, without paths. */
    public List<Witness> timeLocks(List<Integer> configurations, Consumer<List<Witness>> known) {
        try (SetAlgebra algebra = new SetAlgebra(sets, () -> ++lastSet)) {
            Map<Goal, Integer> locks = locks(algebra, configurations);
            known.accept(Witness.notYetTraced(locks.keySet()));
            return locks.entrySet().stream()
                    .map(lock -> pathInto(algebra, lock.getValue(), lock.getKey()))
                    .toList();
        }
    }

    /** Does the same, and seeks no paths. */
    public List<Witness> untracedTimeLocks(List<Integer> configurations) {
        try (SetAlgebra algebra = new SetAlgebra(sets, () -> ++lastSet)) {
            return Witness.notYetTraced(locks(algebra, configurations).keySet());
        }
    }

    private Map<Goal, Integer> locks(SetAlgebra algebra, List<Integer> configurations) {
        int among = where(algebra, index -> configurations.contains(index) ? Formula.always() : never());
        // In a time lock something is always due, so steps that fall due go on for ever.
        MoveFilter due = MoveFilter.stepsOf(model).inNoTime(model).avoiding(model, Transition::anytime);
        if (sets instanceof ExploredSets explored && !explored.mayStepForEver(among, due)) {
            return Map.of();
        }
        int locked = algebra.of(new SetOperation.TimeLocked(among));
        Map<Goal, Integer> locks = new LinkedHashMap<>();
        for (int configuration : sets.isEmpty(locked) ? List.<Integer>of() : configurations) {
            int own = algebra.intersection(locked, within(algebra, configuration, Formula.always()));
            if (!sets.isEmpty(own)) {
                locks.put(new Goal(Goal.Kind.TIME_LOCK, configuration, 0), own);
            }
        }
        return locks;
    }

    /** Returns the witness of a goal that some state meets. */
    public Witness witness(Goal goal) {
        int index = goal.configuration();
        try (SetAlgebra algebra = new SetAlgebra(sets, () -> ++lastSet)) {
            int own = within(algebra, index, Formula.always());
            int meeting = switch (goal.kind()) {
                case INVARIANT -> {
                    Invariant invariant =
                            model.configurations().get(index).invariants().get(goal.index());
                    yield within(algebra, index, new Formula.Not(invariant.formula()));
                }
                case EXIT ->
                    within(algebra, index, model.switches().get(goal.index()).guard());
                case DEADLOCK -> algebra.difference(own, withEdge(algebra));
                case STANDSTILL -> standstills(algebra, own);
                case TIME_LOCK -> algebra.of(new SetOperation.TimeLocked(own));
            };
            return pathInto(algebra, meeting, goal);
        }
    }

    /** Judges a claim from the start of a trace. The sets are made in the caller's algebra. */
    Verdict judge(Claim.Free claim, SetAlgebra algebra, TraceBuilder trace) {
        FormulaSets formulas = new FormulaSets(model, claim.scope(), algebra);
        int among = formulas.satisfying(claim.among());
        int faulty = switch (claim.fault()) {
            case TIME_LOCK -> algebra.of(new SetOperation.TimeLocked(among));
            case ZERO_TIME_CYCLE ->
                algebra.of(new SetOperation.EndlessSteps(algebra.of(new SetOperation.Frozen(among))));
            case STANDSTILL ->
                algebra.intersection(among, unplannedStandstills(algebra, formulas.satisfying(claim.ends())));
        };
        if (sets.isEmpty(faulty)) {
            return new Verdict(true, null, null);
        }
        return trace.showing(new Verdict(false, null, null), () -> {
            trace.reach(faulty);
            if (claim.fault() == Claim.Fault.ZERO_TIME_CYCLE) {
                trace.loop(faulty, MoveFilter.stepsOf(model));
            }
        });
    }

    /** Here a path goes on for as long as it can, also from a state at rest. */
    private int unplannedStandstills(SetAlgebra algebra, int ends) {
        int standstills = standstills(algebra, ReachableSets.ALL);
        int planned = algebra.difference(ends, withEdge(algebra));
        return algebra.difference(standstills, algebra.everyPath(standstills, planned, MoveFilter.ALL));
    }

    private int standstills(SetAlgebra algebra, int among) {
        return algebra.difference(algebra.intersection(among, withEdge(algebra)), moving(algebra));
    }

    private int withEdge(SetAlgebra algebra) {
        return algebra.union(
                algebra.predecessors(ReachableSets.ALL, MoveFilter.ALL),
                opening(algebra, change -> change.target() == Switch.OUTSIDE));
    }

    /** Returns the states from which some path fires a transition that falls due, within the task or outside. */
    private int moving(SetAlgebra algebra) {
        List<List<Integer>> fallingDue =
                Fires.where(model, Transition::fallsDue).transitions();
        int atOnce = algebra.union(
                algebra.of(new SetOperation.Fires(fallingDue)), opening(algebra, Switch::leadsToMovement));
        return algebra.somePath(ReachableSets.ALL, atOnce, MoveFilter.ALL);
    }

    private int opening(SetAlgebra algebra, Predicate<Switch> wanted) {
        return algebra.where(StateFormula.opening(
                model, index -> wanted.test(model.switches().get(index))));
    }

    private int within(SetAlgebra algebra, int configuration, Formula formula) {
        return where(algebra, index -> index == configuration ? formula : never());
    }

    private int where(SetAlgebra algebra, IntFunction<Formula> formulaOf) {
        return algebra.of(new SetOperation.Marking(
                IntStream.range(0, model.configurations().size())
                        .mapToObj(formulaOf)
                        .toList()));
    }

    private static Formula never() {
        return new Formula.Not(Formula.always());
    }

    private Witness pathInto(SetAlgebra algebra, int set, Goal goal) {
        TraceBuilder builder = new TraceBuilder(
                new Interpreter(model), sets, algebra, TraceBuilder.entriesOf(task), new ShortestTraces<>(), _ -> true);
        Verdict.Trace trace = builder.build(() -> builder.reach(set));
        return new Witness(goal, builder.entry(), trace.moves(), trace.path());
    }
}
