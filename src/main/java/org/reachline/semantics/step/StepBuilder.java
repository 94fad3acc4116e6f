package org.reachline.semantics.step;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.TokenCondition;
import org.reachline.model.Transition;
import org.reachline.model.Transition.Take;
import org.reachline.platform.concurrent.Interruption;

/**
 * A feasible set of transitions that grows and shrinks like a stack, and finds each of its maximal completions by
 * forced transitions once. One thread uses it at a time.
 *
 * <p>Most starts lead into few dead ends, or none. One that leads into many goes on with a {@link CrowdingSearch} before
 * each branch. That changes neither the completions nor their order.
 */
public final class StepBuilder {
    private static final int DECISIONS_PER_POLL = 16;

    /** A start may lead into so many dead ends, and some more for each step, before it looks ahead. */
    private static final int FREE_DEAD_ENDS = 32;

    private static final int FREE_DEAD_ENDS_PER_STEP = 4;

    private final IndexedNet net;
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
    private int decisions;

    /** Once this is negative, it stays so for the present start. */
    private long freeDeadEnds;

    private long wastedTries;
    private @Nullable CrowdingSearch crowding;

    private int[] marking = {};
    private final Predicate<Take> inWindow;
    private final @Nullable TokenReads reads;

    /** {@code inWindow} tells whether the clock of a timed arc's place lies in its interval. */
    public StepBuilder(IndexedNet net, Predicate<Take> inWindow, @Nullable TokenReads reads) {
        this.reads = reads;
        this.net = net;
        this.inWindow = inWindow;
        members = new int[net.transitionCount()];
        isMember = new boolean[net.transitionCount()];
        candidates = new int[net.transitionCount()];
        isCandidate = new boolean[net.transitionCount()];
        taken = new long[net.placeCount()];
        undecidedDemand = new long[net.placeCount()];
    }

    /** Receives the first {@code count} transitions of an array that is reused, and returns whether to go on. */
    @FunctionalInterface
    public interface Completion {
        boolean accept(int[] transitions, int count);
    }

    /** Sets the marking in which the set must be feasible. The set is empty. */
    public void moveTo(int[] marking) {
        this.marking = marking;
    }

    /** Returns how often it has met or looked for a dead end. Each time is work of up to about the size of the net. */
    public long wastedTries() {
        return wastedTries;
    }

    /** Whether the tokens suffice for the set and this transition. */
    public boolean hasTokensFor(int transition) {
        for (Take take : net.arcs(transition).takes()) {
            if (!holds(take.place(), taken[take.place()] + take.weight())) {
                return false;
            }
        }
        return true;
    }

    boolean passesTests(int transition) {
        IndexedNet.Arcs arcs = net.arcs(transition);
        for (Transition.Test test : arcs.tests()) {
            if (!passes(test)) {
                return false;
            }
        }
        for (TokenCondition.Junction choice : arcs.choices()) {
            if (!choice.holdsIf(this::passes)) {
                return false;
            }
        }
        return true;
    }

    private boolean passes(Transition.Test test) {
        if (reads != null && test.place() != Transition.Test.NO_PLACE) {
            reads.compared(test.place(), test.threshold());
        }
        return test.holds(marking);
    }

    public void push(int transition) {
        members[size++] = transition;
        isMember[transition] = true;
        addTakes(transition, taken, 1);
    }

    public void pop() {
        int transition = members[--size];
        isMember[transition] = false;
        addTakes(transition, taken, -1);
    }

    /** Visits the steps that start with the set, and returns whether the visitor wants more. */
    public boolean complete(Completion visitor) {
        findCandidates();
        freeDeadEnds = FREE_DEAD_ENDS;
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
            if (hasTokensFor(transition) && isTriggered(transition, true) && isOpen(transition)) {
                candidates[candidateCount++] = transition;
                isCandidate[transition] = true;
                addTakes(transition, undecidedDemand, 1);
                awaitFollowers(transition);
            }
        }
    }

    /** An event into a large automaton has hundreds of followers, and their first arcs rule out all but one. */
    private void awaitFollowers(int transition) {
        for (int follower : net.followers(transition)) {
            int place = net.firstPlace(follower);
            int weight = net.firstWeight(follower);
            if (weight == 0 || holds(place, taken[place] + weight)) {
                pendingRanks.set(net.causalRank(follower));
            }
        }
    }

    /** Decides the candidates from an index on. Leaving one out is tried only if later ones could crowd it out. */
    private boolean decide(int from, Completion visitor) {
        int sizeBefore = size;
        boolean more = true;
        int index = from;
        for (; more && index < candidateCount; index++) {
            int transition = candidates[index];
            addTakes(transition, undecidedDemand, -1);
            if (canJoin(transition)) {
                more = !isContested(transition)
                        || (freeDeadEnds < 0 && isDeadEnd(index + 1))
                        || decide(index + 1, visitor);
                push(transition);
            }
        }
        if (++decisions % DECISIONS_PER_POLL == 0) {
            Interruption.poll();
        }
        if (more && isMaximal(from)) {
            freeDeadEnds += freeDeadEnds < 0 ? 0 : FREE_DEAD_ENDS_PER_STEP;
            more = visitor.accept(members, size);
        } else if (more) {
            freeDeadEnds--;
            wastedTries++;
        }
        while (index > from) {
            addTakes(candidates[--index], undecidedDemand, 1);
        }
        while (size > sizeBefore) {
            pop();
        }
        return more;
    }

    /** Whether no step adds to the set only candidates from an index on. */
    private boolean isDeadEnd(int from) {
        if (crowding == null) {
            crowding = new CrowdingSearch(
                    net.configuration().transitions().stream()
                            .map(transition ->
                                    new CrowdingSearch.Contender(transition.takes(), transition.neededTriggers()))
                            .toList(),
                    net.placeCount(),
                    this::holds,
                    this::countTry);
        }
        int[] leftOut = IntStream.range(0, from)
                .map(index -> candidates[index])
                .filter(transition -> !isMember[transition] && canJoin(transition))
                .toArray();
        return crowding.isDeadEnd(
                Arrays.copyOf(members, size), leftOut, Arrays.copyOfRange(candidates, from, candidateCount));
    }

    private boolean countTry() {
        wastedTries++;
        Interruption.poll();
        return true;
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
            if (!holds(place, taken[place] + undecidedDemand[place] + take.weight())) {
                return true;
            }
        }
        return false;
    }

    /** Whether the set triggers a transition, or would with all candidates in it. */
    private boolean isTriggered(int transition, boolean withCandidates) {
        IndexedNet.Arcs arcs = net.arcs(transition);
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

    private boolean isOpen(int transition) {
        if (!passesTests(transition)) {
            return false;
        }
        for (Take take : net.arcs(transition).timedTakes()) {
            if (!inWindow.test(take)) {
                return false;
            }
        }
        return true;
    }

    private boolean holds(int place, long tokens) {
        if (reads != null) {
            reads.compared(place, tokens);
        }
        return marking[place] >= tokens;
    }

    private void addTakes(int transition, long[] sums, long sign) {
        for (Take take : net.arcs(transition).takes()) {
            sums[take.place()] += sign * take.weight();
        }
    }
}
