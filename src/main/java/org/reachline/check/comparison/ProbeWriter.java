package org.reachline.check.comparison;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.reachline.model.Claim;
import org.reachline.model.ClaimScope;
import org.reachline.model.Configuration;
import org.reachline.model.Fairness;
import org.reachline.model.Formula;
import org.reachline.model.StateFormula;
import org.reachline.model.Switch;
import org.reachline.platform.memory.JobBudget;

/**
 * Restates what one configuration asks as {@link ClaimProbe}s of another. Their keys are equal between models. There are none if the
 * target lacks a place or transition that is read. Use once.
 */
final class ProbeWriter {
    private final CheckedModel side;
    private final int source;
    private final int target;
    private boolean lacksName;

    ProbeWriter(CheckedModel side, int source, int target) {
        this.side = side;
        this.source = source;
        this.target = target;
    }

    /** Gives one for each part, so that a part which the target has always broken hides no other. */
    Map<HashCode, ClaimProbe> ofInvariant(Formula formula) {
        Map<HashCode, ClaimProbe> probes = new HashMap<>();
        parts(formula)
                .forEach(part ->
                        probes.put(side.digests(source).of(part), new ClaimProbe.OfStates(target, moved(part))));
        return lacksName ? Map.of() : probes;
    }

    private static Stream<Formula> parts(Formula formula) {
        return switch (formula) {
            case Formula.And(var operands) -> operands.stream().flatMap(ProbeWriter::parts);
            case Formula.Not(Formula.Or(var operands)) ->
                operands.stream().map(Formula.Not::new).flatMap(ProbeWriter::parts);
            case Formula.Not(Formula.Not(Formula inner)) -> parts(inner);
            default -> Stream.of(formula);
        };
    }

    Map<HashCode, ClaimProbe> ofLocalLive(StateFormula.Fires steps) {
        List<Switch> switches = side.model().switches();
        StateFormula leaving =
                StateFormula.opening(side.model(), index -> switches.get(index).urgent());
        StateFormula again = StateFormula.existsFinally(moved(steps));
        return only(new Claim.Holds(StateFormula.allGlobally(StateFormula.or(List.of(leaving, again))), targetAlone()));
    }

    Map<HashCode, ClaimProbe> of(Claim claim) {
        ClaimScope scope = claim.scope().isLocal() ? targetAlone() : claim.scope();
        return switch (claim) {
            case Claim.Holds holds -> only(new Claim.Holds(moved(holds.formula()), scope));
            case Claim.LeadsTo leads ->
                only(new Claim.LeadsTo(
                        moved(leads.trigger()), moved(leads.response()), leads.least(), leads.limit(), scope));
            case Claim.Count _, Claim.Free _, Claim.Bound _ -> Map.of();
        };
    }

    private Map<HashCode, ClaimProbe> only(Claim claim) {
        return lacksName ? Map.of() : Map.of(NetDigests.digest("whole"), new ClaimProbe.OfPaths(target, claim));
    }

    private ClaimScope targetAlone() {
        return new ClaimScope(Collections.nCopies(side.nets().size(), ClaimScope.Presence.ABSENT), Fairness.NONE)
                .judging(target);
    }

    private StateFormula moved(StateFormula formula) {
        return switch (formula) {
            case StateFormula.Marking(var formulas) ->
                new StateFormula.Marking(withTarget(formulas, moved(formulas.get(source))));
            case StateFormula.Fires(var steps) ->
                new StateFormula.Fires(withTarget(
                        steps,
                        steps.get(source).stream()
                                .map(this::movedTransition)
                                .sorted()
                                .toList()));
            case StateFormula.Deadlock _ -> formula;
            case StateFormula.Not(var operand) -> new StateFormula.Not(moved(operand));
            case StateFormula.And(var operands) ->
                new StateFormula.And(List.copyOf(Lists.transform(operands, this::moved)));
            case StateFormula.ExistsNext(var operand) -> new StateFormula.ExistsNext(moved(operand));
            case StateFormula.ExistsUntil(var through, var goal) ->
                new StateFormula.ExistsUntil(moved(through), moved(goal));
            case StateFormula.AllUntil(var through, var goal) -> new StateFormula.AllUntil(moved(through), moved(goal));
        };
    }

    private <T> List<T> withTarget(List<T> byConfiguration, T reading) {
        JobBudget.spend(byConfiguration.size());
        List<T> changed = new ArrayList<>(byConfiguration);
        changed.set(target, reading);
        return List.copyOf(changed);
    }

    private Formula moved(Formula formula) {
        JobBudget.spend(1);
        return switch (formula) {
            case Formula.Not(var operand) -> new Formula.Not(moved(operand));
            case Formula.And(var operands) -> new Formula.And(List.copyOf(Lists.transform(operands, this::moved)));
            case Formula.Or(var operands) -> new Formula.Or(List.copyOf(Lists.transform(operands, this::moved)));
            case Formula.Comparison(var left, var relation, var right) ->
                new Formula.Comparison(moved(left), relation, moved(right)).shared();
        };
    }

    private Formula.Sum moved(Formula.Sum sum) {
        return new Formula.Sum(sum.places().stream().map(this::movedPlace).toList(), sum.constant());
    }

    private int movedPlace(int place) {
        return find(side.positions(target).places(), net().places().get(place).name());
    }

    private int movedTransition(int transition) {
        return find(
                side.positions(target).transitions(),
                net().transitions().get(transition).name());
    }

    private int find(Map<String, Integer> positions, String name) {
        lacksName |= !positions.containsKey(name);
        return lacksName ? 0 : requireNonNull(positions.get(name));
    }

    private Configuration net() {
        return side.nets().get(source);
    }
}
