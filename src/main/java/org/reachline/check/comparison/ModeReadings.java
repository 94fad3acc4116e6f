package org.reachline.check.comparison;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import com.google.common.graph.Traverser;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.reachline.model.Claim;
import org.reachline.model.Formula;
import org.reachline.model.StateFormula;
import org.reachline.model.Switch;
import org.reachline.property.WaitCarrying;

/**
 * What one claim says in each configuration. That differs if it has an {@code in}, or names what a configuration lacks. The answers
 * go by the form of its formulas, and err towards "it may matter".
 */
record ModeReadings(CheckedModel side, Claim claim) {
    Stream<StateFormula> formulas() {
        return switch (claim) {
            case Claim.Holds holds -> Stream.of(holds.formula());
            case Claim.LeadsTo leads -> Stream.of(leads.trigger(), leads.response());
            case Claim.Count _, Claim.Free _, Claim.Bound _ -> Stream.of();
        };
    }

    /** Whether a formula has a path operator that goes over switches, and so counts each as a move. */
    boolean seesEverySwitch() {
        return !claim.scope().isLocal()
                && !formulas()
                        .allMatch(one -> one instanceof StateFormula.Marking || one instanceof StateFormula.Fires);
    }

    /** Whether a switch opens only when nothing waits, since the response always holds in its source, or is part of its guard. */
    boolean meetsNoWait(Switch change) {
        NetDigests digests = side.digests(change.source());
        return responseIn(change.source())
                .anyMatch(response -> isAlways(true, response)
                        || digests.conjuncts(change.guard()).containsAll(digests.conjuncts(response)));
    }

    /** Whether the claim may still be open on a path that has taken a switch. */
    boolean follows(Switch change) {
        boolean carries = !claim.scope().isLocal()
                || (claim instanceof Claim.LeadsTo leads && WaitCarrying.carries(side.model(), change, leads));
        return seesEverySwitch()
                || (carries
                        && !meetsNoWait(change)
                        && responseIn(change.target()).noneMatch(response -> isAlways(true, response)));
    }

    private Stream<Formula> responseIn(int configuration) {
        return claim instanceof Claim.LeadsTo leads && leads.response() instanceof StateFormula.Marking(var formulas)
                ? Stream.of(formulas.get(configuration))
                : Stream.of();
    }

    /** Whether a top-level claim gains nothing if a marking is reached in the target, rather than in the source. */
    boolean asksNoLess(int source, int target) {
        Move move = new Move(side, source, target);
        return claim instanceof Claim.LeadsTo leads
                ? move.cannotMake(false, leads.trigger()) && move.cannotMake(true, leads.response())
                : formulas().allMatch(formula -> move.cannotMakeAtStart(true, formula));
    }

    /** Whether it waits for more than modes, by a {@code leads to} or by an operator such as {@code AF}. */
    boolean awaitsInstances() {
        Stream<StateFormula> goals = claim instanceof Claim.LeadsTo leads
                ? Stream.of(leads.response())
                : formulas().flatMap(StateFormula::parts).filter(StateFormula.AllUntil.class::isInstance);
        return goals.flatMap(StateFormula::parts).anyMatch(ModeReadings::readsInstances);
    }

    private static boolean readsInstances(StateFormula part) {
        return part instanceof StateFormula.Marking(var formulas)
                ? formulas.stream()
                        .anyMatch(formula -> formula.places().findAny().isPresent())
                : part instanceof StateFormula.Fires || part instanceof StateFormula.Deadlock;
    }

    /**
     * Whether it is a wait for modes alone, which only urgent switches can end in time, and a switch keeps no wait from beginning. That is so if the
     * target has no instance that can influence the trigger, or reads the trigger alike and keeps every wire by which those that it has can do so.
     *
     * @param reads the full paths of what the trigger reads in the source
     */
    boolean onlyAwaitsModes(int source, Collection<String> reads, int target) {
        if (!(claim instanceof Claim.LeadsTo leads) || awaitsInstances()) {
            return false;
        }
        Wiring from = side.influences().wiring(source);
        Wiring to = side.influences().wiring(target);
        Set<String> causes =
                ImmutableSet.copyOf(Traverser.<String>forGraph(from::readBy).breadthFirst(from.ownersOf(reads)));
        return Collections.disjoint(causes, to.instances())
                || (new Move(side, source, target).cannotMake(false, leads.trigger())
                        && Sets.intersection(causes, to.instances()).stream()
                                .allMatch(cause -> from.wiresFrom(cause).stream()
                                        .filter(wire -> causes.contains(wire.reader()) && !cause.equals(wire.reader()))
                                        .allMatch(to.wiresFrom(cause)::contains)));
    }

    /** Whether it says different things in two configurations even if no place holds a token, as an {@code in} makes it do. */
    boolean tellsApart(int source, int target) {
        return formulas()
                .flatMap(StateFormula::parts)
                .anyMatch(part -> part instanceof StateFormula.Marking marking
                        && holdsIfEmpty(marking, source) != holdsIfEmpty(marking, target));
    }

    private boolean holdsIfEmpty(StateFormula.Marking marking, int configuration) {
        return marking.formulas()
                .get(configuration)
                .holds(new int[side.nets().get(configuration).places().size()]);
    }

    /** Tells whether going from the source to the target can give a formula a value that it did not have. */
    private record Move(CheckedModel side, int source, int target) {
        /** What stands under no path operator is read in the initial state alone. */
        boolean cannotMakeAtStart(boolean value, StateFormula formula) {
            return switch (formula) {
                case StateFormula.Marking _ -> true;
                case StateFormula.Not(StateFormula operand) -> cannotMakeAtStart(!value, operand);
                case StateFormula.And(var operands) -> operands.stream().allMatch(one -> cannotMakeAtStart(value, one));
                default -> cannotMake(value, formula);
            };
        }

        boolean cannotMake(boolean value, StateFormula formula) {
            return switch (formula) {
                case StateFormula.Marking(List<Formula> formulas) ->
                    isAlways(value, formulas.get(source)) || isAlways(!value, formulas.get(target)) || isAlike(formula);
                case StateFormula.Fires _, StateFormula.Deadlock _ -> isAlike(formula);
                case StateFormula.Not(StateFormula operand) -> cannotMake(!value, operand);
                case StateFormula.And(var operands) -> operands.stream().allMatch(one -> cannotMake(value, one));
                case StateFormula.ExistsNext(StateFormula operand) -> cannotMake(value, operand);
                case StateFormula.ExistsUntil(var through, var goal) ->
                    cannotMake(value, through) && cannotMake(value, goal);
                case StateFormula.AllUntil(var through, var goal) ->
                    cannotMake(value, through) && cannotMake(value, goal);
            };
        }

        private boolean isAlike(StateFormula formula) {
            return side.digests(source).of(formula).equals(side.digests(target).of(formula));
        }
    }

    private static boolean isAlways(boolean value, Formula formula) {
        return switch (formula) {
            case Formula.Not(Formula operand) -> isAlways(!value, operand);
            case Formula.And(List<Formula> operands) -> areAlways(value, operands, value);
            case Formula.Or(List<Formula> operands) -> areAlways(value, operands, !value);
            case Formula.Comparison _ -> formula.places().findAny().isEmpty() && formula.holds(new int[0]) == value;
        };
    }

    private static boolean areAlways(boolean value, List<Formula> operands, boolean needsAll) {
        return needsAll
                ? operands.stream().allMatch(operand -> isAlways(value, operand))
                : operands.stream().anyMatch(operand -> isAlways(value, operand));
    }
}
