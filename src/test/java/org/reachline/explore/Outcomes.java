package org.reachline.explore;

import static org.assertj.core.api.Assertions.assertThat;

import org.reachline.task.Outcome;
import org.reachline.task.Task;
import org.reachline.task.Witness;
import org.reachline.testing.PlainExplorer;

/** Compares the engine's answers with the plain interpreter's. */
public final class Outcomes {
    private Outcomes() {}

    public static void assertRight(Task task, Outcome outcome) {
        Outcome expected = PlainExplorer.explore(task);
        assertThat(outcome.complete()).isTrue();
        assertThat(outcome.shares()).isEqualTo(expected.shares());
        assertThat(outcome.witnesses().stream().map(Witness::goal))
                .containsExactlyInAnyOrderElementsOf(
                        expected.witnesses().stream().map(Witness::goal).toList());
        assertThat(outcome.witnesses())
                .allMatch(witness ->
                        task.entries().contains(witness.entry()) && PlainExplorer.confirms(task.model(), witness));
    }
}
