package org.reachline.audit;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Set;

/**
 * One request and its reply: a line of the record. The times come from one monotonic clock.
 *
 * @param submission null for the job list
 * @param job the id that was asked about, or that a submission was given; else empty
 * @param status the HTTP status, one that stands for a command's ending, or {@link #NO_REPLY}
 */
record Exchange(
        Kind kind,
        AuditedSubmission submission,
        String job,
        String server,
        long sentNanos,
        long repliedNanos,
        int status,
        JsonNode reply) {
    static final int NO_REPLY = 0;

    enum Kind {
        SUBMIT,
        READ,
        CANCEL,
        LIST,
        QUERY,
        EXPORT,
        CREATE_TOKEN,
        REVOKE_TOKENS,
        USE_TOKEN,
        /** A token's holder asks for what only the operator may do. */
        OVERSTEP
    }

    Exchange withReply(int newStatus, JsonNode newReply) {
        return new Exchange(kind, submission, job, server, sentNanos, repliedNanos, newStatus, newReply);
    }

    boolean succeeded() {
        return status / 100 == 2;
    }

    /** Whether the request is worth repeating: it met a fault or an overload. */
    boolean unserved() {
        return status == NO_REPLY || status == 503 || status == 429;
    }

    boolean hasToken() {
        return kind == Kind.USE_TOKEN || kind == Kind.OVERSTEP;
    }

    boolean precedes(Exchange other) {
        return repliedNanos < other.sentNanos;
    }

    boolean showsJob() {
        return succeeded() && (kind == Kind.READ || kind == Kind.CANCEL);
    }

    boolean showsEnd() {
        return showsJob() && !Set.of("queued", "running").contains(jobStatus());
    }

    /** Whether the job has lasted as long as its time limit. A failed one does not say how long it took. */
    boolean mayHaveMetItsLimit() {
        return submission.options().get("time_limit_seconds") instanceof Number limit
                && reply.at("/work/seconds").asDouble(Double.MAX_VALUE) >= limit.doubleValue();
    }

    boolean failedAtTimeLimit() {
        return jobStatus().equals("failed") && reply.path("error").asText().contains("time limit");
    }

    String jobStatus() {
        return reply.path("status").asText();
    }

    String describe() {
        return "%s of job %s %s at %s".formatted(kind, job, submission, server);
    }
}
