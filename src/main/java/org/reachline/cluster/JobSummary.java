package org.reachline.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.math.BigInteger;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.reachline.check.RevisionComparison;
import org.reachline.check.Status;
import org.reachline.check.Undecided;
import org.reachline.check.report.AgainstText;
import org.reachline.check.report.Judgement;
import org.reachline.model.language.Questions;
import org.reachline.model.task.Progress;

/**
 * One line of the list of jobs. Times count from the epoch.
 *
 * @param oldModel the main file of the model that it is compared with, if any
 * @param questions what was asked beside the model's text, such as constants or a query; null if nothing was
 * @param endedMillis is 0 until the job has ended
 * @param verdicts is empty unless the job is complete or decided
 * @param findings those that the verdicts do not show: failed properties, or all that a job found before it ended early
 * @param undecided what a complete job has left undecided, named as findings are; a query has its entry whatever its status
 * @param error the start of the result's
 * @param otherEndings how it ended in other copies of the catalog, which have since been merged
 * @param cost null until the job has started, and if a release before 0.7.0 has ended it
 * @param activity null unless it has started and not ended
 */
public record JobSummary(
        String job,
        String model,
        String owner,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String oldModel,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Questions questions,
        Status status,
        long submittedMillis,
        long endedMillis,
        Progress progress,
        List<Verdict> verdicts,
        List<String> findings,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> undecided,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable RevisionComparison against,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String error,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<OtherEnding> otherEndings,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable JobCost cost,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable JobActivity activity) {
    public JobSummary {
        undecided = Objects.requireNonNullElse(undecided, List.of());
        otherEndings = Objects.requireNonNullElse(otherEndings, List.of());
    }

    @JsonProperty(access = JsonProperty.Access.READ_ONLY)
    @JsonInclude(JsonInclude.Include.NON_NULL)
    public @Nullable Judgement judgement() {
        return against == null ? null : AgainstText.judge(against, status);
    }

    /** Whether the job is a query, and so no check of its model. It need not have its answer. */
    public boolean answersQuery() {
        return undecided.contains(Undecided.OF_QUERY);
    }

    /** What was found in one configuration. A planned end does not count as a {@code deadlock}. The states are null if they are not counted. */
    public record Verdict(
            String name,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            BigInteger states,

            boolean deadlock,
            List<String> violated) {}

    public record OtherEnding(Status status, long endedMillis) {}
}
