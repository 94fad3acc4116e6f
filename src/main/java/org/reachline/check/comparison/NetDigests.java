package org.reachline.check.comparison;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.List;
import java.util.stream.Stream;
import org.reachline.model.Configuration;
import org.reachline.model.Formula;
import org.reachline.model.StateFormula;
import org.reachline.model.Transition;
import org.reachline.platform.memory.JobBudget;

/**
 * Gives digests of what resolved formulas say in one configuration, by the names of its places and transitions. So they can be
 * compared between models. The order of operands does not show. Immutable.
 */
final class NetDigests {
    private final int configuration;
    private final List<HashCode> places;
    private final List<HashCode> transitions;

    NetDigests(Configuration net, int configuration) {
        this.configuration = configuration;
        places = net.places().stream().map(place -> digest(place.name())).toList();
        transitions = net.transitions().stream().map(one -> digest(one.name())).toList();
    }

    /** Returns the digest of a text that some parts follow, in this order. */
    static HashCode digest(String text, HashCode... parts) {
        JobBudget.spend(1);
        Hasher hasher = Hashing.murmur3_128().newHasher().putInt(parts.length).putUnencodedChars(text);
        for (HashCode part : parts) {
            hasher.putBytes(part.asBytes());
        }
        return hasher.hash();
    }

    HashCode of(StateFormula formula) {
        return switch (formula) {
            case StateFormula.Marking(List<Formula> formulas) -> of(formulas.get(configuration));
            case StateFormula.Fires(List<List<Integer>> fired) -> ofSteps(fired.get(configuration));
            case StateFormula.FiresUnless either -> digest("unless", of(either.steps()), of(either.excuse()));
            case StateFormula.Deadlock() -> digest("deadlock");
            case StateFormula.Not(StateFormula operand) -> digest("not", of(operand));
            case StateFormula.And(List<StateFormula> operands) ->
                inAnyOrder("and", operands.stream().map(this::of));
            case StateFormula.ExistsNext(StateFormula operand) -> digest("EX", of(operand));
            case StateFormula.ExistsUntil(StateFormula through, StateFormula goal) ->
                digest("EU", of(through), of(goal));
            case StateFormula.AllUntil(StateFormula through, StateFormula goal) -> digest("AU", of(through), of(goal));
        };
    }

    HashCode of(Formula formula) {
        return switch (formula) {
            case Formula.Not(Formula operand) -> digest("not", of(operand));
            case Formula.And(List<Formula> operands) ->
                inAnyOrder("and", operands.stream().map(this::of));
            case Formula.Or(List<Formula> operands) ->
                inAnyOrder("or", operands.stream().map(this::of));
            case Formula.Comparison(Formula.Sum left, Formula.Relation relation, Formula.Sum right) ->
                digest(relation.name(), of(left), of(right));
        };
    }

    private HashCode of(Formula.Sum sum) {
        return inAnyOrder("+" + sum.constant(), sum.places().stream().map(places::get));
    }

    HashCode ofSteps(List<Integer> fired) {
        return inAnyOrder("fires", fired.stream().map(transitions::get));
    }

    /** Covers all that decides when a transition can fire. */
    HashCode ofEnabling(Transition transition) {
        return digest(
                transition.needsAllTriggers() + " " + transition.anytime(),
                inAnyOrder(
                        "takes",
                        transition.takes().stream()
                                .map(take -> digest(
                                        take.weight() + " " + take.earliest() + " " + take.latest(),
                                        places.get(take.place())))),
                inAnyOrder("when", transition.guard().stream().map(part -> of(part.formula()))),
                inAnyOrder("on", transition.triggers().stream().map(this::ofSteps)));
    }

    /** Covers all of a transition but its name. */
    HashCode ofRule(Transition transition) {
        return digest(
                "",
                ofEnabling(transition),
                inAnyOrder(
                        "puts",
                        transition.puts().stream().map(put -> digest("*" + put.weight(), places.get(put.place())))));
    }

    private static HashCode inAnyOrder(String operator, Stream<HashCode> operands) {
        return digest(
                operator,
                Hashing.combineUnordered(
                        Stream.concat(Stream.of(digest(operator)), operands).toList()));
    }
}
