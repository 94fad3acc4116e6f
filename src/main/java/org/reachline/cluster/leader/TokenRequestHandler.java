package org.reachline.cluster.leader;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.reachline.catalog.Catalog;
import org.reachline.cluster.jobs.TokenLedger;
import org.reachline.cluster.protocol.TokenService;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the calls about tokens for the leader, on its thread. */
final class TokenRequestHandler implements TokenService {
    private static final Logger LOG = LoggerFactory.getLogger(TokenRequestHandler.class);

    private final TokenLedger tokens;
    private final Catalog.Lead catalog;
    private final Executor thread;

    TokenRequestHandler(TokenLedger tokens, Catalog.Lead catalog, Executor thread) {
        this.tokens = tokens;
        this.catalog = catalog;
        this.thread = thread;
    }

    @Override
    public CompletableFuture<Void> addToken(String owner, String digest) {
        LOG.info("Making a token for {}", owner);
        return tokens.add(owner, digest);
    }

    @Override
    public CompletableFuture<Boolean> revokeTokens(String owner) {
        LOG.info("Revoking the tokens of {}", owner);
        return tokens.revoke(owner);
    }

    /**
     * A refusal is confirmed by a majority, since a deposed leader may not know a new token. An admission is not, as every
     * request needs one; a deposed leader can then still show a stored result, but change nothing.
     */
    @Override
    public CompletableFuture<Boolean> admitsToken(String digest) {
        return tokens.admits(digest)
                ? CompletableFuture.completedFuture(true)
                : catalog.confirm().thenApplyAsync(_ -> tokens.admits(digest), thread);
    }
}
