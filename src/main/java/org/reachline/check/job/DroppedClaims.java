package org.reachline.check.job;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Claim;
import org.reachline.model.Formula;
import org.reachline.model.Invariant;
import org.reachline.model.Location;
import org.reachline.model.Model;
import org.reachline.model.StateFormula;
import org.reachline.task.Goal;
import org.reachline.task.Verdict;
import org.reachline.task.Witness;

/**
 * The model's own properties after their task has run out of memory, and the model was counted without them. Those that
 * only ask whether some marking or a deadlock is reachable are still decided, as the invariants and deadlocks of a task
 * that may go to disk. The others stay undecided. The same task gives a trace to one that was judged, but lacked the
 * memory for that. Not thread-safe.
 */
final class DroppedClaims {
    private final Model model;
    private final List<Verdict> verdicts;
    /** By the index of their claims, in order. */
    private final Map<Integer, Reach> reaches = new LinkedHashMap<>();

    private @Nullable String whyUnanswered;

    /**
     * {@code EF goal}, or its negation.
     *
     * @param invariant the index of the invariant that a marking of the goal violates
     */
    private record Reach(StateFormula goal, boolean wanted, int invariant) {
        boolean isMetBy(Goal met) {
            return goal instanceof StateFormula.Deadlock
                    ? met.kind() == Goal.Kind.DEADLOCK
                    : met.kind() == Goal.Kind.INVARIANT && met.index() == invariant;
        }
    }

    /** Takes a verdict for each claim, which may be undecided. */
    DroppedClaims(Model model, List<Claim> claims, List<Verdict> known) {
        verdicts = new ArrayList<>(known);
        List<StateFormula.Marking> watched = new ArrayList<>();
        for (int index = 0; index < claims.size(); index++) {
            if (isOpen(known.get(index)) && claims.get(index) instanceof Claim.Holds(StateFormula formula)) {
                boolean wanted = !(formula instanceof StateFormula.Not);
                if ((wanted ? formula : StateFormula.not(formula))
                                instanceof StateFormula.ExistsUntil(StateFormula through, StateFormula goal)
                        && through.equals(StateFormula.truth())
                        && (goal instanceof StateFormula.Marking || goal instanceof StateFormula.Deadlock)) {
                    reaches.put(index, new Reach(goal, wanted, watched.size()));
                    if (goal instanceof StateFormula.Marking marking) {
                        watched.add(marking);
                    }
                }
            }
        }
        this.model = ModelPart.withInvariants(
                model,
                index -> watched.stream()
                        .map(goal -> new Invariant(
                                "goal", new Formula.Not(goal.formulas().get(index)), Location.NONE))
                        .toList());
    }

    static boolean isOpen(Verdict verdict) {
        return verdict.equals(Verdict.UNDECIDED)
                || (verdict.trace() != null && verdict.trace().path() == Witness.Path.NOT_FOUND);
    }

    Optional<FollowUps.Question> question() {
        return reaches.isEmpty()
                ? Optional.empty()
                : Optional.of(new FollowUps.Question(
                        () -> ModelPart.asking(model, new KeepGroups(model, true), model.initial(), List.of()),
                        answer -> reaches.forEach((index, reach) -> verdicts.set(index, judge(reach, answer))),
                        cause -> whyUnanswered = cause,
                        answer -> reaches.values().stream()
                                .map(reach -> judge(reach, answer).trace())
                                .allMatch(trace -> trace == null || trace.path() == Witness.Path.WHOLE)));
    }

    /** Returns why the further task has not decided a claim, if it was asked to. */
    Optional<String> whyUnanswered(int claim) {
        return Optional.ofNullable(reaches.containsKey(claim) ? whyUnanswered : null);
    }

    /** Returns one for each claim. */
    List<Verdict> verdicts() {
        return verdicts;
    }

    private static Verdict judge(Reach reach, PartAnswer answer) {
        Optional<Witness> met = answer.witnesses().stream()
                .filter(witness -> reach.isMetBy(witness.goal()))
                .min(Comparator.comparing(Witness::path)
                        .thenComparingInt(witness -> witness.moves().size()));
        if (met.isPresent() == reach.wanted()) {
            return new Verdict(true, null, null);
        }
        return new Verdict(
                false,
                null,
                new Verdict.Trace(
                        met.map(Witness::moves).orElse(List.of()),
                        Verdict.Trace.NO_LOOP,
                        met.map(Witness::path).orElse(Witness.Path.WHOLE)));
    }
}
