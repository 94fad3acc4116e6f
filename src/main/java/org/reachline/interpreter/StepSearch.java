package org.reachline.interpreter;

import com.google.common.collect.ImmutableSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.reachline.model.Rules;

/** Offers each step of one moment, once, to a predicate. Every method returns true as soon as one is accepted. */
record StepSearch(Moment moment, Rules.Firing firing, Predicate<List<Integer>> wanted) {
    /** Starts steps with those of the candidate spontaneous transitions that are feasible. */
    boolean run(List<Integer> candidates) {
        return start(Set.of(), candidates);
    }

    private boolean start(Set<Integer> chosen, List<Integer> candidates) {
        for (int index = 0; index < candidates.size(); index++) {
            if (!moment.admits(chosen, candidates.get(index))) {
                continue;
            }
            Set<Integer> start = with(chosen, candidates.get(index));
            if (complete(start, Set.of())) {
                return true;
            }
            if (firing == Rules.Firing.CONCURRENT && start(start, candidates.subList(index + 1, candidates.size()))) {
                return true;
            }
        }
        return false;
    }

    /**
     * Adds forced transitions other than those left out. One that has enough tokens whoever else joins is in every such
     * step, so the search branches only on those that compete, not on the order of joining.
     */
    private boolean complete(Set<Integer> partial, Set<Integer> leftOut) {
        Set<Integer> possible =
                moment.closure(partial, forced -> !leftOut.contains(forced) && moment.admits(partial, forced));
        if (leftOut.stream().anyMatch(forced -> moment.tokensSuffice(possible, forced))) {
            return false; // Nothing is left that could take its tokens, so no set without it is maximal.
        }
        Set<Integer> set =
                moment.closure(partial, forced -> possible.contains(forced) && moment.tokensSuffice(possible, forced));
        Optional<Integer> contested = moment.triggered(set, possible::contains);
        if (contested.isPresent()) {
            return complete(with(set, contested.get()), leftOut) || complete(set, with(leftOut, contested.get()));
        }
        return moment.isMaximal(set) && wanted.test(set.stream().sorted().toList());
    }

    private static Set<Integer> with(Set<Integer> set, int transition) {
        return ImmutableSet.<Integer>builder().addAll(set).add(transition).build();
    }
}
