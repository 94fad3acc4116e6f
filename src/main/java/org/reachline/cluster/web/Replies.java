package org.reachline.cluster.web;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import io.javalin.http.Header;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.http.HttpResponse;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import org.reachline.check.report.Json;
import org.reachline.cluster.EncodedResult;
import org.reachline.cluster.JobPage;
import org.reachline.cluster.JobQuery;
import org.reachline.cluster.JobSummary;

/** The JSON that the API answers with. What may be large is written as it is sent. */
final class Replies {
    static final String JSON = "application/json";

    private static final int BYTES_PER_TURN = 64 << 10;

    /** They stand for the processors, so all servers of a process share them. */
    private static final Semaphore TURNS =
            new Semaphore(Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2), true);

    private Replies() {}

    record Accepted(String job) {}

    static void send(Context context, Object value) {
        context.contentType(JSON).result(line(value));
    }

    static byte[] line(Object value) {
        return (Json.write(value) + "\n").getBytes(UTF_8);
    }

    /** Writes a reply of any size. */
    interface Writer<T> {
        void writeTo(T target) throws IOException;
    }

    static void sendResult(Context context, EncodedResult result) throws IOException {
        stream(context, body -> {
            try (InputStream encoded = result.open()) {
                Json.transcode(encoded, body);
            }
        });
    }

    static void sendLarge(Context context, Writer<JsonGenerator> writer) throws IOException {
        stream(context, body -> {
            try (JsonGenerator json = Json.generator(body)) {
                writer.writeTo(json);
            }
        });
    }

    private static void stream(Context context, Writer<OutputStream> writer) throws IOException {
        OutputStream body = open(context);
        TurnTakingStream inTurns = new TurnTakingStream(body, TURNS);
        try {
            OutputStream buffered = new BufferedOutputStream(inTurns, BYTES_PER_TURN);
            writer.writeTo(buffered);
            buffered.flush();
        } finally {
            inTurns.finish();
        }
        body.write('\n');
    }

    /** Asks for chunks, without which a reply on a connection that is to close looks whole wherever it is cut. */
    private static OutputStream open(Context context) throws IOException {
        if (context.protocol().equals("HTTP/1.1") && context.method().equals(HandlerType.GET)) {
            context.header(Header.TRANSFER_ENCODING, "chunked");
        }
        return ClientLink.of(context.contentType(JSON)).reply();
    }

    /** Sends one {@link JobPage} that is joined from as many of the service's as the query's limit takes. */
    static void sendJobs(Context context, JobQuery query, CredentialFilter filter) throws IOException {
        OutputStream body = open(context);
        try (JsonGenerator json = Json.generator(body)) {
            json.writeStartObject();
            json.writeArrayFieldStart("jobs");
            Long next = null;
            for (JobQuery rest = query; rest != null; ) {
                JobPage page = Caller.of(context).jobs().jobs(rest).join();
                for (JobSummary job : page.jobs()) {
                    json.writeRawValue(filter.masked(Json.write(job)));
                }
                next = page.next();
                rest = rest.rest(page).orElse(null);
            }
            json.writeEndArray();
            json.writeObjectField("next", next);
            json.writeEndObject();
        }
        body.write('\n');
    }

    record Problem(String error) {
        /** Returns the cause that a failed request was given. A proxy or another server may not have sent one. */
        static String in(HttpResponse<byte[]> response) {
            String status = "HTTP status " + response.statusCode();
            try {
                return Objects.requireNonNullElse(
                        Json.read(response.body(), Problem.class).error(), status);
            } catch (IllegalArgumentException _) {
                return status;
            }
        }
    }
}
