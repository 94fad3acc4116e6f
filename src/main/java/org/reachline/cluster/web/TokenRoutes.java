package org.reachline.cluster.web;

import static com.google.common.base.Preconditions.checkArgument;

import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import java.io.IOException;
import org.reachline.check.report.Json;
import org.reachline.cluster.Token;
import org.reachline.cluster.protocol.TokenService;
import org.reachline.platform.transport.Credentials;

/** Lets the operator make and revoke tokens. Thread-safe. */
record TokenRoutes(TokenService tokens, Credentials credentials, Uploads uploads) {
    static final String CREATE = ApiRoutes.ROOT + "/tokens";
    static final String REVOKE = CREATE + "/revoke";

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
        Token token = Token.generate(nameIn(context));
        tokens.addToken(token.owner(), token.digestUnder(credentials)).join();
        Replies.send(context.status(HttpStatus.CREATED), new Created(token.text()));
    }

    void revoke(Context context, QueryParameters none) throws IOException {
        Replies.send(context, new Revoked(tokens.revokeTokens(nameIn(context)).join()));
    }

    private String nameIn(Context context) throws IOException {
        Caller.of(context).requireOperator();
        return uploads.receive(
                context, body -> Json.readStrictly(body, Named.class).name());
    }
}
