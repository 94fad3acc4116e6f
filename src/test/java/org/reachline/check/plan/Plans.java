package org.reachline.check.plan;

import java.util.function.Function;
import java.util.function.Supplier;
import org.reachline.check.Answer;
import org.reachline.check.FakeExploration;
import org.reachline.check.RunRole;
import org.reachline.check.TaskRun;
import org.reachline.explore.Exploration;
import org.reachline.explore.node.LocalExplorer;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Task;
import org.reachline.testing.Models;

/** Uses a planner without a scheduler. */
final class Plans {
    private Plans() {}

    /** Returns the answer of a composition if the options allow one and it succeeds, and else that of a search. */
    static Answer answer(
            Planner planner, byte[] task, CheckOptions options, int threads, Supplier<Exploration> search) {
        Function<RunRole, TaskRun> start =
                role -> planner.start(task, options, role, LocalExplorer.group(threads), _ -> search.get());
        if (Planner.mayShareResults(options)) {
            TaskRun composition = start.apply(RunRole.COMPOSITION);
            if (composition
                    .answer()
                    .handle((_, failure) -> failure == null && !composition.leavesPathsToRival())
                    .join()) {
                return composition.answer().join();
            }
        }
        return start.apply(RunRole.forcedBy(options)).answer().join();
    }

    /** Starts a composition, which has no search to give way to. */
    static TaskRun composing(Planner planner, byte[] task, RunRole role) {
        return planner.start(task, CheckOptions.DEFAULT, role, LocalExplorer.group(1), _ -> new FakeExploration(1));
    }

    /** Returns a run that only shows what it is told. */
    static PlannedRun idleRun() {
        return new PlannedRun(
                () -> Task.of(Models.parse(Models.PUSHER)),
                CheckOptions.DEFAULT,
                RunRole.SEARCH,
                LocalExplorer.group(1),
                _ -> new FakeExploration(1));
    }
}
