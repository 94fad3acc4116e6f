package org.reachline.cluster.web;

import static com.google.common.base.Preconditions.checkArgument;

import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import io.javalin.http.HttpResponseException;
import io.javalin.http.HttpStatus;
import io.javalin.http.NotFoundResponse;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.reachline.check.Counterexample;
import org.reachline.check.Finding;
import org.reachline.check.Findings;
import org.reachline.check.PropertyResult;
import org.reachline.check.Result;
import org.reachline.check.report.Json;
import org.reachline.check.report.Timeline;
import org.reachline.check.report.UntoldStepsException;
import org.reachline.cluster.EncodedResult;
import org.reachline.cluster.JobQuery;
import org.reachline.cluster.protocol.JobService;
import org.reachline.cluster.protocol.JobSpec;
import org.reachline.cluster.protocol.Packed;
import org.reachline.cluster.protocol.PackedResult;
import org.reachline.model.Model;
import org.reachline.model.language.Edits;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.OldModel;
import org.reachline.model.language.Sources;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.platform.memory.JobBudget;
import org.reachline.platform.transport.Credentials;

/** Maps each request of the API to the job service. Thread-safe. */
final class ApiRoutes {
    static final String ROOT = "/api/v1";
    static final String ALIVE = ROOT + "/alive";

    private static final String JOB = ROOT + "/jobs/{job}";
    private static final int LONGEST_WAIT_SECONDS = 60;

    private interface Route {
        void serve(Context context, QueryParameters parameters) throws IOException;
    }

    private final CredentialFilter filter;
    private final Uploads uploads = new Uploads();
    private final TokenRoutes tokens;
    private final ReplyRooms rooms = new ReplyRooms();

    ApiRoutes(Credentials credentials) {
        filter = new CredentialFilter(credentials);
        tokens = new TokenRoutes(credentials, uploads);
    }

    void addTo(RoutesConfig routes) {
        routes.post(ROOT + "/jobs", taking(List.of(), this::submit));
        get(routes, ROOT + "/jobs", JobQueries.PARAMETERS, this::list);
        get(routes, JOB, List.of("wait"), this::result);
        get(routes, JOB + "/other-ending", List.of("number"), this::otherEnding);
        routes.post(JOB + "/cancel", taking(List.of(), this::cancel));
        get(routes, JOB + "/sources", List.of(), this::sources);
        get(routes, JOB + "/edits", List.of(), this::edits);
        get(routes, JOB + "/timeline", List.of("counterexample", "finding"), this::timeline);
        get(
                routes,
                ROOT + "/status",
                List.of(),
                (context, _) -> Replies.send(context, jobs(context).status().join()));
        routes.post(TokenRoutes.CREATE, taking(List.of(), tokens::create));
        routes.post(TokenRoutes.REVOKE, taking(List.of(), tokens::revoke));
        routes.post(DrainRoute.PATH, taking(List.of(), new DrainRoute(uploads)::drain));
        get(routes, ALIVE, List.of(), (context, _) -> context.status(HttpStatus.NO_CONTENT));
        get(routes, "/metrics", List.of(), this::metrics);
        new BulkRoutes(filter, uploads, rooms).addTo(routes);
        routes.exception(HttpResponseException.class, (failure, context) -> ApiErrors.reply(failure, context, filter));
        routes.exception(Exception.class, (failure, context) -> ApiErrors.reply(failure, context, filter));
    }

    /** Without a route of its own, Javalin answers every HEAD with 200. */
    private static void get(RoutesConfig routes, String path, List<String> parameters, Route route) {
        routes.get(path, taking(parameters, route));
        routes.head(path, taking(parameters, route));
    }

    private static Handler taking(List<String> parameters, Route route) {
        return ApiErrors.guarded(
                context -> route.serve(context, new QueryParameters(context.queryString(), parameters)));
    }

    private void submit(Context context, QueryParameters none) throws IOException {
        String job = uploads.receive(context, body -> {
            JobSpec spec = JobSpec.of(Json.readStrictly(body, JobRequest.class).resolve(Caller.of(context)));
            filter.requireNoneIn(spec);
            return jobs(context).submit(spec).join();
        });
        Replies.send(context.status(HttpStatus.CREATED), new Replies.Accepted(job));
    }

    private void list(Context context, QueryParameters parameters) throws IOException {
        JobQuery query = JobQueries.read(parameters);
        try (TransferRoom.Share _ = rooms.lists().reserve(context, ReplyRooms.PAGE_BYTES)) {
            Replies.sendJobs(context, query, filter);
        }
    }

    private void result(Context context, QueryParameters parameters) throws IOException {
        Duration wait = Duration.ofSeconds(parameters.number("wait", 0, LONGEST_WAIT_SECONDS));
        // A client that has closed only its sending side still gets an answer.
        send(
                context,
                ClientLink.of(context)
                        .awaitWhileOpen(jobs(context).encodedResult(job(context), wait))
                        .orElseGet(() -> resultNow(context)));
    }

    private static EncodedResult resultNow(Context context) {
        return jobs(context).encodedResult(job(context), Duration.ZERO).join();
    }

    private void otherEnding(Context context, QueryParameters parameters) throws IOException {
        int number = parameters.number("number", 1, Integer.MAX_VALUE);
        checkArgument(number > 0, "number must be 1 or more");
        send(context, jobs(context).otherResult(job(context), number).join());
    }

    private void cancel(Context context, QueryParameters none) throws IOException {
        send(
                context,
                jobs(context).cancel(job(context), Caller.of(context).holder()).join());
    }

    private void send(Context context, EncodedResult result) throws IOException {
        try (TransferRoom.Share _ = rooms.results().take(context, result.size())) {
            Replies.sendResult(
                    context,
                    result instanceof PackedResult(Packed packed) ? new PackedResult(filter.masked(packed)) : result);
        }
    }

    private void metrics(Context context, QueryParameters none) {
        context.contentType("text/plain; version=0.0.4; charset=utf-8")
                .result(jobs(context).metrics().join());
    }

    private void timeline(Context context, QueryParameters parameters) throws IOException {
        Optional<String> finding = parameters.text("finding");
        int index = parameters.number("counterexample", 0, Integer.MAX_VALUE);
        try (TransferRoom.Share share = rooms.timelines().reserve(context, ReplyRooms.TIMELINE_BYTES)) {
            Counterexample found = tracesOf(resultNow(context).decode())
                    .filter(one -> finding.map(Finding.of(one)::isCalled).orElse(true))
                    .skip(index)
                    .findFirst()
                    .orElseThrow(() -> new NotFoundResponse("the job has no such counterexample"));
            Model model;
            try {
                model = new JobBudget().call(() -> ModelReader.read(sourcesOf(context)));
            } catch (ModelException refused) {
                // An earlier release checked it.
                UntoldStepsException untold = new UntoldStepsException(String.valueOf(refused.getMessage()));
                share.keepOnly(ReplyRooms.bytesOfTimeline(found));
                Replies.sendLarge(context, json -> Timeline.writeStored(found, untold, json));
                return;
            }
            share.keepOnly(ReplyRooms.bytesOfTimeline(model, found));
            Replies.sendLarge(context, json -> Timeline.write(model, found, json));
        }
    }

    /** Returns the counterexamples, and then the path to a state that satisfies a query. */
    private static Stream<Counterexample> tracesOf(Result result) {
        List<PropertyResult> properties = result instanceof Result.Judged judged ? judged.properties() : List.of();
        return Stream.concat(
                Findings.counterexamples(result).stream(),
                properties.stream()
                        .filter(PropertyResult::holds)
                        .flatMap(answer -> Stream.ofNullable(answer.counterexample())));
    }

    /** It reads two models, and so takes its turn with the timelines. */
    private void edits(Context context, QueryParameters none) throws IOException {
        try (TransferRoom.Share share = rooms.timelines().reserve(context, ReplyRooms.TIMELINE_BYTES)) {
            Sources sources = sourcesOf(context);
            if (sources.against() == null) {
                throw new NotFoundResponse("the job has no old model");
            }
            Edits edits;
            try {
                edits = new JobBudget()
                        .call(() -> Edits.allBetween(
                                ModelReader.definitions(OldModel.of(sources)), ModelReader.definitions(sources)));
            } catch (ModelException invalid) {
                throw new NotFoundResponse("the models cannot be compared: " + invalid.getMessage());
            }
            share.keepOnly(ReplyRooms.PAGE_BYTES
                    + edits.descriptions().stream()
                            .mapToLong(line -> (long) Character.BYTES * line.length())
                            .sum());
            Replies.sendLarge(context, json -> json.writeObject(Map.of("edits", edits.descriptions())));
        }
    }

    private void sources(Context context, QueryParameters none) throws IOException {
        try (TransferRoom.Share share = rooms.files().reserve(context, ReplyRooms.FILES_BYTES)) {
            Sources sources = sourcesOf(context);
            share.keepOnly(Stream.of(sources, sources.against())
                    .filter(Objects::nonNull)
                    .flatMap(model -> model.files().values().stream())
                    .mapToLong(file -> file.length)
                    .sum());
            Replies.sendLarge(context, json -> json.writeObject(sources));
        }
    }

    private Sources sourcesOf(Context context) {
        return filter.withheldFrom(
                jobs(context).spec(job(context)).join().sources().unpack());
    }

    private static JobService jobs(Context context) {
        return Caller.of(context).jobs();
    }

    private static String job(Context context) {
        return context.pathParam("job");
    }
}
