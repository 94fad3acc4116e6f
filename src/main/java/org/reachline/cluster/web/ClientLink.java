package org.reachline.cluster.web;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import io.javalin.http.Context;
import io.javalin.http.Header;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.NetworkChannel;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.eclipse.jetty.ee10.servlet.ServletContextRequest;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.util.BufferUtil;
import org.reachline.platform.concurrent.Completions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One request's way to its client. No bytes pass once the caller's token has ended. The request's thread uses it, and any other may
 * ask whether it stalls, and break it.
 */
final class ClientLink {
    private static final Logger LOG = LoggerFactory.getLogger(ClientLink.class);
    private static final Duration BETWEEN_LOOKS = Duration.ofMillis(500);

    /** A client stalls if it keeps the server waiting for this long over one piece. */
    private static final Duration STALL = Duration.ofSeconds(5);

    private static final int PIECE_BYTES = 64 << 10;

    private interface Transfer {
        /** Returns the number of bytes, or -1. */
        int run() throws IOException;
    }

    private final Context context;
    private final EndPoint connection;

    /** The time for which the present piece has been waited for. Guarded by itself. */
    private final Stopwatch waited = Stopwatch.createUnstarted();

    private int bytesOfPiece;

    private ClientLink(Context context) {
        this.context = context;
        connection = ServletContextRequest.getServletContextRequest(context.req())
                .getServletChannel()
                .getEndPoint();
    }

    static ClientLink of(Context context) {
        return requireNonNull(context.attributeOrCompute(ClientLink.class.getName(), ClientLink::new));
    }

    /** The request's own isSecure() follows the scheme that its first line claims. */
    boolean isEncrypted() {
        return connection.getSslSessionData() != null;
    }

    /** One that has been closed comes from nowhere. */
    boolean comesFrom(Predicate<InetAddress> places) {
        return connection.getRemoteSocketAddress() instanceof InetSocketAddress client
                && places.test(client.getAddress());
    }

    /** Returns the connection below any encryption. */
    EndPoint socket() {
        return connection instanceof EndPoint.Wrapper encrypted ? encrypted.unwrap() : connection;
    }

    /** Reads more of the request's body. Returns the number of bytes, or -1 at its end. */
    int read(byte[] bytes) throws IOException {
        return transfer(() -> context.bodyInputStream().read(bytes));
    }

    /** Returns the body of the reply. It leaves it to the server when to send and to close. */
    OutputStream reply() throws IOException {
        OutputStream body = context.res().getOutputStream();
        return new OutputStream() {
            @Override
            public void write(int oneByte) throws IOException {
                write(new byte[] {(byte) oneByte}, 0, 1);
            }

            @Override
            public void write(byte[] bytes, int offset, int length) throws IOException {
                for (int sent = 0; sent < length; ) {
                    int start = offset + sent;
                    int piece = Math.min(PIECE_BYTES, length - sent);
                    sent += transfer(() -> {
                        body.write(bytes, start, piece);
                        return piece;
                    });
                }
            }
        };
    }

    /** Waits for an answer, and cancels it if the client closes its side of the connection first. The request's body must have been read. */
    <T> Optional<T> awaitWhileOpen(CompletableFuture<T> answer) {
        while (!Completions.endsWithin(answer, BETWEEN_LOOKS)) {
            if (hasClosed() && answer.cancel(false)) {
                return Optional.empty();
            }
        }
        return Optional.of(answer.join());
    }

    boolean stalls() {
        synchronized (waited) {
            return waited.isRunning() && waited.elapsed().compareTo(STALL) >= 0;
        }
    }

    /** Only a broken connection can still tell the client that the reply is not whole. To HTTP/1.0, a closed one is whole. */
    static void reset(EndPoint socket) {
        try {
            ((NetworkChannel) socket.getTransport()).setOption(StandardSocketOptions.SO_LINGER, 0);
        } catch (IOException e) {
            LOG.debug("The client has gone", e);
        }
        socket.close();
    }

    /** Jetty reads nothing while it handles a request. If this reads the start of the next one, the client is told to send that anew. */
    boolean hasClosed() {
        try {
            int read = connection.fill(BufferUtil.allocate(1 << 10));
            if (read != 0) {
                context.header(Header.CONNECTION, "close");
            }
            return read < 0;
        } catch (IOException _) {
            return true;
        }
    }

    private int transfer(Transfer transfer) throws IOException {
        Caller.of(context).admission().run();
        synchronized (waited) {
            waited.start();
        }
        try {
            int bytes = transfer.run();
            bytesOfPiece += bytes;
            return bytes;
        } finally {
            synchronized (waited) {
                waited.stop();
                if (bytesOfPiece >= PIECE_BYTES) {
                    bytesOfPiece = 0;
                    waited.reset();
                }
            }
        }
    }
}
