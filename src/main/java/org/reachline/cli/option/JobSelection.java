package org.reachline.cli.option;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.PrintWriter;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Status;
import org.reachline.check.report.Wording;
import org.reachline.cluster.JobQuery;
import org.reachline.cluster.JobSummary;
import org.reachline.cluster.web.ClusterClient;
import picocli.CommandLine.Option;

/** The options that select jobs on a cluster. */
public final class JobSelection {
    @Option(names = "--owner", paramLabel = "NAME", description = "Only this owner's jobs.")
    private @Nullable String owner;

    @Option(
            names = "--status",
            split = ",",
            paramLabel = "STATUS",
            description = "Only jobs with one of these statuses.")
    private Set<Status> statuses = new HashSet<>();

    @Option(
            names = "--since",
            paramLabel = "TIME",
            converter = TimeConverter.class,
            description = "Only jobs submitted since then: 12h, 3d, 2027-01-05 or 2027-01-05T18:00.")
    private @Nullable Instant since;

    @Option(
            names = "--until",
            paramLabel = "TIME",
            converter = TimeConverter.class,
            description = "Only jobs submitted before then.")
    private @Nullable Instant until;

    public JobQuery query(int limit) {
        return new JobQuery(
                owner,
                statuses,
                since == null ? null : since.toEpochMilli(),
                until == null ? null : until.toEpochMilli(),
                null,
                limit);
    }

    /** Returns the jobs that are named, or else all that are selected, oldest first. At least one must be. */
    public List<String> resolve(List<String> named, ClusterClient client) {
        return selects(named) ? ids(selected(client)) : named;
    }

    /** Like {@link #resolve}, but a selection leaves out the jobs of queries, and says so. */
    public List<String> resolveChecks(List<String> named, ClusterClient client, PrintWriter err) {
        if (!selects(named)) {
            return named;
        }
        List<JobSummary> selected = selected(client);
        List<String> queries =
                ids(selected.stream().filter(JobSummary::answersQuery).toList());
        checkArgument(queries.size() < selected.size(), "no job matches, but for queries: %s", Wording.some(queries));
        if (!queries.isEmpty()) {
            err.println(
                    "reachline: left out " + Wording.count(queries.size(), "query job") + ": " + Wording.some(queries));
        }
        return ids(selected.stream().filter(job -> !job.answersQuery()).toList());
    }

    private boolean selects(List<String> named) {
        boolean selects = !query(0).equals(JobQuery.newest(0));
        checkArgument(
                selects == named.isEmpty(), "give either job ids, or some of --owner, --status, --since and --until");
        return selects;
    }

    private List<JobSummary> selected(ClusterClient client) {
        List<JobSummary> selected = client.jobs(query(Integer.MAX_VALUE));
        checkArgument(!selected.isEmpty(), "no job matches");
        return selected.reversed();
    }

    private static List<String> ids(List<JobSummary> jobs) {
        return jobs.stream().map(JobSummary::job).toList();
    }
}
