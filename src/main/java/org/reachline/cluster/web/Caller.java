package org.reachline.cluster.web;

import static java.util.Objects.requireNonNull;

import io.javalin.http.Context;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.reachline.cluster.ForbiddenException;

/**
 * Whom the {@link Gate} has admitted.
 *
 * @param holder the name in the request's token, or null for the operator, who has the cluster's secret
 */
record Caller(@Nullable String holder) {
    static final Caller OPERATOR = new Caller(null);

    static Caller of(Context context) {
        return requireNonNull(context.attribute(Caller.class.getName()));
    }

    void noteIn(Context context) {
        context.attribute(Caller.class.getName(), this);
    }

    /** Returns the owner of a submission that names one, or none. */
    String owner(@Nullable String named) {
        if (holder == null) {
            return Objects.requireNonNullElse(named, "anonymous");
        }
        if (named != null && !named.equals(holder)) {
            throw new ForbiddenException(
                    "a token of %s cannot submit as %s; leave the owner out".formatted(holder, named));
        }
        return holder;
    }

    void requireOperator() {
        if (holder != null) {
            throw new ForbiddenException("a token cannot make or revoke tokens; this needs the cluster's secret");
        }
    }
}
