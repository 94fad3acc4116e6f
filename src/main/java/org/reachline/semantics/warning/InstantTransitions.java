package org.reachline.semantics.warning;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.reachline.model.Configuration;
import org.reachline.model.Rules;
import org.reachline.model.Transition;
import org.reachline.model.language.text.DependencyOrder;

/** What the structure of a net alone says about cycles that take no time. */
public final class InstantTransitions {
    private final List<Transition> transitions;
    private final Rules rules;
    /** The transitions that might fire again and again while no time passes. Every such cycle lies within them. */
    private final BitSet repeatable;

    /** Leaves the transitions that never fire out of account. */
    public InstantTransitions(Configuration configuration, Rules rules, List<Integer> neverFired) {
        this.transitions = configuration.transitions();
        this.rules = rules;
        Set<Integer> idle = Set.copyOf(neverFired);
        // Taking from a place resets its clock, so an arc with a delay cannot be used twice in one moment.
        repeatable = Repetition.among(
                transitions,
                index -> !idle.contains(index)
                        && transitions.get(index).takes().stream().allMatch(take -> take.earliest() == 0));
    }

    /** False if the net surely has no such cycle. */
    public boolean mayCycle() {
        return spontaneous().findAny().isPresent();
    }

    /** Returns the spontaneous ones among them. Each step of such a cycle has one. */
    public IntStream spontaneous() {
        return repeatable.stream().filter(index -> transitions.get(index).spontaneous());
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
                && transition.guard().isEmpty()
                && transition.takes().size() <= 1
                && transition.takes().stream().allMatch(take -> take.weight() == 1 && !mayWait(take));
    }

    private boolean mayWait(Transition.Take take) {
        return rules.timing() == Rules.Timing.WINDOWS && take.hasDeadline() && take.latest() > 0;
    }
}
