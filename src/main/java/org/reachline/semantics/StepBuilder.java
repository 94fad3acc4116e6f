package org.reachline.semantics;

import java.util.BitSet;
import org.reachline.model.Transition.Take;

/**
 * A feasible set of transitions that grows and shrinks like a stack, and finds each of its maximal completions by
 * forced transitions once. One thread uses it at a time.
 */
final class StepBuilder {
    private final Net net;
    private final int[] members;
    private final boolean[] isMember;
    private final long[] taken;
    private int size;

    /** The forced transitions that may join the present start, in causal order, and what the undecided ones take. */
    private final int[] candidates;

    private final boolean[] isCandidate;
    private final long[] undecidedDemand;
    private final BitSet pendingRanks = new BitSet();
    private int candidateCount;

    private int[] marking = {};
    private long[] clocks = {};
    private long wait;

    StepBuilder(Net net) {
        this.net = net;
        members = new int[net.transitionCount()];
        isMember = new boolean[net.transitionCount()];
        candidates = new int[net.transitionCount()];
        isCandidate = new boolean[net.transitionCount()];
        taken = new long[net.placeCount()];
        undecidedDemand = new long[net.placeCount()];
    }

    /** Sets the moment at which the set must be feasible. The set is empty. */
    void moveTo(int[] marking, long[] clocks, long wait) {
        this.marking = marking;
        this.clocks = clocks;
        this.wait = wait;
    }

    /** Whether the tokens suffice for the set and this transition. */
    boolean hasTokensFor(int transition) {
        for (Take take : net.arcs(transition).takes()) {
            if (taken[take.place()] + take.weight() > marking[take.place()]) {
                return false;
            }
        }
        return true;
    }

    void push(int transition) {
        members[size++] = transition;
        isMember[transition] = true;
        addTakes(transition, taken, 1);
    }

    void pop() {
        int transition = members[--size];
        isMember[transition] = false;
        addTakes(transition, taken, -1);
    }

    /** Visits the steps that start with the set, and returns whether the visitor wants more. */
    boolean complete(StepVisitor visitor) {
        findCandidates();
        boolean more = decide(0, visitor);
        for (int index = 0; index < candidateCount; index++) {
            addTakes(candidates[index], undecidedDemand, -1);
            isCandidate[candidates[index]] = false;
        }
        return more;
    }

    private void findCandidates() {
        candidateCount = 0;
        for (int index = 0; index < size; index++) {
            awaitFollowers(members[index]);
        }
        for (int rank = pendingRanks.nextSetBit(0); rank >= 0; rank = pendingRanks.nextSetBit(rank)) {
            pendingRanks.clear(rank);
            int transition = net.atCausalRank(rank);
            if (hasTokensFor(transition) && isOpen(transition) && isTriggered(transition, true)) {
                candidates[candidateCount++] = transition;
                isCandidate[transition] = true;
                addTakes(transition, undecidedDemand, 1);
                awaitFollowers(transition);
            }
        }
    }

    private void awaitFollowers(int transition) {
        for (int follower : net.followers(transition)) {
            pendingRanks.set(net.causalRank(follower));
        }
    }

    /** Decides the candidates from an index on. Leaving one out is tried only if later ones could crowd it out. */
    private boolean decide(int from, StepVisitor visitor) {
        int sizeBefore = size;
        boolean more = true;
        int index = from;
        for (; more && index < candidateCount; index++) {
            int transition = candidates[index];
            addTakes(transition, undecidedDemand, -1);
            if (canJoin(transition)) {
                more = !isContested(transition) || decide(index + 1, visitor);
                push(transition);
            }
        }
        if (more && isMaximal(from)) {
            more = visitor.step(wait, members, size);
        }
        while (index > from) {
            addTakes(candidates[--index], undecidedDemand, 1);
        }
        while (size > sizeBefore) {
            pop();
        }
        return more;
    }

    private boolean isMaximal(int decidedBefore) {
        for (int index = 0; index < decidedBefore; index++) {
            if (!isMember[candidates[index]] && canJoin(candidates[index])) {
                return false;
            }
        }
        return true;
    }

    private boolean canJoin(int transition) {
        return hasTokensFor(transition) && isTriggered(transition, false);
    }

    private boolean isContested(int transition) {
        for (Take take : net.arcs(transition).takes()) {
            int place = take.place();
            if (taken[place] + undecidedDemand[place] + take.weight() > marking[place]) {
                return true;
            }
        }
        return false;
    }

    /** Whether the set triggers a transition, or would with all candidates in it. */
    private boolean isTriggered(int transition, boolean withCandidates) {
        Net.Arcs arcs = net.arcs(transition);
        for (int[] drivers : arcs.triggers()) {
            if (containsAny(drivers, withCandidates) != arcs.needsAll()) {
                return !arcs.needsAll();
            }
        }
        return arcs.needsAll();
    }

    private boolean containsAny(int[] transitions, boolean withCandidates) {
        for (int transition : transitions) {
            if (isMember[transition] || (withCandidates && isCandidate[transition])) {
                return true;
            }
        }
        return false;
    }

    /** A stopped clock is past every bound of its arcs, so it need not be stopped here. */
    private boolean isOpen(int transition) {
        Net.Arcs arcs = net.arcs(transition);
        for (Take take : arcs.takes()) {
            long clock = clocks[take.place()] + wait;
            if (clock < take.earliest() || clock > take.latest()) {
                return false;
            }
        }
        return arcs.testsHold(marking);
    }

    private void addTakes(int transition, long[] sums, long sign) {
        for (Take take : net.arcs(transition).takes()) {
            sums[take.place()] += sign * take.weight();
        }
    }
}
