package org.reachline.warning;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.reachline.language.text.DependencyOrder;
import org.reachline.model.Configuration;
import org.reachline.model.Rules;
import org.reachline.model.Transition;

/** What the structure of a net alone says about cycles that take no time. */
public final class InstantTransitions {
    /** Stopping early leaves more transitions in doubt, which is safe. */
    private static final int MOST_ROUNDS = 64;

    private final List<Transition> transitions;
    private final Rules rules;
    /** The transitions that might fire again and again while no time passes. Every such cycle lies within them. */
    private final BitSet repeatable = new BitSet();

    /** Leaves the transitions that never fire out of account. */
    public InstantTransitions(Configuration configuration, Rules rules, List<Integer> neverFired) {
        this.transitions = configuration.transitions();
        this.rules = rules;
        // Taking from a place resets its clock, so an arc with a delay cannot be used twice in one moment.
        for (int index = 0; index < transitions.size(); index++) {
            repeatable.set(index);
            for (Transition.Take take : transitions.get(index).takes()) {
                if (take.earliest() > 0) {
                    repeatable.clear(index);
                }
            }
        }
        neverFired.forEach(repeatable::clear);
        int rounds = 0;
        while (rounds < MOST_ROUNDS && dropUnsupplied()) {
            rounds++;
        }
    }

    /** False if the net surely has no such cycle. */
    public boolean mayCycle() {
        return repeatable.stream().anyMatch(index -> transitions.get(index).spontaneous());
    }

    /** Finds a cycle that needs no signal and no second token, and so runs at once whenever a token enters it. */
    Optional<List<Integer>> unconditionalCycle() {
        List<Integer> eager = repeatable.stream()
                .filter(index -> isEager(transitions.get(index)))
                .boxed()
                .toList();
        Map<Integer, List<Integer>> takers = new HashMap<>();
        for (int index : eager) {
            List<Transition.Take> takes = transitions.get(index).takes();
            if (takes.isEmpty()) {
                return Optional.of(List.of(index));
            }
            takers.computeIfAbsent(takes.getFirst().place(), _ -> new ArrayList<>())
                    .add(index);
        }
        return DependencyOrder.findCycle(
                eager,
                index -> transitions.get(index).puts().stream()
                        .flatMap(put -> takers.getOrDefault(put.place(), List.of()).stream())
                        .toList());
    }

    private boolean isEager(Transition transition) {
        return transition.fallsDue()
                && transition.tests().isEmpty()
                && transition.takes().size() <= 1
                && transition.takes().stream().allMatch(take -> take.weight() == 1 && !mayWait(take));
    }

    private boolean mayWait(Transition.Take take) {
        return rules.timing() == Rules.Timing.WINDOWS && take.hasDeadline() && take.latest() > 0;
    }

    /** Drops the transitions whose tokens or events the others cannot supply, and tells whether there were any. */
    private boolean dropUnsupplied() {
        BitSet refilled = new BitSet();
        for (int index = repeatable.nextSetBit(0); index >= 0; index = repeatable.nextSetBit(index + 1)) {
            for (Transition.Put put : transitions.get(index).puts()) {
                refilled.set(put.place());
            }
        }
        int before = repeatable.cardinality();
        for (int index = repeatable.nextSetBit(0); index >= 0; index = repeatable.nextSetBit(index + 1)) {
            repeatable.set(index, isSupplied(transitions.get(index), refilled));
        }
        return repeatable.cardinality() < before;
    }

    private boolean isSupplied(Transition transition, BitSet refilled) {
        for (Transition.Take take : transition.takes()) {
            if (!refilled.get(take.place())) {
                return false;
            }
        }
        for (List<Integer> drivers : transition.triggers()) {
            for (int driver : drivers) {
                if (repeatable.get(driver)) {
                    return true;
                }
            }
        }
        return transition.spontaneous();
    }
}
