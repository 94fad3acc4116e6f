package org.reachline.cluster.node;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.reachline.catalog.UnreadableException;
import org.reachline.check.Failures;
import org.reachline.cluster.ConflictException;
import org.reachline.cluster.EndedTokenException;
import org.reachline.cluster.ForbiddenException;
import org.reachline.cluster.MissingPartsException;
import org.reachline.cluster.RefusedException;
import org.reachline.cluster.UnavailableException;
import org.reachline.cluster.UnknownJobException;
import org.reachline.platform.store.Cbor;

/** The answer to a {@link ClientRequest}: a value, or else what the exception that stands for it says. */
record Response(Kind kind, byte[] body) {
    enum Kind {
        VALUE,
        REFUSED,
        CONFLICT,
        FORBIDDEN,
        ENDED_TOKEN,
        HELD_BACK,
        MISSING_PARTS,
        UNKNOWN_JOB,
        UNAVAILABLE,
        NOT_LEADING
    }

    /** Is thrown by a node that does not serve as the leader yet, or no longer. */
    static final class NotLeadingException extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    record UnknownJob(String message, long retentionSeconds) {}

    static Response of(Object value) {
        return new Response(Kind.VALUE, Cbor.write(value));
    }

    static Response ofFailure(Throwable failure) {
        return switch (Failures.cause(failure)) {
            case ConflictException conflict ->
                new Response(Kind.CONFLICT, Cbor.write(String.valueOf(conflict.getMessage())));
            case ForbiddenException forbidden ->
                new Response(Kind.FORBIDDEN, Cbor.write(String.valueOf(forbidden.getMessage())));
            case RefusedException refused ->
                new Response(Kind.REFUSED, Cbor.write(String.valueOf(refused.getMessage())));
            case NotLeadingException _ -> new Response(Kind.NOT_LEADING, new byte[0]);
            case EndedTokenException _ -> new Response(Kind.ENDED_TOKEN, new byte[0]);
            case MissingPartsException missing -> new Response(Kind.MISSING_PARTS, Cbor.write(missing.digests()));
            case UnknownJobException unknown ->
                new Response(
                        Kind.UNKNOWN_JOB,
                        Cbor.write(new UnknownJob(
                                String.valueOf(unknown.getMessage()),
                                unknown.retention().toSeconds())));
            case IOException _, UnreadableException _ ->
                new Response(Kind.UNAVAILABLE, Cbor.write("the leader has just lost its lead"));
            case Throwable other ->
                new Response(
                        Kind.UNAVAILABLE,
                        Cbor.write(
                                Objects.requireNonNullElse(other.getMessage(), "the leader did not answer in time")));
        };
    }

    Response heldBackIfLarge() {
        return body.length > ClientRequest.IfSmall.MOST_BYTES ? new Response(Kind.HELD_BACK, new byte[0]) : this;
    }

    /** Returns the value, or throws the exception. */
    <T> T value(Class<T> type) {
        return switch (kind) {
            case VALUE -> Cbor.read(body, type);
            case REFUSED -> throw new RefusedException(Cbor.read(body, String.class));
            case CONFLICT -> throw new ConflictException(Cbor.read(body, String.class));
            case FORBIDDEN -> throw new ForbiddenException(Cbor.read(body, String.class));
            case ENDED_TOKEN -> throw new EndedTokenException();
            case NOT_LEADING -> throw new UnavailableException("the cluster is choosing a leader");
            case HELD_BACK -> throw new UnavailableException("this node is busy with other results");
            case MISSING_PARTS -> throw new MissingPartsException(List.of(Cbor.read(body, String[].class)));
            case UNKNOWN_JOB -> {
                UnknownJob told = Cbor.read(body, UnknownJob.class);
                throw UnknownJobException.asTold("", told.message(), Duration.ofSeconds(told.retentionSeconds()));
            }
            case UNAVAILABLE -> throw new UnavailableException(Cbor.read(body, String.class));
        };
    }
}
