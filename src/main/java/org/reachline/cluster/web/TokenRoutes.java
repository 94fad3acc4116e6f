package org.reachline.cluster.web;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.reachline.check.report.Json;
import org.reachline.cluster.Token;
import org.reachline.platform.transport.Credentials;

/** Lets the operator make and revoke tokens. Thread-safe. */
record TokenRoutes(Credentials credentials, Uploads uploads) {
    static final String CREATE = ApiRoutes.ROOT + "/tokens";
    static final String REVOKE = CREATE + "/revoke";

    /** A client gives all tries of one request the same value of this header. */
    static final String REQUEST_KEY = "Idempotency-Key";

    record Named(String name) {
        Named {
            checkArgument(name != null, "the name is missing");
            Token.requireName(name);
        }
    }

    /** Asks for a token. Without a lifetime, it gets the default. */
    record Wanted(String name, @Nullable Long expiresInSeconds) {
        Wanted {
            var _ = new Named(name);
            if (expiresInSeconds != null) {
                Token.requireLifetime(Duration.ofSeconds(expiresInSeconds));
            }
        }

        Duration lifetime() {
            return expiresInSeconds == null ? Token.DEFAULT_LIFETIME : Duration.ofSeconds(expiresInSeconds);
        }
    }

    /** Tells whether that name ever had a token, which a mistyped one has not. */
    record Revoked(boolean known) {}

    void create(Context context, QueryParameters none) throws IOException {
        Wanted wanted = read(context, Wanted.class, Wanted::name);
        Token token = Token.generate(wanted.name(), credentials);
        Instant expiry = Caller.of(context)
                .jobs()
                .addToken(token.owner(), token.digestUnder(credentials), wanted.lifetime())
                .join();
        Replies.send(
                context.status(HttpStatus.CREATED),
                new IssuedToken(
                        token.text(), expiry.truncatedTo(ChronoUnit.SECONDS).toString()));
    }

    void revoke(Context context, QueryParameters none) throws IOException {
        String request = Optional.ofNullable(context.header(REQUEST_KEY))
                .filter(key -> !key.isBlank())
                .orElseGet(() -> UUID.randomUUID().toString());
        boolean known = Caller.of(context)
                .jobs()
                .revokeTokens(read(context, Named.class, Named::name).name(), request)
                .join();
        Admissions.outwaitLeases();
        Replies.send(context, new Revoked(known));
    }

    private <T> T read(Context context, Class<T> type, Function<T, String> name) throws IOException {
        Caller.of(context).requireOperator("make or revoke tokens");
        T request = uploads.receive(context, body -> Json.readStrictly(body, type));
        // A name is logged and stored.
        checkArgument(
                !new CredentialFilter(credentials).areIn(name.apply(request).getBytes(UTF_8)),
                "nothing was changed: give the name of the token's holder, and not a token or a secret");
        return request;
    }
}
