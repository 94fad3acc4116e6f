package org.reachline.check.job;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.reachline.model.Formula;
import org.reachline.model.Invariant;
import org.reachline.model.Model;
import org.reachline.model.Switch;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Witness;

/**
 * Some goals of one group, put so that their paths need not share a task's room with others. Immutable.
 *
 * <p>An urgent exit bears on the states, so it cannot be taken out of a task. But exits have a room of their own. So all stay,
 * and one that is wanted is sought as the violation of an invariant, that its guard is false.
 */
final class WantedPaths {
    private final Model model;
    private final Set<Goal> goals;

    /** By their configurations, in the order of the invariants that stand for them. */
    private final ListMultimap<Integer, Goal> asInvariants = ArrayListMultimap.create();

    WantedPaths(Model model, Set<Goal> goals) {
        this.model = model;
        this.goals = goals;
        goals.stream()
                .filter(goal -> goal.kind() == Goal.Kind.INVARIANT || goal.kind() == Goal.Kind.EXIT)
                .forEach(goal -> asInvariants.put(goal.configuration(), goal));
    }

    /** Returns the model with only the invariants that stand for the goals. */
    Model model() {
        return ModelPart.withInvariants(model, index -> Lists.transform(asInvariants.get(index), this::invariantOf));
    }

    Set<Integer> configurationsWith(Goal.Kind kind) {
        return goals.stream()
                .filter(goal -> goal.kind() == kind)
                .map(Goal::configuration)
                .collect(Collectors.toSet());
    }

    /** Returns the witnesses of the goals, from an answer for a part of the {@link #model}. */
    Stream<Witness> in(PartAnswer answer) {
        return Stream.concat(answer.findings(), answer.timeLocks())
                .map(found -> new Witness(meaningOf(found.goal()), found.entry(), found.moves(), found.path()))
                .filter(found -> goals.contains(found.goal()));
    }

    private Goal meaningOf(Goal asked) {
        return asked.kind() == Goal.Kind.INVARIANT
                ? asInvariants.get(asked.configuration()).get(asked.index())
                : asked;
    }

    private Invariant invariantOf(Goal goal) {
        if (goal.kind() == Goal.Kind.INVARIANT) {
            return model.configurations().get(goal.configuration()).invariants().get(goal.index());
        }
        Switch exit = model.switches().get(goal.index());
        return new Invariant(exit.name(), new Formula.Not(exit.guard()), exit.location());
    }
}
