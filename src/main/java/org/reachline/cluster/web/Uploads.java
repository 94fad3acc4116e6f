package org.reachline.cluster.web;

import com.google.common.util.concurrent.Uninterruptibles;
import io.javalin.http.Context;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.reachline.cluster.TooLargeException;
import org.reachline.cluster.UnavailableException;

/**
 * Receives the bodies of submissions within one limit on memory. A body is charged for the bytes that have arrived, not
 * for those that it announces, so slow senders do not keep others out. Thread-safe.
 */
final class Uploads {
    private static final int CHUNK_BYTES = 32 << 10;
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(1);

    private final Semaphore freeBytes = new Semaphore(3 * JobRequest.LIMIT_BYTES);

    /** Reads a request's body, which stays charged until the consumer returns. */
    <T> T receive(Context context, Function<byte[], T> consumer) throws IOException {
        requireWithinLimit(context.req().getContentLengthLong());
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        int charged = 0;
        try {
            InputStream input = context.bodyInputStream();
            byte[] chunk = new byte[CHUNK_BYTES];
            for (int length = input.read(chunk); length >= 0; length = input.read(chunk)) {
                requireWithinLimit((long) charged + length);
                if (!Uninterruptibles.tryAcquireUninterruptibly(freeBytes, length, LONGEST_WAIT)) {
                    throw new UnavailableException("this node is busy with other submissions");
                }
                charged += length;
                body.write(chunk, 0, length);
            }
            return consumer.apply(body.toByteArray());
        } finally {
            freeBytes.release(charged);
        }
    }

    private static void requireWithinLimit(long bytes) {
        if (bytes > JobRequest.LIMIT_BYTES) {
            throw new TooLargeException(JobRequest.TOO_LARGE);
        }
    }
}
