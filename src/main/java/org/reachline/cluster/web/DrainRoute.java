package org.reachline.cluster.web;

import static com.google.common.base.Preconditions.checkArgument;

import io.javalin.http.Context;
import java.io.IOException;
import org.reachline.check.report.Json;

/** Lets the operator drain a node. The request is repeated until the node is empty. Thread-safe. */
record DrainRoute(Uploads uploads) {
    static final String PATH = ApiRoutes.ROOT + "/nodes/drain";

    record Named(String name) {
        Named {
            checkArgument(name != null, "the name is missing");
        }
    }

    /** Tells whether the node can be stopped at no cost. */
    record Drained(boolean empty) {}

    void drain(Context context, QueryParameters none) throws IOException {
        Caller caller = Caller.of(context);
        caller.requireOperator("drain a node");
        Named node = uploads.receive(context, body -> Json.readStrictly(body, Named.class));
        Replies.send(context, new Drained(caller.jobs().drain(node.name()).join()));
    }
}
