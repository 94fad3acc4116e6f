package org.reachline.check.job;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Claim;
import org.reachline.model.ClaimScope;
import org.reachline.model.Formula;
import org.reachline.model.Invariant;
import org.reachline.model.Location;
import org.reachline.model.Model;
import org.reachline.model.StateFormula;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Verdict;
import org.reachline.model.task.Witness;
import org.reachline.property.CtlCheck;

/**
 * The model's own properties that their task has left undecided, though the model is counted. Those that
 * only ask whether some markings or a deadlock are reachable are still decided, as the invariants and deadlocks of a task
 * that may go to disk. The others stay undecided. The same task gives a trace to one that was judged, but lacked the
 * memory for that. Not thread-safe.
 */
final class DroppedClaims {
    private final Model model;
    private final List<Verdict> verdicts;
    /** By the index of their claims, in order. */
    private final Map<Integer, StateFormula> reaches = new LinkedHashMap<>();

    private final Map<Integer, StateFormula.Marking> premises = new HashMap<>();

    /** The goals that are markings, each with the index of the invariant that it violates. */
    private final Map<StateFormula.Marking, Integer> watched = new LinkedHashMap<>();

    private @Nullable String whyUnanswered;

    /** Takes a verdict for each claim, which may be undecided. */
    DroppedClaims(Model model, List<Claim> claims, List<Verdict> known) {
        verdicts = new ArrayList<>(known);
        for (int index = 0; index < claims.size(); index++) {
            if (isOpen(known.get(index))
                    && claims.get(index)
                            instanceof Claim.Holds(StateFormula formula, StateFormula premise, ClaimScope scope)
                    && !scope.isLocal()
                    && atoms(formula).allMatch(DroppedClaims::isReach)) {
                reaches.put(index, formula);
                if (premise instanceof StateFormula.Marking marking
                        && known.get(index).equals(Verdict.UNDECIDED)) {
                    premises.put(index, marking);
                    watched.putIfAbsent(marking, watched.size());
                }
                for (StateFormula atom : atoms(formula).toList()) {
                    if (atom instanceof StateFormula.ExistsUntil(StateFormula _, StateFormula.Marking goal)) {
                        watched.putIfAbsent(goal, watched.size());
                    }
                }
            }
        }
        this.model = ModelPart.withInvariants(
                model,
                index -> watched.keySet().stream()
                        .map(goal -> new Invariant(
                                "goal", new Formula.Not(goal.formulas().get(index)), Location.NONE))
                        .toList());
    }

    /** Returns what {@code not} and {@code and} join. */
    private static Stream<StateFormula> atoms(StateFormula formula) {
        return switch (formula) {
            case StateFormula.Not not -> atoms(not.operand());
            case StateFormula.And and -> and.operands().stream().flatMap(DroppedClaims::atoms);
            default -> Stream.of(formula);
        };
    }

    private static boolean isReach(StateFormula formula) {
        return formula instanceof StateFormula.ExistsUntil(StateFormula through, StateFormula goal)
                && through.equals(StateFormula.truth())
                && (goal instanceof StateFormula.Marking || goal instanceof StateFormula.Deadlock);
    }

    static boolean isOpen(Verdict verdict) {
        return verdict.equals(Verdict.UNDECIDED) || verdict.lacksTrace();
    }

    Optional<FollowUps.Question> question() {
        return reaches.isEmpty()
                ? Optional.empty()
                : Optional.of(new FollowUps.Question(
                        () -> ModelPart.asking(model, new KeepGroups(model, true), model.initial(), List.of()),
                        answer -> reaches.forEach((index, reach) ->
                                verdicts.set(index, withVacuity(index, judge(reach, answer), answer))),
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

    private Verdict withVacuity(int claim, Verdict verdict, PartAnswer answer) {
        StateFormula premise = premises.get(claim);
        return premise != null && !holds(StateFormula.existsFinally(premise), answer) ? verdict.asVacuous() : verdict;
    }

    private Verdict judge(StateFormula formula, PartAnswer answer) {
        if (holds(formula, answer)) {
            return new Verdict(true, null, null);
        }
        Optional<Witness> met = reason(formula, false, answer);
        return new Verdict(
                false,
                null,
                new Verdict.Trace(
                        model.initial(),
                        met.map(Witness::moves).orElse(List.of()),
                        Verdict.Trace.NO_LOOP,
                        met.map(Witness::path).orElse(Witness.Path.WHOLE)));
    }

    private boolean holds(StateFormula formula, PartAnswer answer) {
        return switch (formula) {
            case StateFormula.Not not -> !holds(not.operand(), answer);
            case StateFormula.And and -> and.operands().stream().allMatch(operand -> holds(operand, answer));
            default -> reason(formula, true, answer).isPresent();
        };
    }

    /** Returns the path that the trace of a formula with this value follows, if it follows one. */
    private Optional<Witness> reason(StateFormula formula, boolean value, PartAnswer answer) {
        return switch (formula) {
            case StateFormula.Not not -> reason(not.operand(), !value, answer);
            case StateFormula.And and ->
                and.operands().stream()
                        .filter(operand -> CtlCheck.hasPath(operand, value) && holds(operand, answer) == value)
                        .findFirst()
                        .flatMap(operand -> reason(operand, value, answer));
            case StateFormula.ExistsUntil until ->
                answer.witnesses().stream()
                        .filter(witness -> meets(witness.goal(), until.goal()))
                        .min(Comparator.comparing(Witness::path)
                                .thenComparingInt(witness -> witness.moves().size()));
            default -> throw new IllegalArgumentException("no question of what is reachable: " + formula);
        };
    }

    private boolean meets(Goal met, StateFormula goal) {
        return goal instanceof StateFormula.Marking marking
                ? met.kind() == Goal.Kind.INVARIANT && met.index() == requireNonNull(watched.get(marking))
                : met.kind() == Goal.Kind.DEADLOCK;
    }
}
