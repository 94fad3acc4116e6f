package org.reachline.semantics.interpreter;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.reachline.model.Rules;
import org.reachline.model.Transition;

/**
 * Decides whether a step of one moment contains one of some transitions, without listing the steps. Every feasible set
 * that can be built up from a start grows into a step, so it is enough to find the transition's <em>causes</em>: a
 * driver for each event that it needs, and so on back to a start, all feasible together. Nothing recurses.
 *
 * @param onTry is run before each piece of work of about the size of the net, and may throw to end the search
 */
record CauseSearch(Moment moment, Rules.Firing firing, Runnable onTry) {
    boolean anyFires(List<Integer> transitions) {
        int[] wanted = transitions.stream()
                .mapToInt(Integer::intValue)
                .filter(moment::feasibleAlone)
                .toArray();
        if (wanted.length == 0
                || IntStream.of(wanted).anyMatch(index -> transition(index).spontaneous())) {
            return wanted.length > 0;
        }
        int[] starters = IntStream.of(moment.net().spontaneous())
                .filter(moment::feasibleAlone)
                .toArray();
        return anyFires(wanted, starters, firing == Rules.Firing.SINGLE && starters.length > 1);
    }

    /** With {@code singly}, a start has only one of the starters. What all together cannot cause is ruled out first. */
    private boolean anyFires(int[] wanted, int[] starters, boolean singly) {
        TransitionSet possible = possible(setOf(new BitSet()), starters);
        int[] left = IntStream.of(wanted).filter(possible::contains).toArray();
        return singly
                ? left.length > 0
                        && IntStream.of(starters).anyMatch(starter -> anyFires(left, new int[] {starter}, false))
                : IntStream.of(left).anyMatch(transition -> hasCauses(transition, starters));
    }

    private boolean hasCauses(int transition, int[] starters) {
        Deque<BitSet> branches = new ArrayDeque<>(List.of(StepSearch.with(new BitSet(), transition)));
        while (!branches.isEmpty()) {
            TransitionSet chosen = setOf(branches.pop());
            TransitionSet possible = possible(chosen, starters);
            if (chosen.members().stream().allMatch(possible::contains)) {
                Optional<List<Integer>> choice = addSoleCauses(chosen, possible);
                if (choice.isEmpty()) {
                    return true;
                }
                choice.orElseThrow().forEach(driver -> branches.push(StepSearch.with(chosen.members(), driver)));
            }
        }
        return false;
    }

    /** Returns all that the starters can set off, of what is feasible beside the chosen transitions. */
    private TransitionSet possible(TransitionSet chosen, int[] starters) {
        onTry.run();
        BitSet start = new BitSet();
        IntStream.of(starters).filter(starter -> moment.admits(chosen, starter)).forEach(start::set);
        return setOf(start).closure(forced -> moment.admits(chosen, forced));
    }

    /**
     * Adds each driver that is the only one left for an event. Returns the drivers between which an event must choose,
     * which may be none, or nothing if no event is missing.
     */
    private Optional<List<Integer>> addSoleCauses(TransitionSet chosen, TransitionSet possible) {
        Deque<Integer> pending = new ArrayDeque<>(chosen.toList());
        while (!pending.isEmpty()) {
            for (List<Integer> drivers : transition(pending.pop()).neededTriggers()) {
                if (drivers.stream().noneMatch(chosen::contains)) {
                    List<Integer> left = drivers.stream()
                            .filter(driver -> possible.contains(driver) && moment.admits(chosen, driver))
                            .toList();
                    if (left.size() != 1) {
                        return Optional.of(left);
                    }
                    chosen.add(left.getFirst());
                    pending.push(left.getFirst());
                }
            }
        }
        return Optional.empty();
    }

    private Transition transition(int index) {
        return moment.net().transition(index);
    }

    private TransitionSet setOf(BitSet transitions) {
        return new TransitionSet(moment.net(), transitions);
    }
}
