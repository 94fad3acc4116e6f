package org.reachline.cluster.web;

import static java.util.Objects.requireNonNull;

import io.javalin.http.Context;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.reachline.cluster.EndedTokenException;
import org.reachline.cluster.ForbiddenException;
import org.reachline.cluster.OwnerNames;
import org.reachline.cluster.protocol.JobService;

/**
 * Whom the {@link Gate} has admitted.
 *
 * @param holder the name in the request's token, or null for the operator, who has the cluster's secret
 * @param jobs the service, for as long as the token counts
 * @param admission throws {@link EndedTokenException} if it counts no more
 */
record Caller(@Nullable String holder, JobService jobs, Runnable admission) {
    static Caller of(Context context) {
        return requireNonNull(context.attribute(Caller.class.getName()));
    }

    void noteIn(Context context) {
        context.attribute(Caller.class.getName(), this);
    }

    /** Names those who have one share of a member's connections and memory. */
    String party() {
        return holder == null ? "operator" : "holder " + OwnerNames.comparable(holder);
    }

    /** Returns the owner of a submission that names one, or none. */
    String owner(@Nullable String named) {
        if (holder == null) {
            return Objects.requireNonNullElse(named, "anonymous");
        }
        if (named != null && !OwnerNames.areSame(named, holder)) {
            throw new ForbiddenException(
                    "a token of %s cannot submit as %s; leave the owner out".formatted(holder, named));
        }
        return holder;
    }

    void requireOperator(String action) {
        if (holder != null) {
            throw new ForbiddenException("a token cannot " + action + "; this needs the cluster's secret");
        }
    }
}
