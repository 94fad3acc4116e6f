package org.reachline.cluster.web;

import io.javalin.http.Context;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.reachline.cluster.TooLargeException;

/**
 * Receives the bodies of requests within one limit on memory, of which no token's holder gets all. A body is charged for the bytes that have arrived, not
 * for those that it announces, and a small one is free. So slow senders do not keep others out. Thread-safe.
 */
final class Uploads {
    private static final int CHUNK_BYTES = 8 << 10;

    private final TransferRoom room = new TransferRoom("submissions", 3 * JobRequest.LIMIT_BYTES);
    private final Map<String, TransferRoom> roomsByParty = new ConcurrentHashMap<>();

    /** Reads a request's body, which stays charged until the consumer returns. */
    <T> T receive(Context context, Function<byte[], T> consumer) throws IOException {
        requireWithinLimit(context.req().getContentLengthLong());
        ClientLink link = ClientLink.of(context);
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        try (TransferRoom.Share own = roomOf(Caller.of(context)).enter(context);
                TransferRoom.Share common = room.enter(context)) {
            byte[] chunk = new byte[CHUNK_BYTES];
            for (int length = link.read(chunk); length >= 0; length = link.read(chunk)) {
                int size = body.size() + length;
                requireWithinLimit(size);
                own.growTo(size - TransferRoom.FREE_BYTES);
                common.growTo(size - TransferRoom.FREE_BYTES);
                body.write(chunk, 0, length);
            }
            return consumer.apply(body.toByteArray());
        }
    }

    private TransferRoom roomOf(Caller caller) {
        int bodies = caller.holder() == null ? 3 : 2;
        return roomsByParty.computeIfAbsent(
                caller.party(), _ -> new TransferRoom("submissions", bodies * JobRequest.LIMIT_BYTES));
    }

    private static void requireWithinLimit(long bytes) {
        if (bytes > JobRequest.LIMIT_BYTES) {
            throw new TooLargeException(JobRequest.TOO_LARGE);
        }
    }
}
