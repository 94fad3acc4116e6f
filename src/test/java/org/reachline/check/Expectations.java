package org.reachline.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.List;
import org.reachline.model.Configuration;
import org.reachline.model.Model;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Share;
import org.reachline.model.task.Task;
import org.reachline.model.task.Witness;
import org.reachline.testing.Outcomes;
import org.reachline.testing.PlainExplorer;

/** Holds results against the plain explorer. */
public final class Expectations {
    private Expectations() {}

    /** Asserts the counts and verdicts of every configuration, and that each verdict has its counterexample. */
    public static Result.Complete assertRight(Result result, Model model) {
        assertThat(result).isInstanceOf(Result.Complete.class);
        Result.Complete complete = (Result.Complete) result;
        Outcome expected = PlainExplorer.explore(new Task(model, List.of(model.initial()), true));
        complete.properties().stream()
                .filter(property -> property.name().equals("no_standstill"))
                .forEach(property ->
                        assertThat(property.holds()).as(result.model()).isNotEqualTo(Outcomes.hasStandstill(expected)));
        assertThat(complete.configurations()).hasSameSizeAs(expected.shares());
        for (int index = 0; index < expected.shares().size(); index++) {
            ConfigurationResult actual = complete.configurations().get(index);
            Configuration configuration = model.configurations().get(index);
            boolean deadlock = !goals(expected, index, Goal.Kind.DEADLOCK).isEmpty();
            List<String> violated = goals(expected, index, Goal.Kind.INVARIANT).stream()
                    .map(goal -> configuration.invariants().get(goal.index()).name())
                    .sorted()
                    .toList();
            Share share = expected.shares().get(index);
            assertThat(tuple(actual.name(), actual.states(), actual.deadlock(), actual.violated()))
                    .as(result.model())
                    .isEqualTo(tuple(configuration.name(), share.states(), deadlock, violated));
            assertThat(actual.edges()).as(result.model()).isIn(share.edges(), null);
            assertThat(actual.counterexamples()).hasSize(violated.size() + (deadlock ? 1 : 0));
        }
        return complete;
    }

    private static List<Goal> goals(Outcome outcome, int configuration, Goal.Kind kind) {
        return outcome.witnesses().stream()
                .map(Witness::goal)
                .filter(goal -> goal.configuration() == configuration && goal.kind() == kind)
                .toList();
    }
}
