package org.reachline.cluster.web;

import com.google.common.primitives.Longs;
import io.javalin.http.HttpStatus;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Result;
import org.reachline.check.report.Json;
import org.reachline.cluster.ClusterFile;
import org.reachline.cluster.ClusterStatus;
import org.reachline.cluster.ForbiddenException;
import org.reachline.cluster.JobPage;
import org.reachline.cluster.JobQuery;
import org.reachline.cluster.JobSummary;
import org.reachline.cluster.RefusedException;
import org.reachline.cluster.Token;
import org.reachline.cluster.UnavailableException;
import org.reachline.cluster.UnknownJobException;
import org.reachline.cluster.export.StretchReply;
import org.reachline.cluster.export.StretchRequest;
import org.reachline.cluster.protocol.JobSpec;
import org.reachline.cluster.protocol.JobUpdates;
import org.reachline.cluster.protocol.Packed;
import org.reachline.cluster.protocol.PackedSources;
import org.reachline.model.language.Sources;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.platform.concurrent.AwakeClock;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.transport.Credentials;
import org.reachline.platform.transport.Peer;
import org.reachline.states.part.GraphSource;

/**
 * Calls a cluster's API, on whichever catalog member answers. Thread-safe; calls block.
 *
 * <p>Any call throws {@link UnavailableException} once the cluster has stayed out of reach, and {@link
 * RefusedException} if the secret or the token is wrong. A call that names a job may throw {@link UnknownJobException}, which
 * {@linkplain UnknownJobException#isLost tells} if the cluster has lost a job of which the {@link AcknowledgedJobs} know.
 */
public final class ClusterClient implements AutoCloseable {
    private static final String JOBS = ApiRoutes.ROOT + "/jobs";

    private final Failover members;
    private final JobUploads uploads;
    private final AcknowledgedJobs acknowledgedJobs;
    private final Optional<Token> token;
    private final CredentialFilter filter;

    public ClusterClient(ClusterFile cluster) {
        this(new KnownMembers(cluster, null));
    }

    public ClusterClient(KnownMembers known) {
        this(known, new ClientPatience(AwakeClock.OF_PROCESS::nanos));
    }

    ClusterClient(ClusterFile cluster, ClientPatience patience) {
        this(new KnownMembers(cluster, null), patience);
    }

    private ClusterClient(KnownMembers known, ClientPatience patience) {
        ClusterFile cluster = known.cluster();
        members = new Failover(known, patience);
        uploads = new JobUploads(members, known.acknowledgedJobs());
        acknowledgedJobs = known.acknowledgedJobs();
        filter = new CredentialFilter(cluster.credentials());
        token = Token.parse(cluster.credentials().secret());
    }

    /** Does ahead of time the slow part of opening the first client. */
    public static void prepare() {
        Credentials.prepare();
        Cbor.prepare(BulkMessages.Job.class);
    }

    /** Returns the address of the web page on a catalog member. */
    public static URI page(Peer member) throws IOException {
        return Failover.address(member);
    }

    /** Returns the address of the web page on a member that is up, once one has answered. */
    public Optional<URI> page() {
        return members.servingAddress();
    }

    /** Returns the one owner as whom this client may submit, if it has only a token. */
    public Optional<String> tokenHolder() {
        return token.map(Token::owner);
    }

    /** Throws {@link ModelException} if one of a model's files holds credentials, which must not leave this machine. */
    public void requireNoCredentialsIn(Sources sources) {
        filter.requireNoneIn(sources);
    }

    /** Hides what has a credential's form in a text, and this client's secret even if it was chosen by hand. */
    public String masked(String text) {
        return filter.hiddenInName(text);
    }

    /**
     * Completes with a job's id once it is durable, and blocks while the uploads are far behind. However often the
     * request is repeated, its key makes it one job.
     */
    public CompletableFuture<String> submit(JobSpec job) {
        return uploads.submit(job);
    }

    /**
     * Sends no further job, and waits at most this long for those on their way. Returns the ids of all jobs that this client
     * has made or may have made.
     */
    public List<String> stopSubmitting(Duration wait) {
        return uploads.stop(wait);
    }

    /** Waits at most this long until one of at most {@link JobUpdates#MAX_JOBS} jobs has ended or is not known. */
    public JobUpdates updates(List<String> jobs, Duration wait, boolean withProgress) {
        byte[] body = Cbor.write(new BulkMessages.Watch(jobs, wait.toMillis(), withProgress));
        return readBulk(members.send(BulkMessages.UPDATES, body, wait), JobUpdates.class);
    }

    /** Reads a result of {@link #updates}. */
    public static Result decode(Packed result) {
        ByteArrayOutputStream json = new ByteArrayOutputStream();
        try {
            Json.transcode(new ByteArrayInputStream(result.unpack()), json);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return Json.readReply(json.toByteArray(), Result.class);
    }

    /** Waits for a job to end, for at most these whole seconds. */
    public Result result(String job, Duration wait) {
        return Json.readReply(onJob(JOBS, job, "?wait=" + wait.toSeconds(), null, wait), Result.class);
    }

    /** Returns one of a job's other endings, counted from 1. */
    public Result otherEnding(String job, int number) {
        return Json.readReply(onJob(JOBS, job, "/other-ending?number=" + number, null, Duration.ZERO), Result.class);
    }

    public Result cancel(String job) {
        return Json.readReply(onJob(JOBS, job, "/cancel", new byte[0], Duration.ZERO), Result.class);
    }

    public Sources sources(String job) {
        return Cbor.read(onJob(BulkMessages.SOURCES, job, "", null, Duration.ZERO), PackedSources.class)
                .unpack();
    }

    /** Returns the graphs that the cluster keeps. */
    public GraphSource graphs() {
        return new RemoteGraphs(members);
    }

    /** Has a member pass a request on to a node. */
    public StretchReply ask(StretchRequest request) {
        return readBulk(
                members.send(GraphRoutes.STRETCH, Cbor.write(request), StretchRequest.WAIT), StretchReply.class);
    }

    /** Lists jobs, newest first, in as many requests as the query's limit takes. */
    public List<JobSummary> jobs(JobQuery query) {
        List<JobSummary> jobs = new ArrayList<>();
        for (JobQuery rest = query; rest != null; ) {
            JobPage page = read(members.send(JOBS + "?" + JobQueries.write(rest), null, Duration.ZERO), JobPage.class);
            jobs.addAll(page.jobs());
            rest = rest.rest(page).orElse(null);
        }
        return jobs;
    }

    public ClusterStatus status() {
        return read(members.send(ApiRoutes.ROOT + "/status", null, Duration.ZERO), ClusterStatus.class);
    }

    /** Returns the leader's metrics, in Prometheus's text format. */
    public String metrics() {
        return new String(body(members.send("/metrics", null, Duration.ZERO)), StandardCharsets.UTF_8);
    }

    /** Begins to drain a node, unless that has begun, and tells whether it is empty. */
    public boolean drain(String node) {
        return read(post(DrainRoute.PATH, new DrainRoute.Named(node)), DrainRoute.Drained.class)
                .empty();
    }

    /** Makes a token. A repeated request may leave a further one, which nobody has. */
    public IssuedToken createToken(String owner, Duration lifetime) {
        return read(post(TokenRoutes.CREATE, new TokenRoutes.Wanted(owner, lifetime.toSeconds())), IssuedToken.class);
    }

    /** Ends all tokens of an owner, and tells whether that one ever had any. */
    public boolean revokeTokens(String owner) {
        return read(post(TokenRoutes.REVOKE, new TokenRoutes.Named(owner)), TokenRoutes.Revoked.class)
                .known();
    }

    @Override
    public void close() {
        uploads.close();
        members.close();
    }

    private HttpResponse<byte[]> post(String path, Object request) {
        return members.send(path, Replies.line(request), Duration.ZERO);
    }

    private byte[] onJob(String prefix, String job, String suffix, byte @Nullable [] body, Duration wait) {
        if (!job.matches("[\\w-]{1,200}")) {
            throw new UnknownJobException(masked(job));
        }
        HttpResponse<byte[]> response = members.send(prefix + "/" + job + suffix, body, wait);
        if (response.statusCode() == HttpStatus.NOT_FOUND.getCode()) {
            requireNotLost(job, response);
            throw UnknownJobException.asTold(masked(job), masked(Replies.Problem.in(response)), Duration.ZERO);
        }
        return body(response);
    }

    /** No clock of the cluster can expire a job early, so this machine's alone shows whether one may have expired. */
    private void requireNotLost(String job, HttpResponse<byte[]> unknown) {
        Duration retention = unknown.headers()
                .firstValue(ApiErrors.RETENTION_HEADER)
                .map(Longs::tryParse)
                .map(Duration::ofSeconds)
                .orElse(Duration.ZERO);
        acknowledgedJobs
                .of(job)
                .filter(acknowledged ->
                        Duration.between(acknowledged, Instant.now()).abs().compareTo(retention) < 0)
                .ifPresent(acknowledged -> {
                    throw UnknownJobException.lostSince(job, acknowledged);
                });
    }

    static <T> T readBulk(HttpResponse<byte[]> response, Class<T> type) {
        return Cbor.read(bulkBody(response), type);
    }

    static byte[] bulkBody(HttpResponse<byte[]> response) {
        if (response.statusCode() == HttpStatus.NOT_FOUND.getCode()) {
            throw new RefusedException(
                    "the cluster runs an earlier release: upgrade it, or use that release's command");
        }
        return body(response);
    }

    private static <T> T read(HttpResponse<byte[]> response, Class<T> type) {
        return Json.readReply(body(response), type);
    }

    private static byte[] body(HttpResponse<byte[]> response) {
        if (!HttpStatus.forStatus(response.statusCode()).isSuccess()) {
            String cause = Replies.Problem.in(response);
            throw response.statusCode() == HttpStatus.FORBIDDEN.getCode()
                    ? new ForbiddenException(cause)
                    : new RefusedException(cause);
        }
        return response.body();
    }
}
