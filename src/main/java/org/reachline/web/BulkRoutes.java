package org.reachline.web;

import static com.google.common.base.Preconditions.checkArgument;

import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.reachline.cluster.MissingPartsException;
import org.reachline.cluster.RefusedException;
import org.reachline.cluster.protocol.JobService;
import org.reachline.cluster.protocol.JobUpdates;
import org.reachline.concurrent.Completions;
import org.reachline.store.Cbor;

/** Serves the {@link BulkMessages}. It passes files and results on without unpacking them. Thread-safe. */
final class BulkRoutes {
    private final JobService jobs;
    private final Uploads uploads;

    BulkRoutes(JobService jobs, Uploads uploads) {
        this.jobs = jobs;
        this.uploads = uploads;
    }

    void addTo(RoutesConfig routes) {
        routes.post(BulkMessages.JOBS, context -> reply(context, uploads.receive(context, this::submit)));
        routes.post(BulkMessages.UPDATES, context -> {
            JobUpdates updates = uploads.receive(context, this::watch);
            reply(context, EarlierCommands.mayHaveSent(context) ? EarlierCommands.understood(updates) : updates);
        });
        routes.get(
                BulkMessages.SOURCES + "/{job}",
                context -> reply(
                        context, jobs.spec(context.pathParam("job")).join().sources()));
    }

    /** If the cluster is unavailable for one job, the whole request fails. All of it is safe to repeat. */
    private BulkMessages.Receipt[] submit(byte[] body) {
        BulkMessages.Job[] upload = read(body, BulkMessages.Job[].class);
        checkArgument(
                upload.length <= BulkMessages.MAX_JOBS && Stream.of(upload).allMatch(Objects::nonNull),
                "an upload holds at most %s jobs",
                BulkMessages.MAX_JOBS);
        List<CompletableFuture<BulkMessages.Receipt>> receipts = Stream.of(upload)
                .map(job -> CompletableFuture.completedFuture(job)
                        .thenCompose(_ -> jobs.submit(job.resolve()))
                        .<BulkMessages.Receipt>thenApply(BulkMessages.Receipt.Accepted::new)
                        .exceptionally(BulkRoutes::receiptOf))
                .toList();
        return receipts.stream().map(CompletableFuture::join).toArray(BulkMessages.Receipt[]::new);
    }

    private JobUpdates watch(byte[] body) {
        BulkMessages.Watch watch = read(body, BulkMessages.Watch.class);
        return jobs.updates(watch.jobs(), Duration.ofMillis(watch.waitMillis()), watch.withProgress())
                .join();
    }

    private static BulkMessages.Receipt receiptOf(Throwable failure) {
        Throwable cause = Completions.unwrap(failure);
        return switch (cause) {
            case MissingPartsException missing -> new BulkMessages.Receipt.Incomplete(missing.digests());
            case RefusedException _, IllegalArgumentException _ ->
                new BulkMessages.Receipt.Refused(String.valueOf(cause.getMessage()));
            default -> throw new CompletionException(cause);
        };
    }

    private static <T> T read(byte[] body, Class<T> type) {
        try {
            T value = Cbor.read(body, type);
            checkArgument(value != null, "the request is empty");
            return value;
        } catch (UncheckedIOException e) {
            throw new IllegalArgumentException(
                    "the request is malformed, or from a later release than this cluster's", e);
        }
    }

    private static void reply(Context context, Object value) {
        context.contentType(BulkMessages.TYPE).result(Cbor.write(value));
    }
}
