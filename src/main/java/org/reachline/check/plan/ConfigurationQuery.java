package org.reachline.check.plan;

import static java.util.Objects.requireNonNull;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.reachline.model.Formula;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Share;
import org.reachline.states.markings.MarkingDiagram.Kind;

/**
 * Compares what a task and a kept graph ask of one configuration, and works out what the difference changes. That is
 * exact, since invariants and guards depend on the marking alone, and a switch that leaves the task is one edge from each
 * state in which it is open. One thread uses it.
 *
 * @param kept in the task's indexes of places, but with the kept graph's own goals
 * @param mayBeStuck false if the kept graph has no state without a step
 */
record ConfigurationQuery(Conditions own, Conditions kept, KeptMarkings markings, boolean mayBeStuck) {
    /** Returns, for each goal of the task that the kept graph has too, its name there. */
    Map<Goal, Goal> sharedGoals() {
        Map<Formula, Goal> byFormula = new HashMap<>();
        kept.goals().forEach((goal, formula) -> byFormula.putIfAbsent(formula, goal));
        Map<Goal, Goal> shared = new HashMap<>();
        own.goals().forEach((goal, formula) -> shared.compute(goal, (_, _) -> byFormula.get(formula)));
        return shared;
    }

    /** Whether the same stuck states are deadlocks. If the kept graph cannot tell, they count as different. */
    boolean sameDeadlocks() {
        return !mayBeStuck
                || agree(
                        markings.knowsRest() ? Kind.STUCK : Kind.ALL,
                        Formula.always(),
                        own.anySwitch(),
                        kept.anySwitch());
    }

    /** The kept graph {@link KeptMarkings#knowsRest knows} which states are stuck. */
    Optional<int[]> deadlock() {
        return markings.find(Kind.STUCK, new Formula.Not(own.anySwitch()));
    }

    /** Whether every state that could be a standstill has the same ways out. Others have a step that falls due. */
    boolean sameWaysOut() {
        return agreeWhereIdle(own.anyExit(), kept.anyExit())
                && agreeWhereIdle(own.anyExitToMovement(), kept.anyExitToMovement());
    }

    /** Whether every state without a step that falls due is a deadlock, or has a way out to movement. */
    boolean surelyNoStandstill(boolean hasAnytime) {
        Formula staying = new Formula.Not(own.anyExitToMovement());
        return (markings.knowsRest() || !mayBeStuck)
                && markings.find(Kind.AT_REST, hasAnytime ? staying : both(staying, own.anySwitch()))
                        .isEmpty()
                && markings.find(Kind.ALL, both(staying, own.anyUrgentSwitch())).isEmpty();
    }

    /** Takes the kept share, in the task's indexes. */
    Share share(Share before, boolean sameDeadlocks) {
        BigInteger edges = requireNonNull(before.edges());
        List<Formula> removed = new ArrayList<>(kept.exits());
        for (Formula guard : own.exits()) {
            edges = removed.remove(guard) ? edges : edges.add(markings.count(guard));
        }
        for (Formula guard : removed) {
            edges = edges.subtract(markings.count(guard));
        }
        boolean switchOnly = sameDeadlocks
                ? before.switchOnly()
                : markings.find(Kind.STUCK, own.anySwitch()).isPresent();
        return new Share(before.states(), edges, before.neverFired(), switchOnly);
    }

    private boolean agreeWhereIdle(Formula one, Formula other) {
        return agree(markings.knowsRest() || !mayBeStuck ? Kind.AT_REST : Kind.ALL, Formula.always(), one, other)
                && agree(Kind.ALL, own.anyUrgentSwitch(), one, other);
    }

    private boolean agree(Kind kind, Formula where, Formula one, Formula other) {
        Formula differ = new Formula.Or(List.of(both(one, new Formula.Not(other)), both(new Formula.Not(one), other)));
        return one.equals(other) || markings.find(kind, both(where, differ)).isEmpty();
    }

    private static Formula both(Formula one, Formula other) {
        return new Formula.And(List.of(one, other));
    }
}
