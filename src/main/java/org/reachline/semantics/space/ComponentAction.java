package org.reachline.semantics.space;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * What a component does in one step or one unit of time, and under which inputs.
 *
 * @param fired the component's transitions in the step, ascending
 * @param needs must all hold
 * @param unless sets of literals, none of which may hold as a whole
 */
public record ComponentAction(Kind kind, List<Integer> fired, List<Literal> needs, List<List<Literal>> unless) {
    /** The part that an action plays. */
    public enum Kind {
        /** Fires a spontaneous transition (several under concurrent firing) and what that forces. */
        START,
        /** Fires only forced transitions, or nothing, in a step that starts elsewhere. */
        REACT,
        /** Lets one unit of time pass. Its guard says that no transition of the component is due. */
        WAIT
    }

    /** The hash that lists have by themselves is the same for very many sets of small numbers. */
    @Override
    public int hashCode() {
        int hash = Objects.hash(kind, needs, unless);
        for (int transition : fired) {
            hash = (hash + transition) * 0x9E3779B9;
        }
        return hash;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof ComponentAction that
                && kind == that.kind
                && fired.equals(that.fired)
                && needs.equals(that.needs)
                && unless.equals(that.unless);
    }

    /** Returns the action with its guard in a normal form, or nothing if the guard plainly never holds. */
    static Optional<ComponentAction> of(
            Kind kind, List<Integer> fired, Collection<Literal> needs, Collection<List<Literal>> unless) {
        List<List<Literal>> open = new ArrayList<>();
        for (List<Literal> literals : unless) {
            List<Literal> rest = new ArrayList<>();
            boolean possible = true;
            for (Literal literal : literals) {
                possible &= !needs.contains(literal.negated());
                if (!needs.contains(literal)) {
                    rest.add(literal);
                }
            }
            if (possible) {
                if (rest.isEmpty()) {
                    return Optional.empty();
                }
                if (!open.contains(rest)) {
                    open.add(List.copyOf(rest));
                }
            }
        }
        Set<Literal> sortedNeeds = new TreeSet<>(Literal.ORDER);
        sortedNeeds.addAll(needs);
        List<Integer> sortedFired = new ArrayList<>(fired);
        Collections.sort(sortedFired);
        return Optional.of(
                new ComponentAction(kind, List.copyOf(sortedFired), List.copyOf(sortedNeeds), List.copyOf(open)));
    }
}
