package org.reachline.cluster.leader;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Status;
import org.reachline.check.Undecided;
import org.reachline.cluster.JobActivity;
import org.reachline.cluster.JobCost;
import org.reachline.cluster.JobSummary;
import org.reachline.cluster.jobs.EndRecord;
import org.reachline.cluster.protocol.JobOutline;
import org.reachline.cluster.protocol.Packed;
import org.reachline.cluster.protocol.PackedSources;
import org.reachline.model.task.Progress;

/**
 * A job at one moment, with its large parts still packed.
 *
 * @param contents the first part of its sources, which has its questions; null if its release knew none
 * @param oldContents the same of its old model, if it has one
 * @param end is null until the job's result is durable
 */
public record JobView(
        String id,
        String model,
        String owner,
        long submittedMillis,
        boolean query,
        @Nullable Packed contents,
        @Nullable Packed oldContents,
        Status status,
        Progress progress,
        @Nullable EndRecord end,
        List<JobSummary.OtherEnding> otherEndings,
        @Nullable JobCost costSoFar,
        @Nullable JobActivity activity) {
    private static final int FIXED_BYTES = 400;
    private static final int MOST_BYTES_A_CHARACTER = 3;

    long roughBytes() {
        return FIXED_BYTES
                + (long) MOST_BYTES_A_CHARACTER * (model.length() + owner.length())
                + bytesOf(contents)
                + bytesOf(oldContents)
                + (end == null ? 0 : end.verdicts().size());
    }

    private static long bytesOf(@Nullable Packed part) {
        return part == null ? 0 : Math.max(part.size(), part.plainSize());
    }

    public JobSummary summary() {
        JobOutline outline = end == null ? JobOutline.NONE : end.verdicts().unpack(JobOutline.class);
        return new JobSummary(
                id,
                model,
                owner,
                oldContents == null ? null : PackedSources.mainIn(oldContents),
                contents == null ? null : PackedSources.questionsIn(contents),
                status,
                submittedMillis,
                end == null ? 0 : end.endedMillis(),
                progress,
                outline.verdicts(),
                outline.findings(),
                query && !outline.undecided().contains(Undecided.OF_QUERY)
                        ? List.of(Undecided.OF_QUERY)
                        : outline.undecided(),
                outline.against(),
                outline.error(),
                otherEndings,
                end == null ? costSoFar : outline.cost(),
                activity);
    }
}
