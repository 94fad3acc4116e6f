package org.reachline.cluster.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Result;
import org.reachline.check.RevisionComparison;
import org.reachline.check.ShownVerdicts;
import org.reachline.check.Status;
import org.reachline.cluster.JobCost;

/**
 * How a job ended.
 *
 * @param verdicts a {@link JobOutline}
 * @param result a {@link Result}
 */
public record JobEnding(Status status, Packed verdicts, Packed result) {
    /** Packs a result. One that is too large to store loses its longest traces, and fails only if it is so without any. */
    public static JobEnding of(Result result) {
        return of(result, null);
    }

    /** Does the same, and has the list of jobs show a cost. */
    public static JobEnding of(Result result, @Nullable JobCost cost) {
        JobEnding ending =
                new JobEnding(result.status(), Packed.ofValue(JobOutline.of(result, cost)), Packed.ofCargo(result));
        if (ending.size() > SessionMessage.MAX_CARGO_BYTES) {
            String error = "the result is too large for the cluster to store; check this model on one machine";
            return LongTraces.fewer(result)
                    .map(shorter -> of(shorter, cost))
                    .orElseGet(() -> unanswered(
                            new Result.Unanswered(result.model(), result.job(), Status.FAILED, error),
                            result.against() != null,
                            cost));
        }
        return ending;
    }

    /** Packs a result without findings. A job that was to be {@code compared} with an old model gets a comparison that vouches for nothing. */
    public static JobEnding unanswered(Result.Unanswered result, boolean compared, @Nullable JobCost cost) {
        return of(
                compared
                        ? RevisionComparison.unfinished(List.of(), result.error())
                                .addedTo(result)
                        : result,
                cost);
    }

    /** Returns the same ending with what its job has shown, for a result that has no verdict on each requirement. */
    public JobEnding keeping(ShownVerdicts shown) {
        return of(
                shown.keptIn(result.unpack(Result.class)),
                verdicts.unpack(JobOutline.class).cost());
    }

    public int size() {
        return verdicts.size() + result.size();
    }
}
