package org.reachline.interpreter;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.reachline.model.Rules;
import org.reachline.model.State;
import org.reachline.model.Transition;

/** A state after a wait: decides which sets of transitions are feasible, and which are steps. */
record Moment(Net net, State state, long delay) {
    boolean feasibleAlone(int transition) {
        return Window.of(net.transition(transition), state).contains(delay);
    }

    /** Whether a feasible set stays feasible with one more transition. */
    boolean admits(Set<Integer> set, int transition) {
        return feasibleAlone(transition) && tokensSuffice(set, transition);
    }

    /** Whether the places of a transition hold what it takes together with the other members of a set. */
    boolean tokensSuffice(Set<Integer> set, int transition) {
        for (Transition.Take take : net.transition(transition).takes()) {
            long needed = take.weight();
            for (int member : set) {
                needed += member == transition ? 0 : weightTaken(member, take.place());
            }
            if (needed > state.marking()[take.place()]) {
                return false;
            }
        }
        return true;
    }

    private int weightTaken(int transition, int place) {
        for (Transition.Take take : net.transition(transition).takes()) {
            if (take.place() == place) {
                return take.weight();
            }
        }
        return 0;
    }

    private boolean triggers(Set<Integer> set, int forced) {
        Transition transition = net.transition(forced);
        Predicate<List<Integer>> present = drivers -> !Collections.disjoint(set, drivers);
        return transition.needsAllTriggers()
                ? transition.triggers().stream().allMatch(present)
                : transition.triggers().stream().anyMatch(present);
    }

    /** Finds a forced transition outside a set that the set triggers and that passes a filter. */
    Optional<Integer> triggered(Set<Integer> set, Predicate<Integer> filter) {
        for (int member : set) {
            for (int follower : net.followers(member)) {
                if (!set.contains(follower) && triggers(set, follower) && filter.test(follower)) {
                    return Optional.of(follower);
                }
            }
        }
        return Optional.empty();
    }

    /** Returns a set grown by triggered transitions that pass a filter, until there are no more. */
    Set<Integer> closure(Set<Integer> start, Predicate<Integer> filter) {
        Set<Integer> set = new HashSet<>(start);
        Deque<Integer> pending = new ArrayDeque<>(start);
        while (!pending.isEmpty()) {
            for (int follower : net.followers(pending.remove())) {
                if (!set.contains(follower) && triggers(set, follower) && filter.test(follower)) {
                    set.add(follower);
                    pending.add(follower);
                }
            }
        }
        return set;
    }

    /** Whether no forced transition can join a feasible set. */
    boolean isMaximal(Set<Integer> set) {
        return triggered(set, forced -> admits(set, forced)).isEmpty();
    }

    /** Decides whether a set is a step without listing the steps, which may be very many. */
    boolean isStep(Set<Integer> set, Rules.Firing firing) {
        if (!set.stream().allMatch(member -> net.hasTransition(member) && feasibleAlone(member))) {
            return false;
        }
        Set<Integer> start = set.stream()
                .filter(member -> net.transition(member).spontaneous())
                .collect(Collectors.toSet());
        return (firing == Rules.Firing.SINGLE ? start.size() == 1 : !start.isEmpty())
                && set.stream().allMatch(member -> tokensSuffice(set, member))
                && closure(start, set::contains).equals(set)
                && isMaximal(set);
    }
}
