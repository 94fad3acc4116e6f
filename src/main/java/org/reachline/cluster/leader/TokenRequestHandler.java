package org.reachline.cluster.leader;

import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.reachline.catalog.Catalog;
import org.reachline.cluster.EndedTokenException;
import org.reachline.cluster.UnavailableException;
import org.reachline.cluster.jobs.TokenLedger;
import org.reachline.cluster.protocol.TokenService;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the calls about tokens for the leader, on its thread. */
public final class TokenRequestHandler implements TokenService {
    private static final Logger LOG = LoggerFactory.getLogger(TokenRequestHandler.class);

    private final TokenLedger tokens;
    private final Catalog.Lead catalog;
    private final MemberClocks clocks;
    private final Executor thread;

    public TokenRequestHandler(TokenLedger tokens, Catalog.Lead catalog, MemberClocks clocks, Executor thread) {
        this.tokens = tokens;
        this.catalog = catalog;
        this.clocks = clocks;
        this.thread = thread;
    }

    @Override
    public CompletableFuture<Instant> addToken(String owner, String digest, Duration lifetime) {
        Supplier<CompletableFuture<Instant>> add = () -> {
            Instant expiry =
                    clocks.now().orElseThrow(TokenRequestHandler::dateIsUnknown).plus(lifetime);
            LOG.info("Making a token for {}, which expires at {}", owner, expiry);
            return tokens.add(owner, digest, expiry);
        };
        return clocks.now().isPresent() ? add.get() : clocks.heard().thenComposeAsync(_ -> add.get(), thread);
    }

    @Override
    public CompletableFuture<Boolean> revokeTokens(String owner, String request) {
        return tokens.revoke(owner, request).thenApply(known -> {
            // Any other text may be a part of a token that was pasted in place of a name.
            LOG.info("Revoked the tokens of {}", known ? owner : "an unknown name");
            return known;
        });
    }

    @Override
    public CompletableFuture<Boolean> admitsToken(String digest) {
        return confirmed().thenApplyAsync(_ -> admits(digest).orElseThrow(TokenRequestHandler::dateIsUnknown), thread);
    }

    /** Begins a call only while a token counts. So what it writes comes before the token's revocation. */
    public <T> CompletableFuture<T> ifAdmitted(String digest, Supplier<CompletableFuture<T>> call) {
        if (admits(digest).orElse(false)) {
            return call.get();
        }
        return confirmed()
                .thenComposeAsync(
                        _ -> admits(digest).orElseThrow(TokenRequestHandler::dateIsUnknown)
                                ? call.get()
                                : CompletableFuture.failedFuture(new EndedTokenException()),
                        thread);
    }

    /** A deposed leader may know neither a new token nor a revocation, so a majority confirms an answer. */
    private CompletableFuture<Void> confirmed() {
        return CompletableFuture.allOf(catalog.confirm(), clocks.heard());
    }

    /** Returns nothing if the members' clocks cannot tell. */
    private Optional<Boolean> admits(String digest) {
        return tokens.expiryOf(digest).map(clocks::isBefore).orElse(Optional.of(false));
    }

    private static UnavailableException dateIsUnknown() {
        return new UnavailableException(
                "no majority of the catalog's members agrees on the date, by which tokens expire. If this lasts, set their clocks right");
    }
}
