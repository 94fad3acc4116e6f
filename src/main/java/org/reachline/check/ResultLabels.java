package org.reachline.check;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.reachline.model.LeftOut;

/** Marks a result with the {@code --set} and {@code --only} under which it holds, and with what it has cost. */
public final class ResultLabels {
    private ResultLabels() {}

    public static Result withConstants(Result result, Map<String, Integer> values) {
        return with(result, values, UnaryOperator.identity());
    }

    /** Leaves a result that has no {@link JobWork} as it is. */
    public static Result withCost(Result result, long cpuMillis, long startedMillis) {
        return with(result, result.constants(), work -> work.costing(cpuMillis, startedMillis));
    }

    private static Result with(Result result, Map<String, Integer> values, UnaryOperator<JobWork> work) {
        return switch (result) {
            case Result.Complete it ->
                new Result.Complete(
                        it.model(),
                        it.job(),
                        it.states(),
                        it.edges(),
                        it.deadlock(),
                        it.configurations(),
                        it.properties(),
                        it.undecided(),
                        it.warnings(),
                        work.apply(it.work()),
                        it.against(),
                        values,
                        it.leftOut());
            case Result.Decided it ->
                new Result.Decided(
                        it.model(),
                        it.job(),
                        it.deadlock(),
                        it.configurations(),
                        it.properties(),
                        it.undecided(),
                        it.warnings(),
                        it.unjudgedWarnings(),
                        work.apply(it.work()),
                        it.error(),
                        it.against(),
                        values,
                        it.leftOut());
            case Result.Stopped it ->
                new Result.Stopped(
                        it.model(), it.job(), it.counterexample(), work.apply(it.work()), it.against(), values);
            case Result.Unanswered it ->
                new Result.Unanswered(
                        it.model(), it.job(), it.status(), it.error(), it.counterexamples(), it.against(), values);
            case Result.Pending it ->
                new Result.Pending(it.model(), it.job(), it.status(), it.progress(), it.error(), values);
        };
    }

    /** Returns a result that says what it leaves out, and lacks the configurations in which nothing is judged. */
    public static Result.Judged leavingOut(Result.Judged result, LeftOut left) {
        return switch (result) {
            case Result.Complete it -> {
                List<ConfigurationResult> rows = judgedAmong(it.configurations(), left);
                yield new Result.Complete(
                        it.model(),
                        it.job(),
                        it.states(),
                        it.edges(),
                        rows.stream().anyMatch(ConfigurationResult::hasDeadlock),
                        rows,
                        it.properties(),
                        it.undecided(),
                        it.warnings(),
                        it.work(),
                        it.against(),
                        it.constants(),
                        left);
            }
            case Result.Decided it -> {
                List<DecidedConfiguration> rows = judgedAmong(it.configurations(), left);
                yield new Result.Decided(
                        it.model(),
                        it.job(),
                        Result.Decided.anyDeadlock(rows),
                        rows,
                        it.properties(),
                        it.undecided(),
                        it.warnings(),
                        it.unjudgedWarnings(),
                        it.work(),
                        it.error(),
                        it.against(),
                        it.constants(),
                        left);
            }
        };
    }

    private static <T extends ConfigurationVerdict> List<T> judgedAmong(List<T> rows, LeftOut left) {
        Set<String> unjudged = Set.copyOf(left.configurations());
        return rows.stream().filter(row -> !unjudged.contains(row.name())).toList();
    }
}
