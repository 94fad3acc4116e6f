package org.reachline.check.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.reachline.testing.ExtremeModels.repeat;

import org.junit.jupiter.api.Test;
import org.reachline.model.Claim;
import org.reachline.model.StateFormula;
import org.reachline.model.task.Task;
import org.reachline.testing.Allocations;
import org.reachline.testing.Models;

/** The second keys of a task's verdicts take bounded work, however many claims it has. */
class ReorderingAllowanceTest {
    @Test
    void aSmallTaskThatIsDearToOrderIsSeldomOrderedAnew() {
        assertThat(VerdictKey.mostReordered(TaskDynamics.of(task(repeat(1_000, "place p#")))))
                .isBetween(16L, 64L);
    }

    @Test
    void invariantsAreNotOrderedAnewForEachClaim() {
        assertThat(costOfAKey(task(repeat(5_000, "invariant i# : a < #")))).isLessThan(10 * costOfAKey(task("")));
    }

    private static long costOfAKey(Task task) {
        TaskDynamics dynamics = TaskDynamics.of(task);
        Runnable key =
                () -> assertThat(VerdictKey.reordered(task, dynamics, new Claim.Holds(new StateFormula.Deadlock())))
                        .isNotNull();
        key.run();
        return Allocations.of(key);
    }

    private static Task task(String members) {
        return Task.of(
                Models.parse("module M { place a = 1  %s } configuration C { instance m : M }".formatted(members)));
    }
}
