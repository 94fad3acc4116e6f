package org.reachline.cluster.web;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.cluster.ClusterStatus;
import org.reachline.cluster.ConflictException;
import org.reachline.cluster.EncodedResult;
import org.reachline.cluster.JobPage;
import org.reachline.cluster.JobQuery;
import org.reachline.cluster.JobSummary;
import org.reachline.cluster.MissingPartsException;
import org.reachline.cluster.Submission;
import org.reachline.cluster.UnavailableException;
import org.reachline.cluster.UnknownJobException;
import org.reachline.cluster.jobs.EndRecord;
import org.reachline.cluster.leader.JobView;
import org.reachline.cluster.protocol.JobOutline;
import org.reachline.cluster.protocol.JobService;
import org.reachline.cluster.protocol.JobSpec;
import org.reachline.cluster.protocol.JobUpdates;
import org.reachline.cluster.protocol.Packed;
import org.reachline.cluster.protocol.PackedResult;
import org.reachline.cluster.protocol.PackedSources;
import org.reachline.cluster.protocol.SourcePart;
import org.reachline.model.language.Sources;
import org.reachline.model.task.JudgingRules;
import org.reachline.model.task.Progress;
import org.reachline.platform.transport.Peer;

/** Keeps submissions under their keys, and answers with the results that a test sets. */
final class FakeJobs implements JobService {
    static final Peer NODE = new Peer("<i>node</i>", "127.0.0.1", 7000, "rack");

    /** A wait for this job ends only if it is cancelled. */
    static final String ENDLESS = "endless";

    private static final int PAGE_JOBS = 2;

    final BlockingQueue<CompletableFuture<EncodedResult>> waits = new LinkedBlockingQueue<>();

    final Map<String, Submission> submissions = new ConcurrentHashMap<>();
    final Map<String, Result> results = new ConcurrentHashMap<>();
    volatile String catalogId = "";
    final Map<String, SourcePart> parts = new ConcurrentHashMap<>();
    final Set<String> declaredQueries = ConcurrentHashMap.newKeySet();
    private final Map<String, String> ownersByToken = new ConcurrentHashMap<>();
    long receivedBytes;
    int pagesLeft = Integer.MAX_VALUE;

    /** Decides the reply to a submission that has already been recorded. */
    volatile Function<String, CompletableFuture<String>> acknowledge = CompletableFuture::completedFuture;

    volatile boolean hasLeader = true;
    volatile Runnable beforeSpec = () -> {};
    volatile Runnable beforeStatus = () -> {};

    @Override
    public boolean isOfCatalog(String id) {
        return id.equals(catalogId);
    }

    @Override
    public JobService withToken(String digest) {
        return this;
    }

    @Override
    public synchronized CompletableFuture<String> submit(JobSpec job) {
        receivedBytes += job.size();
        if (job.query()) {
            declaredQueries.add(job.key());
        }
        job.sources().parts().stream()
                .filter(part -> part.content() != null)
                .forEach(part -> parts.put(part.digest(), part));
        List<String> digests = job.sources().digests();
        if (!parts.keySet().containsAll(digests)) {
            return CompletableFuture.failedFuture(new MissingPartsException(digests.stream()
                    .filter(digest -> !parts.containsKey(digest))
                    .toList()));
        }
        Sources sources = new PackedSources("", digests.stream().map(parts::get).toList()).unpack();
        Submission submission = new Submission(job.key(), job.owner(), job.model(), sources, job.options());
        submissions.put(submission.key(), submission);
        results.putIfAbsent(
                submission.key(),
                new Result.Pending(submission.model(), submission.key(), Status.QUEUED, Progress.NONE));
        return acknowledge.apply(submission.key());
    }

    @Override
    public CompletableFuture<EncodedResult> encodedResult(String job, Duration wait) {
        if (job.equals(ENDLESS) && wait.isPositive()) {
            CompletableFuture<EncodedResult> never = new CompletableFuture<>();
            waits.add(never);
            return never;
        }
        return results.containsKey(job)
                ? CompletableFuture.completedFuture(new PackedResult(Packed.ofValue(results.get(job))))
                : CompletableFuture.failedFuture(new UnknownJobException(job));
    }

    @Override
    public CompletableFuture<JobUpdates> updates(List<String> jobs, Duration wait, boolean withProgress) {
        Map<String, Packed> ended = new HashMap<>();
        results.forEach((job, result) -> {
            if (jobs.contains(job) && !(result instanceof Result.Pending)) {
                ended.put(job, Packed.ofValue(result));
            }
        });
        return CompletableFuture.completedFuture(new JobUpdates(
                ended, jobs.stream().filter(job -> !results.containsKey(job)).toList(), Map.of()));
    }

    @Override
    public CompletableFuture<EncodedResult> otherResult(String job, int number) {
        return CompletableFuture.failedFuture(new ConflictException("job " + job + " has no other ending " + number));
    }

    @Override
    public CompletableFuture<EncodedResult> cancel(String job, String holder) {
        results.computeIfPresent(job, (_, pending) -> Result.Unanswered.cancelled(pending.model(), job));
        return encodedResult(job, Duration.ZERO);
    }

    @Override
    public CompletableFuture<JobPage> jobs(JobQuery query) {
        if (pagesLeft-- == 0) {
            return CompletableFuture.failedFuture(new UnavailableException("no leader"));
        }
        List<String> ids = results.keySet().stream().sorted().toList();
        List<JobSummary> page = new ArrayList<>();
        for (int index = 0; index < ids.size(); index++) {
            JobSummary job = summary(ids.get(index));
            long sequence = (long) ids.size() - index;
            if (query.admits(job.owner(), job.submittedMillis(), sequence)
                    && query.admits(job.status())
                    && query.search().finds(job.job(), job.owner(), job.model())) {
                if (page.size() == Math.min(query.limit(), PAGE_JOBS)) {
                    return CompletableFuture.completedFuture(new JobPage(page, sequence + 1));
                }
                page.add(job);
            }
        }
        return CompletableFuture.completedFuture(new JobPage(page, null));
    }

    private JobSummary summary(String job) {
        Result result = results.get(job);
        String owner = submissions.containsKey(job) ? submissions.get(job).owner() : "ada";
        boolean query =
                submissions.containsKey(job) && submissions.get(job).sources().holdQuery();
        EndRecord end = new EndRecord(
                result.status(), 1500, 0, Packed.ofValue(JobOutline.of(result, null)), 0, JudgingRules.CURRENT);
        List<Packed> parts = submissions.containsKey(job)
                ? PackedSources.of(submissions.get(job).sources()).parts().stream()
                        .map(SourcePart::content)
                        .toList()
                : List.of();
        Packed contents = parts.isEmpty() ? null : parts.getFirst();
        return new JobView(
                        job,
                        result.model(),
                        owner,
                        0,
                        query,
                        contents,
                        contents == null
                                ? null
                                : PackedSources.startOfOldModel(contents, parts).orElse(null),
                        result.status(),
                        result instanceof Result.Pending pending ? pending.progress() : Progress.NONE,
                        end,
                        List.of(),
                        null,
                        null)
                .summary();
    }

    @Override
    public CompletableFuture<JobSpec> spec(String job) {
        beforeSpec.run();
        return CompletableFuture.completedFuture(JobSpec.of(submissions.get(job)));
    }

    @Override
    public CompletableFuture<ClusterStatus> status() {
        beforeStatus.run();
        return CompletableFuture.completedFuture(new ClusterStatus(
                NODE.name(),
                List.of(NODE.name(), "lost"),
                List.of("lost"),
                List.of(),
                List.of(
                        new ClusterStatus.NodeStatus(
                                NODE, "1.2+abc", 4, 7, 4L << 30, 1L << 30, 9L << 30, 20, true, false),
                        new ClusterStatus.NodeStatus(
                                new Peer("spare", "127.0.0.1", 7006, "rack"),
                                "1.2+abc",
                                2,
                                0,
                                4L << 30,
                                0,
                                9L << 30,
                                100,
                                false,
                                true)),
                List.of(
                        new ClusterStatus.LostNode(new Peer("killed", "127.0.0.1", 7002, "rack"), 0, false),
                        new ClusterStatus.LostNode(new Peer("retired", "127.0.0.1", 7004, "rack"), 0, true)),
                new ClusterStatus.Backlog(0, runningJobs(), results.size(), 0, 0, 0, null, 0),
                Progress.NONE,
                List.of()));
    }

    private int runningJobs() {
        return (int) results.values().stream()
                .filter(result -> result.status() == Status.RUNNING)
                .count();
    }

    @Override
    public CompletableFuture<Instant> addToken(String owner, String digest, Duration lifetime) {
        ownersByToken.put(digest, owner);
        return CompletableFuture.completedFuture(Instant.now().plus(lifetime));
    }

    @Override
    public CompletableFuture<Boolean> revokeTokens(String owner, String request) {
        return CompletableFuture.completedFuture(ownersByToken.values().removeIf(owner::equals));
    }

    @Override
    public CompletableFuture<Boolean> admitsToken(String digest) {
        return hasLeader
                ? CompletableFuture.completedFuture(ownersByToken.containsKey(digest))
                : CompletableFuture.failedFuture(new UnavailableException("no leader"));
    }

    @Override
    public CompletableFuture<Boolean> drain(String node) {
        return CompletableFuture.completedFuture(true);
    }

    @Override
    public CompletableFuture<String> metrics() {
        return CompletableFuture.completedFuture("reachline_nodes 1\n");
    }
}
