package org.reachline.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Task;
import org.reachline.model.task.Witness;
import org.reachline.property.PlainVerdicts;

/** Compares an engine's answers with the plain interpreter's. */
public final class Outcomes {
    private Outcomes() {}

    public static void assertRight(Task task, Outcome outcome) {
        assertAgree(task, PlainExplorer.explore(task), outcome, "the outcome");
        if (!task.claims().isEmpty()) {
            PlainVerdicts.assertRight(task, outcome.verdicts());
        }
    }

    /** Asserts equal counts and goals, and that every witness of the outcome replays from an entry of the task. */
    public static void assertAgree(Task task, Outcome expected, Outcome outcome, String description) {
        assertThat(outcome.complete()).as(description).isTrue();
        assertThat(outcome.shares()).as(description).isEqualTo(expected.shares());
        assertThat(goals(outcome)).as(description).containsExactlyInAnyOrderElementsOf(goals(expected));
        if (outcome.knowsTimeLocks() && task.seeksTimeLock()) {
            assertThat(outcome.witnesses().stream().map(Witness::goal))
                    .as(description)
                    .filteredOn(goal -> goal.kind() == Goal.Kind.TIME_LOCK)
                    .extracting(Goal::configuration)
                    .containsExactlyInAnyOrderElementsOf(PlainTimeLocks.configurations(task));
        }
        assertThat(outcome.witnesses())
                .as(description)
                .allMatch(witness ->
                        task.entries().contains(witness.entry()) && PlainExplorer.confirms(task.model(), witness));
    }

    public static boolean hasStandstill(Outcome outcome) {
        return goals(outcome).stream().anyMatch(goal -> goal.kind() == Goal.Kind.STANDSTILL);
    }

    private static List<Goal> goals(Outcome outcome) {
        return outcome.witnesses().stream()
                .map(Witness::goal)
                .filter(goal -> goal.kind() != Goal.Kind.TIME_LOCK)
                .toList();
    }
}
