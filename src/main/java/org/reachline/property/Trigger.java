package org.reachline.property;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Claim;
import org.reachline.model.Formula;

/** Where the waits of one {@code leads to} begin: in some states, or after some steps. Closing it releases its own sets. */
final class Trigger implements AutoCloseable {
    private final FormulaSets formulas;
    private final SetAlgebra own;
    private final WaitMoves wait;

    /** The states with the trigger, or those in which it can be a step. */
    private final int states;

    private @Nullable Integer beginnings;

    Trigger(FormulaSets formulas, Claim.LeadsTo claim) {
        this.formulas = formulas;
        own = formulas.algebra.scratch();
        wait = WaitMoves.of(formulas.model, claim);
        int judged = formulas.judged(claim.scope(), own);
        states = own.intersection(
                judged, wait.beginning() == null ? formulas.satisfying(claim.trigger()) : formulas.states);
    }

    /** Whether the trigger is, or leads at once to, a state of a set. */
    boolean beginsIn(int set) {
        return !own.isEmpty(sources(set));
    }

    /** Returns the states of a set that have the trigger, or those from which it is a step into the set. */
    int sources(int set) {
        return sources(set, own);
    }

    int sources(int set, SetAlgebra maker) {
        int among = maker.intersection(states, set);
        return wait.beginning() == null ? among : maker.predecessors(among, wait.beginning());
    }

    /** Returns a set with all states in which its waits begin, and mostly few others. */
    int beginnings() {
        if (beginnings == null) {
            beginnings = wait.beginning() == null
                    ? states
                    : own.intersection(
                            states,
                            own.cone(states, wait.beginning(), own.complement(ReachableSets.ALL), wait.moves()));
        }
        return beginnings;
    }

    /** Returns the longest stay from the states of a set in which it seems that a wait may begin. No wait there is longer. */
    long longestAtMost(ReachableSets.LongestStays stays, int waiting) {
        return stays.longest(own.intersection(beginnings(), waiting));
    }

    /** Returns a set of the formulas' algebra with all states that its waits pass, and those in which they are answered. */
    int cone(int waiting) {
        return formulas.algebra.intersection(
                formulas.states, formulas.algebra.cone(states, wait.beginning(), waiting, wait.moves()));
    }

    /** See {@link ForwardSets#follow}. */
    Optional<ForwardSets.Waits> follow(ForwardSets sets, List<Formula> waiting) {
        return sets.follow(states, wait.beginning(), waiting, wait.moves());
    }

    /** Begins a trace with a path on which a wait {@link #beginsIn} a set. */
    void show(int set, TraceBuilder trace) {
        trace.reach(sources(set));
        if (wait.beginning() != null) {
            trace.take(wait.beginning(), set);
        }
    }

    /** Whether one step can be both the trigger and the response. */
    boolean isAnsweredAtOnce() {
        return wait.answeredAtOnce() != null && !own.isEmpty(own.predecessors(states, wait.answeredAtOnce()));
    }

    void showAnswerAtOnce(TraceBuilder trace) {
        MoveFilter both = requireNonNull(wait.answeredAtOnce());
        trace.reach(own.predecessors(states, both));
        trace.take(both, formulas.states);
    }

    @Override
    public void close() {
        own.close();
    }
}
