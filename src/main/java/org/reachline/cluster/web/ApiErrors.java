package org.reachline.cluster.web;

import static java.util.Objects.requireNonNull;

import io.javalin.http.Context;
import io.javalin.http.Handler;
import io.javalin.http.HttpResponseException;
import io.javalin.http.HttpStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletionException;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.handler.ErrorHandler;
import org.eclipse.jetty.util.Callback;
import org.reachline.cluster.ConflictException;
import org.reachline.cluster.EndedTokenException;
import org.reachline.cluster.ForbiddenException;
import org.reachline.cluster.RefusedException;
import org.reachline.cluster.TooLargeException;
import org.reachline.cluster.UnavailableException;
import org.reachline.cluster.UnknownJobException;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.platform.concurrent.Completions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives each failure of a request its HTTP status and its message. Only 429 and 503 invite another try. */
final class ApiErrors {
    static final String INTERNAL = "internal error; this member's log has the cause";

    /** Comes with an unknown job, and has the seconds for which all jobs have been kept. A client can so tell a lost job from one that has expired. */
    static final String RETENTION_HEADER = "X-Reachline-Retention";

    private static final Logger LOG = LoggerFactory.getLogger(ApiErrors.class);

    private ApiErrors() {}

    /** Javalin would give a request that runs out of memory an empty 500, or end its reply as if that were whole. */
    static Handler guarded(Handler handler) {
        return context -> {
            try {
                handler.handle(context);
            } catch (OutOfMemoryError | StackOverflowError e) {
                throw new CompletionException(e);
            }
        };
    }

    /** Answers the requests that Jetty refuses itself, such as one with a malformed path. */
    static ErrorHandler beforeRoutes(CredentialFilter filter) {
        return new ErrorHandler() {
            @Override
            public boolean errorPageForMethod(String method) {
                return true;
            }

            @Override
            protected void generateResponse(
                    Request request, Response response, int code, String message, Throwable cause, Callback callback) {
                response.getHeaders().put(HttpHeader.CONTENT_TYPE, Replies.JSON);
                response.write(
                        true,
                        ByteBuffer.wrap(
                                Replies.line(new Replies.Problem(filter.hiddenInRefusal(String.valueOf(message))))),
                        callback);
            }
        };
    }

    static void reply(Exception failure, Context context, CredentialFilter filter) {
        Throwable cause = Completions.unwrap(failure);
        if (cause instanceof OutOfMemoryError) {
            LOG.warn("A request found too little heap");
            cause = new UnavailableException("this node has too little memory for the request");
        } else if (cause instanceof UncheckedIOException unsent && context.res().isCommitted()) {
            cause = requireNonNull(unsent.getCause());
        }
        HttpStatus status = status(cause);
        if (status == HttpStatus.INTERNAL_SERVER_ERROR) {
            LOG.error("A request failed", cause);
        }
        if (context.res().isCommitted()) {
            ClientLink.reset(ClientLink.of(context).socket());
            return;
        }
        context.res().resetBuffer();
        context.res().setContentLengthLong(-1);
        if (status == HttpStatus.UNAUTHORIZED) {
            context.header(HttpHeader.WWW_AUTHENTICATE.asString(), Gate.challengeFor(context));
        }
        if (cause instanceof UnknownJobException unknown) {
            context.header(RETENTION_HEADER, String.valueOf(unknown.retention().toSeconds()));
        }
        String message = status == HttpStatus.INTERNAL_SERVER_ERROR
                ? INTERNAL
                : cause instanceof IOException
                        ? "the request did not arrive whole"
                        : filter.hiddenInRefusal(String.valueOf(cause.getMessage()));
        if (context.path().equals("/")
                && String.valueOf(context.header("Accept")).contains("text/html")) {
            String advice = status == HttpStatus.UNAUTHORIZED
                    ? "Reload the page, and give your token as the password. The cluster's operator makes tokens."
                    : "Reload the page in a moment, or open it on another member.";
            context.status(status)
                    .contentType("text/plain; charset=utf-8")
                    .result("Reachline cannot show this page: " + message + ".\n\n" + advice + "\n");
        } else {
            Replies.send(context.status(status), new Replies.Problem(message));
        }
    }

    private static HttpStatus status(Throwable cause) {
        return switch (cause) {
            case HttpResponseException response -> HttpStatus.forStatus(response.getStatus());
            case IllegalArgumentException _ -> HttpStatus.BAD_REQUEST;
            case UnknownJobException _ -> HttpStatus.NOT_FOUND;
            case ConflictException _, ModelException _ -> HttpStatus.CONFLICT;
            case EndedTokenException _ -> HttpStatus.UNAUTHORIZED;
            case ForbiddenException _ -> HttpStatus.FORBIDDEN;
            case TooLargeException _ -> HttpStatus.CONTENT_TOO_LARGE;
            case RefusedException _ -> HttpStatus.TOO_MANY_REQUESTS;
            case UnavailableException _, IOException _ -> HttpStatus.SERVICE_UNAVAILABLE;
            default -> HttpStatus.INTERNAL_SERVER_ERROR;
        };
    }
}
