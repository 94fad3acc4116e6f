package org.reachline.check.job;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.reachline.check.Answer;
import org.reachline.check.Result;
import org.reachline.check.TaskRun;
import org.reachline.check.TaskRunner;
import org.reachline.model.task.CheckOptions;

/**
 * Runs the tasks of a second driver, which waits for no far trace. A job with a time limit starts one when a search for traces holds
 * up its further tasks. Thread-safe.
 */
final class VerdictsFirst implements TaskRunner {
    private final TaskRunner runner;
    private final Set<EarlyRun> underWay = ConcurrentHashMap.newKeySet();

    private record EarlyRun(TaskRun whole, CompletableFuture<Answer> answer) implements TaskRun {
        @Override
        public Optional<Answer> interim() {
            return whole.interim();
        }

        @Override
        public void confirm() {
            whole.confirm();
        }

        @Override
        public void cancel() {
            whole.cancel();
        }
    }

    VerdictsFirst(TaskRunner runner) {
        this.runner = runner;
    }

    @Override
    public TaskRun start(byte[] task, CheckOptions options) {
        return start(task, options, FURTHER_QUESTION, List.of());
    }

    @Override
    public TaskRun start(byte[] task, CheckOptions options, String subject, List<String> claimNames) {
        TaskRun whole = runner.start(task, options, subject, claimNames);
        EarlyRun run = new EarlyRun(whole, whole.answer().copy());
        underWay.add(run);
        var _ = run.answer().whenComplete((_, _) -> underWay.remove(run));
        return run;
    }

    /** Answers the runs that lack only paths with what they have. */
    void endTracing() {
        for (EarlyRun run : List.copyOf(underWay)) {
            run.allButPaths().ifPresent(soFar -> {
                run.answer().complete(soFar);
                run.cancel();
            });
        }
    }

    /** Whether the second driver's result agrees with that of the job at its time limit, and decides more. */
    static boolean decidesMore(Result early, Result late) {
        return late instanceof Result.Complete known
                ? (early instanceof Result.Complete other && extendsVerdicts(known, other))
                : (late instanceof Result.Unanswered
                        && (early instanceof Result.Complete || early instanceof Result.Stopped));
    }

    private static boolean extendsVerdicts(Result.Complete known, Result.Complete other) {
        return other.undecided().size() < known.undecided().size()
                && other.states().equals(known.states())
                && verdictsOf(other).containsAll(verdictsOf(known));
    }

    private static Set<Map.Entry<String, Boolean>> verdictsOf(Result.Complete result) {
        return result.properties().stream()
                .map(property -> Map.entry(property.title(), property.holds()))
                .collect(Collectors.toSet());
    }
}
