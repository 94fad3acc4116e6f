package org.reachline.semantics.interpreter;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.reachline.model.Transition;

/** A set of transitions that grows, with the tokens that they take from each place between them. Not thread-safe. */
final class TransitionSet {
    private final InterpretedNet net;
    private final BitSet members = new BitSet();
    private final long[] taken;

    TransitionSet(InterpretedNet net, BitSet transitions) {
        this.net = net;
        taken = new long[net.placeCount()];
        for (int member = transitions.nextSetBit(0); member >= 0; member = transitions.nextSetBit(member + 1)) {
            add(member);
        }
    }

    /** Returns the members, which the caller must not change. */
    BitSet members() {
        return members;
    }

    boolean contains(int transition) {
        return members.get(transition);
    }

    long takenFrom(int place) {
        return taken[place];
    }

    /** Adds a transition that is no member yet. */
    void add(int transition) {
        members.set(transition);
        for (Transition.Take take : net.takes(transition)) {
            taken[take.place()] += take.weight();
        }
    }

    /** Whether the places of a transition hold what it takes together with the other members. */
    boolean leavesTokensFor(int transition, int[] marking) {
        for (Transition.Take take : net.takes(transition)) {
            if (lacks(transition, take, marking)) {
                return false;
            }
        }
        return true;
    }

    /** Returns those of its places that do not. */
    IntStream lackingPlaces(int transition, int[] marking) {
        return net.transition(transition).takes().stream()
                .filter(take -> lacks(transition, take, marking))
                .mapToInt(Transition.Take::place);
    }

    private boolean lacks(int transition, Transition.Take take, int[] marking) {
        return taken[take.place()] + (contains(transition) ? 0 : take.weight()) > marking[take.place()];
    }

    /** Whether the members send the events that a forced transition waits for. */
    boolean triggers(int forced) {
        Transition transition = net.transition(forced);
        int present = 0;
        for (List<Integer> drivers : transition.triggers()) {
            present += containsAny(drivers) ? 1 : 0;
        }
        return transition.needsAllTriggers() ? present == transition.triggers().size() : present > 0;
    }

    /** Finds a forced transition outside the set that the set triggers and that passes a filter. */
    OptionalInt triggered(IntPredicate filter) {
        for (int member = members.nextSetBit(0); member >= 0; member = members.nextSetBit(member + 1)) {
            for (int follower : net.followers(member)) {
                if (!contains(follower) && triggers(follower) && filter.test(follower)) {
                    return OptionalInt.of(follower);
                }
            }
        }
        return OptionalInt.empty();
    }

    /** Returns a copy that is grown by triggered transitions that pass a filter, until there are no more. */
    TransitionSet closure(IntPredicate filter) {
        TransitionSet grown = new TransitionSet(net, members);
        Deque<Integer> pending = new ArrayDeque<>(toList());
        while (!pending.isEmpty()) {
            for (int follower : net.followers(pending.remove())) {
                if (!grown.contains(follower) && grown.triggers(follower) && filter.test(follower)) {
                    grown.add(follower);
                    pending.add(follower);
                }
            }
        }
        return grown;
    }

    /** Returns the members, ascending. */
    List<Integer> toList() {
        List<Integer> list = new ArrayList<>();
        for (int member = members.nextSetBit(0); member >= 0; member = members.nextSetBit(member + 1)) {
            list.add(member);
        }
        return List.copyOf(list);
    }

    private boolean containsAny(List<Integer> transitions) {
        for (int transition : transitions) {
            if (contains(transition)) {
                return true;
            }
        }
        return false;
    }
}
