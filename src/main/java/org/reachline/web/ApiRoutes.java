package org.reachline.web;

import com.google.common.util.concurrent.Uninterruptibles;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import io.javalin.http.HttpResponseException;
import io.javalin.http.HttpStatus;
import io.javalin.http.NotFoundResponse;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import org.reachline.check.Counterexample;
import org.reachline.check.Finding;
import org.reachline.check.Findings;
import org.reachline.cluster.EncodedResult;
import org.reachline.cluster.UnavailableException;
import org.reachline.cluster.protocol.JobService;
import org.reachline.language.ModelReader;
import org.reachline.language.Sources;
import org.reachline.report.Json;
import org.reachline.report.Timeline;

/** Maps each request of the API to the job service. Thread-safe. */
final class ApiRoutes {
    static final String ROOT = "/api/v1";
    static final String ALIVE = ROOT + "/alive";

    private static final String JOB = ROOT + "/jobs/{job}";
    private static final int LONGEST_WAIT_SECONDS = 60;
    private static final Duration LONGEST_WAIT_FOR_TIMELINE = Duration.ofSeconds(10);

    private interface Route {
        void serve(Context context, QueryParameters parameters) throws IOException;
    }

    private final JobService jobs;
    private final Uploads uploads = new Uploads();
    /** A timeline holds a whole result and a model on the heap. */
    private final Semaphore timelines = new Semaphore(1, true);

    ApiRoutes(JobService jobs) {
        this.jobs = jobs;
    }

    void addTo(RoutesConfig routes) {
        routes.post(ROOT + "/jobs", taking(List.of(), this::submit));
        routes.get(ROOT + "/jobs", taking(JobQueries.PARAMETERS, this::list));
        routes.get(JOB, taking(List.of("wait"), this::result));
        routes.post(JOB + "/cancel", taking(List.of(), this::cancel));
        routes.get(JOB + "/sources", taking(List.of(), (context, _) -> Replies.send(context, sources(context))));
        routes.get(JOB + "/timeline", taking(List.of("counterexample", "finding"), this::timeline));
        routes.get(
                ROOT + "/status",
                taking(
                        List.of(),
                        (context, _) -> Replies.send(context, jobs.status().join())));
        routes.get(ALIVE, taking(List.of(), (context, _) -> context.status(HttpStatus.NO_CONTENT)));
        routes.get("/metrics", taking(List.of(), this::metrics));
        new BulkRoutes(jobs, uploads).addTo(routes);
        routes.exception(HttpResponseException.class, ApiErrors::reply);
        routes.exception(Exception.class, ApiErrors::reply);
    }

    private static Handler taking(List<String> parameters, Route route) {
        return context -> route.serve(context, new QueryParameters(context.queryString(), parameters));
    }

    private void submit(Context context, QueryParameters none) throws IOException {
        String job = uploads.receive(
                context,
                body -> jobs.submit(Json.readStrictly(body, JobRequest.class).resolve())
                        .join());
        Replies.send(context.status(HttpStatus.CREATED), new Replies.Accepted(job));
    }

    private void list(Context context, QueryParameters parameters) throws IOException {
        Replies.sendJobs(context, jobs, JobQueries.read(parameters));
    }

    private void result(Context context, QueryParameters parameters) throws IOException {
        Duration wait = Duration.ofSeconds(parameters.number("wait", 0, LONGEST_WAIT_SECONDS));
        EncodedResult result = jobs.encodedResult(job(context), wait).join();
        if (EarlierCommands.mayHaveSent(context) && parameters.text("wait").isPresent()) {
            EarlierCommands.requireUnderstood(result);
        }
        Replies.sendResult(context, result);
    }

    private void cancel(Context context, QueryParameters none) throws IOException {
        Replies.sendResult(context, jobs.cancel(job(context)).join());
    }

    private void metrics(Context context, QueryParameters none) {
        context.contentType("text/plain; version=0.0.4; charset=utf-8")
                .result(jobs.metrics().join());
    }

    private void timeline(Context context, QueryParameters parameters) {
        Optional<String> finding = parameters.text("finding");
        int index = parameters.number("counterexample", 0, Integer.MAX_VALUE);
        if (!Uninterruptibles.tryAcquireUninterruptibly(timelines, LONGEST_WAIT_FOR_TIMELINE)) {
            throw new UnavailableException("this node is busy with other timelines");
        }
        try {
            Counterexample found = Findings.counterexamples(
                            jobs.result(job(context), Duration.ZERO).join())
                    .stream()
                    .filter(one -> finding.map(Finding.of(one)::isCalled).orElse(true))
                    .skip(index)
                    .findFirst()
                    .orElseThrow(() -> new NotFoundResponse("the job has no such counterexample"));
            Replies.send(context, Timeline.of(ModelReader.read(sources(context)), found));
        } finally {
            timelines.release();
        }
    }

    private Sources sources(Context context) {
        return jobs.submission(job(context)).join().sources();
    }

    private static String job(Context context) {
        return context.pathParam("job");
    }
}
