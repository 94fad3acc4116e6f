package org.reachline.symbolic;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.reachline.model.Formula;
import org.reachline.model.Invariant;
import org.reachline.model.Switch;
import org.reachline.symbolic.marking.Condition;
import org.reachline.symbolic.marking.MarkingCodec;
import org.reachline.task.Goal;

/** The goals that a marking meets whatever its clocks, and that were not yet met. One thread uses it at a time. */
public final class MarkingGoals {
    private final MarkingCodec codec;
    private final List<List<Open>> byConfiguration = new ArrayList<>();

    private record Open(Goal goal, Condition condition) {}

    public MarkingGoals(MarkingCodec codec, Predicate<Goal> wanted) {
        this.codec = codec;
        for (int configuration = 0; configuration < codec.nets().size(); configuration++) {
            byConfiguration.add(new ArrayList<>());
            List<Invariant> invariants =
                    codec.nets().get(configuration).configuration().invariants();
            for (int index = 0; index < invariants.size(); index++) {
                Formula violated = new Formula.Not(invariants.get(index).formula());
                add(new Goal(Goal.Kind.INVARIANT, configuration, index), violated, wanted);
            }
            for (int index : codec.nets().switchesFrom(configuration)) {
                Switch change = codec.nets().switchAt(index);
                if (change.target() == Switch.OUTSIDE) {
                    add(new Goal(Goal.Kind.EXIT, configuration, index), change.guard(), wanted);
                }
            }
        }
    }

    /** Tells of each goal that the marking whose words begin at {@code at} is the first to meet. */
    public void find(int[] markings, int at, Consumer<Goal> met) {
        List<Open> open = byConfiguration.get(codec.configurationOf(markings, at));
        for (int index = 0; index < open.size(); index++) {
            if (open.get(index).condition().holds(markings, at)) {
                met.accept(open.remove(index--).goal());
            }
        }
    }

    private void add(Goal goal, Formula formula, Predicate<Goal> wanted) {
        if (wanted.test(goal)) {
            byConfiguration.getLast().add(new Open(goal, Condition.of(formula, codec.fields(goal.configuration()))));
        }
    }
}
