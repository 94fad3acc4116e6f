package org.reachline.cluster.web;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.core.JsonParser;
import com.google.common.collect.ImmutableList;
import io.javalin.http.Context;
import io.javalin.http.Header;
import io.javalin.http.NotAcceptableResponse;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.check.PropertyResult;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.check.Undecided;
import org.reachline.cluster.EncodedResult;
import org.reachline.cluster.JobSummary;
import org.reachline.cluster.protocol.JobUpdates;
import org.reachline.cluster.protocol.Packed;
import org.reachline.cluster.protocol.PackedResult;
import org.reachline.platform.store.Cbor;

/**
 * Keeps the commands of earlier releases from printing "ok" for a job whose trouble lies in fields that they pass over.
 * None of them knows {@code undecided}, and the first does not know {@code properties}.
 */
final class EarlierCommands {
    private static final String UPGRADE =
            "this reachline command is too old for the job's result, and would call it ok; upgrade the command";

    private EarlierCommands() {}

    /** The few fields of a result that matter here. All others are skipped without being kept. */
    @JsonIgnoreProperties(ignoreUnknown = true)
    private record Gist(
            String model,
            boolean deadlock,
            List<Row> configurations,
            List<Row> properties,
            List<Row> undecided,
            @Nullable Comparison against) {
        @JsonCreator
        Gist {
            configurations = Objects.requireNonNullElse(configurations, List.of());
            properties = Objects.requireNonNullElse(properties, List.of());
            undecided = Objects.requireNonNullElse(undecided, List.of());
        }

        boolean isQuery() {
            return undecided.stream().map(Row::name).anyMatch(Undecided.OF_QUERY::equals);
        }

        /** Whether every release's command exits 1 for it, also with {@code --new-only}. */
        boolean showsAFinding() {
            return configurations.stream().anyMatch(Row::hasFinding)
                    && (against == null || !against.fresh().isEmpty());
        }

        boolean hidesUndecided() {
            return !undecided.isEmpty() && (isQuery() || !showsAFinding());
        }

        boolean failsOnlyByProperties() {
            return !deadlock
                    && configurations.stream().allMatch(row -> row.violated().isEmpty())
                    && !properties.stream().allMatch(Row::holds);
        }
    }

    @JsonIgnoreProperties(ignoreUnknown = true)
    private record Row(
            @Nullable String name, boolean holds, List<String> violated, boolean deadlock, boolean deadlockAllowed) {
        boolean hasFinding() {
            return (deadlock && !deadlockAllowed) || !violated.isEmpty();
        }
    }

    @JsonIgnoreProperties(ignoreUnknown = true)
    private record Comparison(@JsonProperty("new") List<String> fresh) {}

    /** They name no release. But they are the JDK's client as it comes, which sends no {@code Accept}. */
    static boolean mayHaveSent(Context context) {
        return context.header(Header.ACCEPT) == null
                && Objects.requireNonNullElse(context.userAgent(), "").startsWith("Java-http-client/");
    }

    static void requireUnderstood(EncodedResult result) {
        Gist gist = gist(result);
        if (gist.hidesUndecided() || gist.failsOnlyByProperties()) {
            throw new NotAcceptableResponse(UPGRADE + ". Any other program is served if it sends an Accept header");
        }
    }

    /** Refuses job by job. Those that ask for updates know {@code properties}. */
    static JobUpdates understood(JobUpdates updates, boolean waits, ReplyRooms rooms) {
        Map<String, Packed> ended = new HashMap<>(updates.ended());
        ended.replaceAll((job, result) -> {
            Gist gist = gist(new PackedResult(result));
            if (waits && gist.isQuery()) {
                try (ReplyRoom.Share _ = rooms.timelines().reserve(ReplyRooms.TIMELINE_BYTES)) {
                    return Packed.ofValue(failedAsCheck((Result.Complete) new PackedResult(result).decode()));
                }
            }
            return gist.hidesUndecided()
                    ? Packed.ofValue(new Result.Unanswered(gist.model(), job, Status.REFUSED, UPGRADE))
                    : result;
        });
        return new JobUpdates(ended, updates.unknown(), updates.progress());
    }

    /**
     * Their {@code query} and {@code result --wait} send the same request. The one reads only the last property and
     * the other judges all, so a failed property in front leaves the count and takes away the "ok".
     */
    private static Result failedAsCheck(Result.Complete query) {
        String configuration = query.configurations().getFirst().name();
        Stream<PropertyResult> unjudged = query.undecided().stream()
                .filter(open -> open.name().equals(Undecided.OF_QUERY))
                .map(open -> PropertyResult.failure(open.name(), null, configuration, open.location(), open.message()));
        return new Result.Complete(
                query.model(),
                query.job(),
                query.states(),
                query.edges(),
                query.deadlock(),
                query.configurations(),
                Stream.concat(unjudged, query.properties().stream()).toList(),
                query.warnings(),
                query.work());
    }

    /** One job must not make them lose a whole list, so it gains a verdict that they show as a finding. */
    static JobSummary understood(JobSummary job, Context context) {
        if (!mayHaveSent(context)) {
            return job;
        }
        boolean mayBeFirstRelease = String.valueOf(context.queryString()).matches("limit=\\d+");
        List<String> hidden = ImmutableList.<String>builder()
                .addAll(mayBeFirstRelease ? job.findings() : List.of())
                .addAll(job.undecided())
                .build();
        if (job.status() != Status.COMPLETE || hidden.isEmpty()) {
            return job;
        }
        boolean shown = job.verdicts().stream()
                .anyMatch(verdict -> verdict.deadlock() || !verdict.violated().isEmpty());
        JobSummary.Verdict ofProperties = new JobSummary.Verdict("(properties)", BigInteger.ZERO, false, hidden);
        return new JobSummary(
                job.job(),
                job.model(),
                job.owner(),
                job.status(),
                job.submittedMillis(),
                job.endedMillis(),
                job.progress(),
                shown
                        ? job.verdicts()
                        : ImmutableList.<JobSummary.Verdict>builder()
                                .addAll(job.verdicts())
                                .add(ofProperties)
                                .build(),
                job.findings(),
                job.undecided(),
                job.undecided().isEmpty() ? job.against() : null,
                job.error(),
                job.otherEndings());
    }

    private static Gist gist(EncodedResult result) {
        try (InputStream encoded = result.open();
                JsonParser parser = Cbor.parser(encoded)) {
            return parser.readValueAs(Gist.class);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
