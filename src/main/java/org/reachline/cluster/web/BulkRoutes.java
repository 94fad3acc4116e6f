package org.reachline.cluster.web;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Maps;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.reachline.cluster.MissingPartsException;
import org.reachline.cluster.RefusedException;
import org.reachline.cluster.protocol.JobSpec;
import org.reachline.cluster.protocol.JobUpdates;
import org.reachline.platform.concurrent.Completions;
import org.reachline.platform.store.Cbor;

/** Serves the {@link BulkMessages}. It passes files and results on without unpacking them. Thread-safe. */
final class BulkRoutes {
    private final CredentialFilter filter;
    private final Uploads uploads;
    private final ReplyRooms rooms;

    BulkRoutes(CredentialFilter filter, Uploads uploads, ReplyRooms rooms) {
        this.filter = filter;
        this.uploads = uploads;
        this.rooms = rooms;
    }

    void addTo(RoutesConfig routes) {
        routes.post(
                BulkMessages.JOBS,
                ApiErrors.guarded(context ->
                        reply(context, Cbor.write(uploads.receive(context, body -> submit(body, context))))));
        routes.post(BulkMessages.UPDATES, ApiErrors.guarded(this::updates));
        routes.get(BulkMessages.SOURCES + "/{job}", ApiErrors.guarded(this::sources));
    }

    private void updates(Context context) throws IOException {
        JobUpdates updates = uploads.receive(context, request -> watch(request, context));
        byte[] body = Cbor.write(new JobUpdates(
                Maps.transformValues(updates.ended(), filter::masked), updates.unknown(), updates.progress()));
        try (TransferRoom.Share _ = rooms.results().take(context, body.length)) {
            reply(context, body);
        }
    }

    private void sources(Context context) throws IOException {
        try (TransferRoom.Share share = rooms.files().reserve(context, ReplyRooms.PACKED_FILES_BYTES)) {
            byte[] body = Cbor.write(filter.withheldFrom(Caller.of(context)
                    .jobs()
                    .spec(context.pathParam("job"))
                    .join()
                    .sources()));
            share.keepOnly(body.length);
            reply(context, body);
        }
    }

    /** If the cluster is unavailable for one job, the whole request fails. All of it is safe to repeat. */
    private BulkMessages.Receipt[] submit(byte[] body, Context context) {
        Caller caller = Caller.of(context);
        BulkMessages.Job[] upload = read(body, BulkMessages.Job[].class);
        checkArgument(
                upload.length <= BulkMessages.MAX_JOBS && Stream.of(upload).allMatch(Objects::nonNull),
                "an upload holds at most %s jobs",
                BulkMessages.MAX_JOBS);
        List<CompletableFuture<BulkMessages.Receipt>> receipts = Stream.of(upload)
                .map(job -> CompletableFuture.completedFuture(job)
                        .thenCompose(_ -> submit(job.resolve(caller), caller, ClientLink.of(context)))
                        .<BulkMessages.Receipt>thenApply(BulkMessages.Receipt.Accepted::new)
                        .exceptionally(BulkRoutes::receiptOf))
                .toList();
        return receipts.stream().map(CompletableFuture::join).toArray(BulkMessages.Receipt[]::new);
    }

    private CompletableFuture<String> submit(JobSpec job, Caller caller, ClientLink link) {
        filter.requireNoneIn(job);
        // While this member stood still, another may have told the command that the model is refused.
        if (link.hasClosed()) {
            throw new RefusedException("the command has given up this request");
        }
        return caller.jobs().submit(job);
    }

    private static JobUpdates watch(byte[] body, Context context) {
        BulkMessages.Watch watch = read(body, BulkMessages.Watch.class);
        return ClientLink.of(context)
                .awaitWhileOpen(Caller.of(context)
                        .jobs()
                        .updates(watch.jobs(), Duration.ofMillis(watch.waitMillis()), watch.withProgress()))
                .orElseGet(() -> new JobUpdates(Map.of(), List.of(), Map.of()));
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

    static <T> T read(byte[] body, Class<T> type) {
        try {
            return Cbor.readMessage(body, type);
        } catch (UncheckedIOException e) {
            throw new IllegalArgumentException(
                    "the request is malformed, or from a later release than this cluster's", e);
        }
    }

    /** Returns only when the body is sent, so that its room is held as long as it is. */
    static void reply(Context context, byte[] body) throws IOException {
        context.contentType(BulkMessages.TYPE).res().setContentLength(body.length);
        context.res().getOutputStream().write(body);
    }
}
