package org.reachline.proof;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.reachline.decide.ModelQuestions;
import org.reachline.decide.Question;
import org.reachline.model.Claim;
import org.reachline.model.ClaimScope;
import org.reachline.model.Formula;
import org.reachline.model.StateFormula;
import org.reachline.model.StateFormula.Fires;
import org.reachline.model.language.text.RequiredEvent;
import org.reachline.proof.cover.Logic;
import org.reachline.proof.line.StationLine;

/** Turns the questions about single states and steps into {@link SafetyDuty}s. Immutable. */
final class SafetyDuties {
    private final ModelQuestions questions;
    private final StationLine line;
    /** By a required input and its receiver. */
    private final Map<List<String>, SafetyDuty.Taken> events = new HashMap<>();

    SafetyDuties(ModelQuestions questions, StationLine line) {
        this.questions = questions;
        this.line = line;
        for (RequiredEvent event : questions.parsed().requiredEvents()) {
            SafetyDuty.Taken taken = events.computeIfAbsent(keyOf(event), _ -> new SafetyDuty.Taken(none(), none()));
            taken.sending().transitions().set(event.configuration(), event.drivers());
            taken.taking().transitions().set(event.configuration(), event.reactions());
        }
    }

    private static List<String> keyOf(RequiredEvent event) {
        return List.of(event.input(), event.receiver());
    }

    private Fires none() {
        return new Fires(new ArrayList<>(line.noTransitions().transitions()));
    }

    /** Returns those that together pass a question, or nothing if it is of another kind. */
    Optional<List<SafetyDuty>> of(Question question) {
        return switch (question) {
            case Question.InvariantHolds(int mode, int index) ->
                only(mode, line.mode(mode).net().invariants().get(index).formula());
            case Question.NoKeepLoss loss ->
                only(loss.configuration(), loss.loss().harmless());
            case Question.NothingToKeep unkept -> only(unkept.configuration(), unkept.harmless());
            case Question.NoLostEvent(RequiredEvent event) ->
                Optional.ofNullable(events.get(keyOf(event)))
                        .map(taken -> List.of(new SafetyDuty(event.configuration(), taken)));
            case Question.PropertyHolds(int index)
            when questions.claim(index) instanceof Claim.Holds claim ->
                claim.formula().equals(StateFormula.truth())
                        ? Optional.of(List.of())
                        : ClaimForms.underAlways(claim.formula())
                                .flatMap(body -> never(StateFormula.not(body), claim.scope(), false));
            case Question.NeverTriggered(int index) ->
                switch (questions.claim(index)) {
                    case Claim.LeadsTo claim -> never(claim.trigger(), claim.scope(), true);
                    case Claim.Holds claim -> never(claim.premise(), claim.scope(), false);
                    default -> Optional.empty();
                };
            default -> Optional.empty();
        };
    }

    private Optional<List<SafetyDuty>> only(int mode, Formula formula) {
        return Optional.of(always(mode, formula));
    }

    /** Returns those that together say that a formula holds in all states of a mode. */
    List<SafetyDuty> always(int mode, Formula formula) {
        return Clauses.of(line, mode, formula).stream()
                .map(clause -> new SafetyDuty(mode, clause))
                .toList();
    }

    private Optional<List<SafetyDuty>> never(StateFormula formula, ClaimScope scope, boolean mayBeStep) {
        IntStream modes = IntStream.range(0, line.modes().size()).filter(scope::judges);
        return switch (formula) {
            case StateFormula.Marking(List<Formula> formulas) ->
                Optional.of(modes.boxed()
                        .flatMap(mode -> always(mode, Logic.not(formulas.get(mode))).stream())
                        .toList());
            case Fires steps
            when mayBeStep ->
                Optional.of(modes.mapToObj(mode -> new SafetyDuty(mode, new SafetyDuty.Taken(steps, none())))
                        .toList());
            default -> Optional.empty();
        };
    }
}
