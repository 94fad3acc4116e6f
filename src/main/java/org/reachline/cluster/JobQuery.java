package org.reachline.cluster;

import com.google.common.collect.Sets;
import java.util.Optional;
import java.util.Set;
import org.apache.commons.lang3.Strings;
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
        int limit,
        Search search) {
    /**
     * What a person looks for.
     *
     * @param job the whole id
     * @param owner any part of the owner's name, in any case
     * @param model likewise, of the model's name
     */
    public record Search(
            @Nullable String job,
            @Nullable String owner,
            @Nullable String model) {
        public static final Search ALL = new Search(null, null, null);

        public boolean finds(String id, String jobOwner, String jobModel) {
            return (job == null || job.equals(id))
                    && (owner == null || Strings.CI.contains(OwnerNames.composed(jobOwner), OwnerNames.composed(owner)))
                    && (model == null || Strings.CI.contains(jobModel, model));
        }
    }

    public JobQuery(
            @Nullable String owner,
            Set<Status> statuses,
            @Nullable Long sinceMillis,
            @Nullable Long untilMillis,
            @Nullable Long after,
            int limit) {
        this(owner, statuses, sinceMillis, untilMillis, after, limit, Search.ALL);
    }

    public static JobQuery newest(int limit) {
        return new JobQuery(null, Set.of(), null, null, null, limit);
    }

    /** Returns the query for those of its jobs that have one of some statuses, unless it selects none of them. */
    public Optional<JobQuery> narrowedTo(Set<Status> wanted) {
        Set<Status> common = Set.copyOf(Sets.filter(wanted, this::admits));
        return common.isEmpty()
                ? Optional.empty()
                : Optional.of(new JobQuery(owner, common, sinceMillis, untilMillis, after, limit, search));
    }

    public JobQuery since(long millis) {
        return new JobQuery(owner, statuses, millis, untilMillis, after, limit, search);
    }

    /** Returns the query for what a page has left out, if it has left out any job within the limit. */
    public Optional<JobQuery> rest(JobPage page) {
        int left = limit - page.jobs().size();
        return page.next() == null || left <= 0
                ? Optional.empty()
                : Optional.of(new JobQuery(owner, statuses, sinceMillis, untilMillis, page.next(), left, search));
    }

    /** Tests all but the search and the status, which costs more to find out. */
    public boolean admits(String jobOwner, long submittedMillis, long rank) {
        return (owner == null || OwnerNames.areSame(owner, jobOwner))
                && (sinceMillis == null || submittedMillis >= sinceMillis)
                && (untilMillis == null || submittedMillis < untilMillis)
                && (after == null || rank < after);
    }

    public boolean admits(Status status) {
        return statuses.isEmpty() || statuses.contains(status);
    }
}
