package org.reachline.explore.shard;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.reachline.model.Model;
import org.reachline.semantics.warning.TimeLockProof;

/**
 * What some steps have in common: for each configuration and each transition of those steps, its <i>companions</i>. Those are the transitions
 * of every step that it is in. It stays small however many the steps are.
 */
public final class FiredTransitions {
    private final Map<Integer, Map<Integer, Set<Integer>>> companions = new HashMap<>();

    /** Joins what some owners have found. */
    public static FiredTransitions of(List<SetOrder.Answer> answers) {
        FiredTransitions fired = new FiredTransitions();
        for (SetOrder.Answer answer : answers) {
            List<Integer> numbers =
                    Arrays.stream(answer.numbers()).mapToObj(Math::toIntExact).toList();
            fired.addConfiguration(numbers.getFirst());
            if (numbers.size() > 1) {
                fired.add(numbers.getFirst(), numbers.get(1), numbers.subList(2, numbers.size()));
            }
        }
        return fired;
    }

    /** Each has a configuration, and perhaps a transition with its companions. */
    public List<SetOrder.Answer> answers() {
        List<SetOrder.Answer> answers = new ArrayList<>();
        companions.forEach((configuration, own) -> {
            answers.add(SetOrder.Answer.of(configuration));
            own.forEach((transition, others) -> answers.add(
                    SetOrder.Answer.of(Longs.concat(new long[] {configuration, transition}, Longs.toArray(others)))));
        });
        return answers;
    }

    public void addConfiguration(int configuration) {
        companions.putIfAbsent(configuration, new HashMap<>());
    }

    /** The configuration has been added. */
    public void addStep(int configuration, List<Integer> step) {
        step.forEach(transition -> add(configuration, transition, step));
    }

    public Set<Integer> configurations() {
        return companions.keySet();
    }

    /** Returns the transitions that may be on a cycle of its steps in one configuration. */
    public BitSet loops(Model model, int configuration) {
        Map<Integer, Set<Integer>> own = new HashMap<>(companions.getOrDefault(configuration, Map.of()));
        while (true) {
            BitSet loops = TimeLockProof.loopsOf(model.configurations().get(configuration), own::containsKey);
            if (!own.values().removeIf(others -> !others.stream().allMatch(loops::get))) {
                return loops;
            }
        }
    }

    private void add(int configuration, int transition, List<Integer> step) {
        requireNonNull(companions.get(configuration))
                .computeIfAbsent(transition, _ -> new HashSet<>(step))
                .retainAll(Set.copyOf(step));
    }
}
