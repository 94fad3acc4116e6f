package org.reachline.web;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Uninterruptibles;
import io.javalin.config.RoutesConfig;
import io.javalin.http.ContentTooLargeResponse;
import io.javalin.http.Context;
import io.javalin.http.HttpResponseException;
import io.javalin.http.HttpStatus;
import io.javalin.http.NotFoundResponse;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.reachline.check.Counterexample;
import org.reachline.cluster.JobService;
import org.reachline.cluster.RefusedException;
import org.reachline.cluster.Submission;
import org.reachline.cluster.TooLargeException;
import org.reachline.cluster.UnavailableException;
import org.reachline.cluster.UnknownJobException;
import org.reachline.concurrent.Completions;
import org.reachline.language.ModelReader;
import org.reachline.language.Sources;
import org.reachline.report.Json;
import org.reachline.report.Timeline;
import org.reachline.report.VerdictText;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Maps each request of the API to the job service, and each failure to a status. Thread-safe. */
final class ApiRoutes {
    static final String ROOT = "/api/v1";

    private static final Logger LOG = LoggerFactory.getLogger(ApiRoutes.class);
    private static final int LONGEST_WAIT_SECONDS = 60;
    private static final int DEFAULT_JOBS = 500;
    private static final int MOST_JOBS = 5_000;

    private final JobService jobs;
    private final Semaphore uploadBytes = new Semaphore(2 * JobRequest.LIMIT_BYTES);
    private final Semaphore timelines = new Semaphore(2);

    ApiRoutes(JobService jobs) {
        this.jobs = jobs;
    }

    void addTo(RoutesConfig routes) {
        routes.post(ROOT + "/jobs", context -> reply(context.status(HttpStatus.CREATED), submit(context)));
        routes.get(
                ROOT + "/jobs",
                context -> reply(
                        context,
                        new Replies.Jobs(jobs.jobs(number(context, "limit", DEFAULT_JOBS, MOST_JOBS))
                                .join())));
        routes.get(ROOT + "/jobs/{job}", context -> {
            Duration wait = Duration.ofSeconds(number(context, "wait", 0, LONGEST_WAIT_SECONDS));
            reply(context, jobs.result(job(context), wait).join());
        });
        routes.post(
                ROOT + "/jobs/{job}/cancel",
                context -> reply(context, jobs.cancel(job(context)).join()));
        routes.get(ROOT + "/jobs/{job}/sources", context -> reply(context, sources(context)));
        routes.get(ROOT + "/jobs/{job}/timeline", context -> reply(context, timeline(context)));
        routes.get(ROOT + "/status", context -> reply(context, jobs.status().join()));
        routes.get(
                "/metrics",
                context -> context.contentType("text/plain; version=0.0.4; charset=utf-8")
                        .result(jobs.metrics().join()));
        routes.exception(HttpResponseException.class, ApiRoutes::fail);
        routes.exception(Exception.class, ApiRoutes::fail);
    }

    private Replies.Accepted submit(Context context) throws IOException {
        long declaredBytes = context.req().getContentLengthLong();
        if (declaredBytes > JobRequest.LIMIT_BYTES) {
            throw new ContentTooLargeResponse(JobRequest.TOO_LARGE);
        }
        int bytes = declaredBytes < 0 ? JobRequest.LIMIT_BYTES : (int) declaredBytes;
        admit(uploadBytes, bytes);
        try {
            byte[] body = context.bodyInputStream().readNBytes(bytes + 1);
            if (body.length > bytes) {
                throw new ContentTooLargeResponse(JobRequest.TOO_LARGE);
            }
            Submission submission = Json.read(body, JobRequest.class).resolve();
            return new Replies.Accepted(jobs.submit(submission).join());
        } finally {
            uploadBytes.release(bytes);
        }
    }

    private Timeline timeline(Context context) {
        List<Counterexample> found = VerdictText.counterexamples(
                jobs.result(job(context), Duration.ZERO).join());
        int index = number(context, "counterexample", 0, Integer.MAX_VALUE);
        if (index >= found.size()) {
            throw new NotFoundResponse("the job has no such counterexample");
        }
        admit(timelines, 1);
        try {
            return Timeline.of(ModelReader.read(sources(context)), found.get(index));
        } finally {
            timelines.release();
        }
    }

    private Sources sources(Context context) {
        return jobs.submission(job(context)).join().sources();
    }

    private static void admit(Semaphore room, int permits) {
        if (!Uninterruptibles.tryAcquireUninterruptibly(room, permits, Duration.ofSeconds(1))) {
            throw new UnavailableException("this node is busy with other requests");
        }
    }

    private static String job(Context context) {
        return context.pathParam("job");
    }

    private static int number(Context context, String name, int absent, int most) {
        String text = context.queryParam(name);
        Integer value = text == null ? Integer.valueOf(absent) : Ints.tryParse(text);
        if (value == null || value < 0) {
            throw new IllegalArgumentException(name + " must be a whole number, 0 or more");
        }
        return Math.min(value, most);
    }

    private static void reply(Context context, Object value) {
        context.contentType("application/json").result((Json.write(value) + "\n").getBytes(UTF_8));
    }

    private static void fail(Exception failure, Context context) {
        Throwable cause = Completions.unwrap(failure);
        int status = switch (cause) {
            case HttpResponseException response -> response.getStatus();
            case IllegalArgumentException _ -> HttpStatus.BAD_REQUEST.getCode();
            case UnknownJobException _ -> HttpStatus.NOT_FOUND.getCode();
            case TooLargeException _ -> HttpStatus.CONTENT_TOO_LARGE.getCode();
            case RefusedException _ -> HttpStatus.TOO_MANY_REQUESTS.getCode();
            case UnavailableException _, IOException _ -> HttpStatus.SERVICE_UNAVAILABLE.getCode();
            default -> {
                LOG.error("A request failed", cause);
                yield HttpStatus.INTERNAL_SERVER_ERROR.getCode();
            }
        };
        reply(context.status(status), new Replies.Problem(String.valueOf(cause.getMessage())));
    }
}
