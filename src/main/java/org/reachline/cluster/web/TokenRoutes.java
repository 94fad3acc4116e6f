package org.reachline.cluster.web;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import java.io.IOException;
import java.util.Optional;
import java.util.UUID;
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

    record Created(String token) {}

    /** Tells whether that name ever had a token, which a mistyped one has not. */
    record Revoked(boolean known) {}

    void create(Context context, QueryParameters none) throws IOException {
        Token token = Token.generate(nameIn(context), credentials);
        Caller.of(context)
                .jobs()
                .addToken(token.owner(), token.digestUnder(credentials))
                .join();
        Replies.send(context.status(HttpStatus.CREATED), new Created(token.text()));
    }

    void revoke(Context context, QueryParameters none) throws IOException {
        String request = Optional.ofNullable(context.header(REQUEST_KEY))
                .filter(key -> !key.isBlank())
                .orElseGet(() -> UUID.randomUUID().toString());
        boolean known =
                Caller.of(context).jobs().revokeTokens(nameIn(context), request).join();
        Admissions.outwaitLeases();
        Replies.send(context, new Revoked(known));
    }

    private String nameIn(Context context) throws IOException {
        Caller.of(context).requireOperator();
        String name = uploads.receive(
                context, body -> Json.readStrictly(body, Named.class).name());
        // A name is logged and stored.
        checkArgument(
                !new CredentialFilter(credentials).areIn(name.getBytes(UTF_8)),
                "nothing was changed: give the name of the token's holder, and not a token or a secret");
        return name;
    }
}
