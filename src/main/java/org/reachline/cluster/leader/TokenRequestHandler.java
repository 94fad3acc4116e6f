package org.reachline.cluster.leader;

import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.reachline.catalog.Catalog;
import org.reachline.cluster.EndedTokenException;
import org.reachline.cluster.jobs.TokenLedger;
import org.reachline.cluster.protocol.TokenService;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the calls about tokens for the leader, on its thread. */
public final class TokenRequestHandler implements TokenService {
    private static final Logger LOG = LoggerFactory.getLogger(TokenRequestHandler.class);

    private final TokenLedger tokens;
    private final Catalog.Lead catalog;
    private final Executor thread;

    public TokenRequestHandler(TokenLedger tokens, Catalog.Lead catalog, Executor thread) {
        this.tokens = tokens;
        this.catalog = catalog;
        this.thread = thread;
    }

    @Override
    public CompletableFuture<Void> addToken(String owner, String digest, Instant expiry) {
        LOG.info("Making a token for {}, which expires at {}", owner, expiry);
        return tokens.add(owner, digest, expiry);
    }

    @Override
    public CompletableFuture<Boolean> revokeTokens(String owner, String request) {
        return tokens.revoke(owner, request).thenApply(known -> {
            // Any other text may be a part of a token that was pasted in place of a name.
            LOG.info("Revoked the tokens of {}", known ? owner : "an unknown name");
            return known;
        });
    }

    /** A deposed leader may know neither a new token nor a revocation, so a majority confirms the answer. */
    @Override
    public CompletableFuture<Boolean> admitsToken(String digest) {
        return catalog.confirm().thenApplyAsync(_ -> tokens.admits(digest), thread);
    }

    /** Begins a call only while a token counts. So what it writes comes before the token's revocation. */
    public <T> CompletableFuture<T> ifAdmitted(String digest, Supplier<CompletableFuture<T>> call) {
        if (tokens.admits(digest)) {
            return call.get();
        }
        return catalog.confirm()
                .thenComposeAsync(
                        _ -> tokens.admits(digest)
                                ? call.get()
                                : CompletableFuture.failedFuture(new EndedTokenException()),
                        thread);
    }
}
