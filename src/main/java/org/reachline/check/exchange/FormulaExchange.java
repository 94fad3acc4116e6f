package org.reachline.check.exchange;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.reachline.model.Claim;
import org.reachline.model.StateFormula;
import org.reachline.model.task.Verdict;
import org.reachline.model.task.Witness;

/** Judges one CTL formula at the initial state. Every region is reachable from there, so an outermost {@code EF} needs no fixed point. */
record FormulaExchange(EntryTruths truths) {
    /** The trace of a failure begins at some entry. The verdict is undecided if it rests on a guess. */
    Verdict judge(Claim.Holds claim) {
        boolean holds = holds(claim.formula(), true);
        boolean vacuous = holds && regionWith(claim.premise(), true).isEmpty();
        if (truths.inquiry.hasGuessed() || truths.inquiry.needsWholeGraph()) {
            return Verdict.UNDECIDED;
        }
        return new Verdict(
                holds, null, null, vacuous, holds ? null : show(new FormulaPaths.Aim(claim.formula(), false, true)));
    }

    private boolean holds(StateFormula formula, boolean hoped) {
        return switch (formula) {
            case StateFormula.Not not -> !holds(not.operand(), !hoped);
            case StateFormula.And and ->
                and.operands().stream().map(operand -> holds(operand, hoped)).reduce(true, Boolean::logicalAnd);
            case StateFormula.ExistsUntil until
            when until.through().equals(Folding.TRUE) ->
                regionWith(until.goal(), hoped).isPresent();
            default -> truths.holdsAt(formula, truths.inquiry.model.initial(), hoped);
        };
    }

    /** Returns the first region in which some state has a formula. If one is known, the others are not asked. */
    private Optional<TaskRegion> regionWith(StateFormula formula, boolean hoped) {
        Inquiry inquiry = truths.inquiry;
        Map<TaskRegion, StateFormula> reaching = Maps.toMap(
                inquiry.regions, region -> Folding.existsUntil(Folding.TRUE, truths.fold(formula, region, hoped)));
        Optional<TaskRegion> known = reaching.entrySet().stream()
                .filter(own -> inquiry.peek(own.getKey(), own.getKey().entries(), own.getValue(), truths.scope)
                        .orElse(false))
                .map(Map.Entry::getKey)
                .findFirst();
        return known.or(() -> reaching.entrySet().stream()
                .filter(own -> inquiry.holds(own.getKey(), own.getKey().entries(), own.getValue(), truths.scope, hoped))
                .map(Map.Entry::getKey)
                .reduce((first, _) -> first));
    }

    private Verdict.Trace show(FormulaPaths.Aim aim) {
        int initial = truths.inquiry.model.initial();
        Verdict.Trace empty = new Verdict.Trace(initial, List.of(), Verdict.Trace.NO_LOOP, Witness.Path.WHOLE);
        return !aim.hasPath()
                ? empty
                : switch (aim.formula()) {
                    case StateFormula.Not not -> show(aim.ofNegated(not.operand()));
                    case StateFormula.And and ->
                        and.operands().stream()
                                .map(aim::of)
                                .filter(operand ->
                                        operand.hasPath() && holds(operand.formula(), aim.hoped()) == aim.value())
                                .findFirst()
                                .map(this::show)
                                .orElse(empty);
                    case StateFormula.ExistsUntil until
                    when until.through().equals(Folding.TRUE) ->
                        new FormulaPaths(truths)
                                .within(regionWith(until.goal(), aim.hoped()).orElseThrow(), aim.of(until.goal()));
                    default -> new FormulaPaths(truths).from(initial, aim);
                };
    }
}
