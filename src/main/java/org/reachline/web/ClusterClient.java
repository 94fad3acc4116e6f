package org.reachline.web;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.javalin.http.HttpStatus;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Result;
import org.reachline.cluster.ClusterFile;
import org.reachline.cluster.ClusterStatus;
import org.reachline.cluster.JobPage;
import org.reachline.cluster.JobQuery;
import org.reachline.cluster.JobSummary;
import org.reachline.cluster.RefusedException;
import org.reachline.cluster.Submission;
import org.reachline.cluster.TooLargeException;
import org.reachline.cluster.UnavailableException;
import org.reachline.cluster.UnknownJobException;
import org.reachline.language.Sources;
import org.reachline.report.Json;
import org.reachline.transport.Credentials;
import org.reachline.transport.Peer;

/**
 * Calls a cluster's API, on whichever catalog member answers. Thread-safe; calls block.
 *
 * <p>Any call throws {@link UnavailableException} once the cluster has stayed out of reach, and {@link
 * RefusedException} if the secret is wrong. A call that names a job may throw {@link UnknownJobException}.
 */
public final class ClusterClient implements AutoCloseable {
    private final Failover members;

    public ClusterClient(ClusterFile cluster) {
        this(cluster, new Patience(System::nanoTime));
    }

    ClusterClient(ClusterFile cluster, Patience patience) {
        members = new Failover(cluster, patience);
    }

    /** Does ahead of time the slow part of opening the first client. */
    public static void prepare() {
        Credentials.prepare();
        Json.prepare(JobRequest.class);
    }

    /** Returns the address of the web page on a catalog member. */
    public static URI page(Peer member) throws IOException {
        return Failover.address(member);
    }

    /** Returns the job's id once it is durable. However often the request is repeated, its key makes it one job. */
    public String submit(Submission submission) {
        byte[] body = Json.write(JobRequest.of(submission)).getBytes(UTF_8);
        if (body.length > JobRequest.LIMIT_BYTES) {
            throw new TooLargeException(JobRequest.TOO_LARGE);
        }
        return read(members.send(ApiRoutes.ROOT + "/jobs", body, Duration.ZERO), Replies.Accepted.class)
                .job();
    }

    /** Waits for a job to end, for at most these whole seconds. */
    public Result result(String job, Duration wait) {
        return onJob(job, "?wait=" + wait.toSeconds(), null, wait, Result.class);
    }

    public Result cancel(String job) {
        return onJob(job, "/cancel", new byte[0], Duration.ZERO, Result.class);
    }

    public Sources sources(String job) {
        return onJob(job, "/sources", null, Duration.ZERO, Sources.class);
    }

    /** Lists jobs, newest first, in as many requests as the query's limit takes. */
    public List<JobSummary> jobs(JobQuery query) {
        List<JobSummary> jobs = new ArrayList<>();
        for (JobQuery rest = query; rest != null; ) {
            JobPage page = read(
                    members.send(ApiRoutes.ROOT + "/jobs?" + JobQueries.write(rest), null, Duration.ZERO),
                    JobPage.class);
            jobs.addAll(page.jobs());
            rest = rest.rest(page).orElse(null);
        }
        return jobs;
    }

    public ClusterStatus status() {
        return read(members.send(ApiRoutes.ROOT + "/status", null, Duration.ZERO), ClusterStatus.class);
    }

    @Override
    public void close() {
        members.close();
    }

    private <T> T onJob(String job, String suffix, byte @Nullable [] body, Duration wait, Class<T> type) {
        if (!job.matches("[\\w-]{1,200}")) {
            throw new UnknownJobException(job);
        }
        HttpResponse<byte[]> response = members.send(ApiRoutes.ROOT + "/jobs/" + job + suffix, body, wait);
        if (response.statusCode() == HttpStatus.NOT_FOUND.getCode()) {
            throw new UnknownJobException(job);
        }
        return read(response, type);
    }

    private static <T> T read(HttpResponse<byte[]> response, Class<T> type) {
        if (!HttpStatus.forStatus(response.statusCode()).isSuccess()) {
            throw new RefusedException(Replies.Problem.in(response));
        }
        return Json.readReply(response.body(), type);
    }
}
