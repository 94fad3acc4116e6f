package org.reachline.check.job;

import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.reachline.model.Configuration;
import org.reachline.model.Formula;
import org.reachline.model.Switch;
import org.reachline.model.Transition;
import org.reachline.semantics.warning.Repetition;

/**
 * Says in a formula that a line which has stopped moving can do nothing but go to a planned end. The engines check it
 * as an invariant, so the proof holds for a model of any size.
 */
final class IdleMoves {
    private IdleMoves() {}

    /**
     * Returns a formula that is false in each state of a configuration that does not move by itself, and has an {@code
     * anytime} step that might be repeated for ever or an open {@code detour}. It may be false in other states too.
     * Returns nothing if there can be no such state.
     *
     * @param switches all those from the configuration
     */
    static Optional<Formula> ruledOut(Configuration net, List<Switch> switches, Predicate<Switch> detour) {
        List<Transition> transitions = net.transitions();
        Stream<Formula> repeatable = Repetition.among(
                        transitions, index -> !transitions.get(index).fallsDue())
                .stream()
                .mapToObj(transitions::get)
                .filter(Transition::anytime)
                .map(Transition::enabling);
        List<Formula> moves = Stream.concat(
                        repeatable, switches.stream().filter(detour).map(Switch::guard))
                .toList();
        if (moves.isEmpty()) {
            return Optional.empty();
        }
        Formula timePasses = new Formula.Not(new Formula.Or(
                switches.stream().filter(Switch::urgent).map(Switch::guard).toList()));
        Formula fallsDue = new Formula.Or(transitions.stream()
                .filter(transition -> transition.fallsDue() && !mayMissItsWindow(transition))
                .map(Transition::enabling)
                .toList());
        return Optional.of(new Formula.Or(
                List.of(new Formula.Not(new Formula.Or(moves)), new Formula.And(List.of(timePasses, fallsDue)))));
    }

    /** With one arc and no test, it is due at its deadline at the latest. */
    private static boolean mayMissItsWindow(Transition transition) {
        return transition.takes().stream().anyMatch(Transition.Take::hasDeadline)
                && (transition.takes().size() > 1 || !transition.guard().isEmpty());
    }
}
