package org.reachline.web;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.cluster.ClusterStatus;
import org.reachline.cluster.JobService;
import org.reachline.cluster.JobSummary;
import org.reachline.cluster.Submission;
import org.reachline.cluster.UnknownJobException;
import org.reachline.task.Progress;
import org.reachline.transport.Peer;

/** Keeps submissions under their keys, and answers with the results that a test sets. */
final class FakeJobs implements JobService {
    static final Peer NODE = new Peer("<i>node</i>", "127.0.0.1", 7000, "rack");

    final Map<String, Submission> submissions = new ConcurrentHashMap<>();
    final Map<String, Result> results = new ConcurrentHashMap<>();
    /** Decides the reply to a submission that has already been recorded. */
    volatile Function<String, CompletableFuture<String>> acknowledge = CompletableFuture::completedFuture;

    @Override
    public CompletableFuture<String> submit(Submission submission) {
        submissions.put(submission.key(), submission);
        results.putIfAbsent(
                submission.key(),
                new Result.Pending(submission.model(), submission.key(), Status.QUEUED, Progress.NONE));
        return acknowledge.apply(submission.key());
    }

    @Override
    public CompletableFuture<Result> result(String job, Duration wait) {
        return results.containsKey(job)
                ? CompletableFuture.completedFuture(results.get(job))
                : CompletableFuture.failedFuture(new UnknownJobException(job));
    }

    @Override
    public CompletableFuture<Result> cancel(String job) {
        results.computeIfPresent(job, (_, pending) -> Result.Unanswered.cancelled(pending.model(), job));
        return result(job, Duration.ZERO);
    }

    @Override
    public CompletableFuture<List<JobSummary>> jobs(int limit) {
        return CompletableFuture.completedFuture(new TreeMap<>(results)
                .entrySet().stream()
                        .map(job -> new JobSummary(
                                job.getKey(),
                                job.getValue().model(),
                                "ada",
                                job.getValue().status(),
                                0,
                                1500,
                                Progress.NONE,
                                verdicts(job.getValue())))
                        .toList());
    }

    @Override
    public CompletableFuture<Submission> submission(String job) {
        return CompletableFuture.completedFuture(submissions.get(job));
    }

    @Override
    public CompletableFuture<ClusterStatus> status() {
        return CompletableFuture.completedFuture(new ClusterStatus(
                NODE.name(),
                List.of(NODE.name(), "lost"),
                List.of(new ClusterStatus.NodeStatus(NODE, 4, 3, 4L << 30, 1L << 30, 9L << 30)),
                new ClusterStatus.Backlog(0, 0, results.size(), 0, 0),
                Progress.NONE));
    }

    @Override
    public CompletableFuture<String> metrics() {
        return CompletableFuture.completedFuture("reachline_nodes 1\n");
    }

    private static List<JobSummary.Verdict> verdicts(Result result) {
        return result instanceof Result.Complete complete
                ? complete.configurations().stream()
                        .map(row -> new JobSummary.Verdict(row.name(), row.states(), row.deadlock(), row.violated()))
                        .toList()
                : List.of();
    }
}
