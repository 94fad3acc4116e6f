package org.reachline.cluster;

import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Status;

/**
 * Selects jobs, newest first. What is null or empty selects all.
 *
 * @param sinceMillis the earliest time of submission, from the epoch
 * @param untilMillis the first time of submission that is left out
 * @param after the {@link JobPage#next} of the page before
 */
public record JobQuery(
        @Nullable String owner,
        Set<Status> statuses,
        @Nullable Long sinceMillis,
        @Nullable Long untilMillis,
        @Nullable Long after,
        int limit) {
    public static JobQuery newest(int limit) {
        return new JobQuery(null, Set.of(), null, null, null, limit);
    }

    /** Returns the query for what a page has left out, if it has left out any job within the limit. */
    public Optional<JobQuery> rest(JobPage page) {
        int left = limit - page.jobs().size();
        return page.next() == null || left <= 0
                ? Optional.empty()
                : Optional.of(new JobQuery(owner, statuses, sinceMillis, untilMillis, page.next(), left));
    }

    /** Tests all but the status, which costs more to find out. */
    public boolean admits(String jobOwner, long submittedMillis, long sequence) {
        return (owner == null || owner.equals(jobOwner))
                && (sinceMillis == null || submittedMillis >= sinceMillis)
                && (untilMillis == null || submittedMillis < untilMillis)
                && (after == null || sequence < after);
    }

    public boolean admits(Status status) {
        return statuses.isEmpty() || statuses.contains(status);
    }
}
