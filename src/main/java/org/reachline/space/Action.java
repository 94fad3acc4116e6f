package org.reachline.space;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/**
 * What a component does in one step or one unit of time, and under which inputs.
 *
 * @param fired the component's transitions in the step, ascending
 * @param needs must all hold
 * @param unless sets of literals, none of which may hold as a whole
 */
public record Action(Kind kind, List<Integer> fired, List<Literal> needs, List<List<Literal>> unless) {
    /** The part that an action plays. */
    public enum Kind {
        /** Fires a spontaneous transition (several under concurrent firing) and what that forces. */
        START,
        /** Fires only forced transitions, or nothing, in a step that starts elsewhere. */
        REACT,
        /** Lets one unit of time pass. Its guard says that no transition of the component is due. */
        WAIT
    }

    /** Returns the action with its guard in a normal form, or nothing if the guard plainly never holds. */
    static Optional<Action> of(
            Kind kind, List<Integer> fired, Collection<Literal> needs, Collection<List<Literal>> unless) {
        List<List<Literal>> open = new ArrayList<>();
        for (List<Literal> literals : unless) {
            if (literals.stream().noneMatch(literal -> needs.contains(literal.negated()))) {
                List<Literal> rest = literals.stream()
                        .filter(literal -> !needs.contains(literal))
                        .toList();
                if (rest.isEmpty()) {
                    return Optional.empty();
                }
                if (!open.contains(rest)) {
                    open.add(rest);
                }
            }
        }
        List<Literal> sorted = needs.stream().distinct().sorted(Literal.ORDER).toList();
        return Optional.of(new Action(kind, fired.stream().sorted().toList(), sorted, List.copyOf(open)));
    }
}
