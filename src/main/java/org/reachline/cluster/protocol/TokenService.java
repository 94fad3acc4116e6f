package org.reachline.cluster.protocol;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import org.reachline.cluster.Token;
import org.reachline.cluster.UnavailableException;

/**
 * The tokens that a cluster admits, known by their {@link Token#digestUnder digests}. Thread-safe. Any future may fail with
 * {@link UnavailableException}, and every call is then safe to repeat.
 */
public interface TokenService {
    /** Completes once the token is durable, with its expiry by the members' clocks. An owner may have several. */
    CompletableFuture<Instant> addToken(String owner, String digest, Duration lifetime);

    /**
     * Ends all tokens of an owner. Completes once that is durable, with whether the owner ever had one.
     *
     * @param request is the same in each repetition of a call, which then ends no token that was made since the first
     */
    CompletableFuture<Boolean> revokeTokens(String owner, String request);

    /** Its answer holds at some moment between the call and its completion. */
    CompletableFuture<Boolean> admitsToken(String digest);
}
