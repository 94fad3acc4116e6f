package org.reachline.cluster.leader;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.cluster.JobPage;
import org.reachline.cluster.JobQuery;
import org.reachline.cluster.jobs.JobRecord;
import org.reachline.cluster.jobs.LedgerEntry;

/**
 * A page of jobs with their large parts still packed. It is small enough for the leader's thread to send between two
 * heartbeats, whatever the jobs are called.
 */
public record JobListing(List<JobView> views, @Nullable Long next) {
    private static final int MOST_BYTES = 1 << 20;

    static JobListing of(
            Stream<LedgerEntry> newest,
            JobQuery query,
            Function<LedgerEntry, JobView> viewer,
            BooleanSupplier readEnough) {
        List<JobView> views = new ArrayList<>();
        long bytes = 0;
        long lastRank = Objects.requireNonNullElse(query.after(), Long.MAX_VALUE);
        for (Iterator<LedgerEntry> entries = newest.iterator(); entries.hasNext(); ) {
            LedgerEntry entry = entries.next();
            JobRecord job = entry.job();
            if (!query.admits(job.owner(), job.submittedMillis(), entry.rank())
                    || !query.search().finds(job.id(), job.owner(), job.model())) {
                continue;
            }
            if (entry.ended().isDone() && !query.admits(entry.ended().join().status())) {
                continue; // Its view would be read from disk.
            }
            JobView view = viewer.apply(entry);
            if (query.admits(view.status())) {
                if (views.size() == query.limit()
                        || bytes >= MOST_BYTES
                        || (!views.isEmpty() && readEnough.getAsBoolean())) {
                    return new JobListing(views, lastRank);
                }
                views.add(view);
                bytes += view.roughBytes();
                lastRank = entry.rank();
            }
        }
        return new JobListing(views, null);
    }

    /** Each job is unpacked when it is read. */
    public JobPage page() {
        return new JobPage(Lists.transform(views, JobView::summary), next);
    }
}
