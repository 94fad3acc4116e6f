package org.reachline.cluster.web;

import com.fasterxml.jackson.core.JsonParser;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.http.HttpResponse;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.store.Fingerprints;
import org.reachline.states.part.PartName;

/** Tells whether a reply has arrived whole. A proxy may drop its length, and then break off without a sign. */
final class WholeReplies {
    private WholeReplies() {}

    /** Judges by the form that the replies of its path have. */
    static boolean isWhole(HttpResponse<byte[]> reply) {
        String path = reply.uri().getPath();
        byte[] body = reply.body();
        if (!path.startsWith(BulkMessages.ROOT)) {
            // JSON is sent as one line.
            return body.length > 0 && body[body.length - 1] == '\n';
        }
        try (JsonParser value = Cbor.parser(new ByteArrayInputStream(body))) {
            return value.nextToken() != null && value.skipChildren().nextToken() == null;
        } catch (IOException _) {
            return false;
        }
    }

    /** A part has no form to go by. One whose length has come with it may be damaged in the store, which its reader finds out. */
    static boolean isPart(HttpResponse<byte[]> reply, PartName name) {
        return reply.headers().firstValue("Content-Length").isPresent()
                || Fingerprints.of(reply.body()).toString().equals(name.digest());
    }
}
