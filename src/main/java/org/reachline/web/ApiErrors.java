package org.reachline.web;

import io.javalin.http.Context;
import io.javalin.http.HttpResponseException;
import io.javalin.http.HttpStatus;
import java.io.IOException;
import org.eclipse.jetty.ee10.servlet.ServletContextRequest;
import org.reachline.cluster.ConflictException;
import org.reachline.cluster.RefusedException;
import org.reachline.cluster.TooLargeException;
import org.reachline.cluster.UnavailableException;
import org.reachline.cluster.UnknownJobException;
import org.reachline.concurrent.Completions;
import org.reachline.language.diagnostic.ModelException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives each failure of a request its HTTP status and its message. Only 429 and 503 invite another try. */
final class ApiErrors {
    private static final Logger LOG = LoggerFactory.getLogger(ApiErrors.class);

    private ApiErrors() {}

    static void reply(Exception failure, Context context) {
        Throwable cause = Completions.unwrap(failure);
        HttpStatus status = status(cause);
        if (status == HttpStatus.INTERNAL_SERVER_ERROR) {
            LOG.error("A request failed", cause);
        }
        if (context.res().isCommitted()) {
            // Only a broken connection can still tell the client that the reply is not whole.
            ServletContextRequest.getServletContextRequest(context.req())
                    .getServletChannel()
                    .getEndPoint()
                    .close();
            return;
        }
        context.res().resetBuffer();
        String message = status == HttpStatus.INTERNAL_SERVER_ERROR
                ? "internal error; this member's log has the cause"
                : cause instanceof IOException
                        ? "the request did not arrive whole"
                        : String.valueOf(cause.getMessage());
        Replies.send(context.status(status), new Replies.Problem(message));
    }

    private static HttpStatus status(Throwable cause) {
        return switch (cause) {
            case HttpResponseException response -> HttpStatus.forStatus(response.getStatus());
            case IllegalArgumentException _ -> HttpStatus.BAD_REQUEST;
            case UnknownJobException _ -> HttpStatus.NOT_FOUND;
            case ConflictException _, ModelException _ -> HttpStatus.CONFLICT;
            case TooLargeException _ -> HttpStatus.CONTENT_TOO_LARGE;
            case RefusedException _ -> HttpStatus.TOO_MANY_REQUESTS;
            case UnavailableException _, IOException _ -> HttpStatus.SERVICE_UNAVAILABLE;
            default -> HttpStatus.INTERNAL_SERVER_ERROR;
        };
    }
}
