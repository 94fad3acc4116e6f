package org.reachline.cluster.web;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Closer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;

/** Sends requests by hand to a server on loopback, so that a test can leave them half done. It closes all its connections. */
final class RawClient implements AutoCloseable {
    static final InetSocketAddress ANY_PORT = new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0);

    private final int port;
    private final Closer sockets = Closer.create();

    RawClient(ApiServer server) {
        port = server.port();
    }

    private Socket connect() throws IOException {
        Socket socket = sockets.register(new Socket());
        socket.setReceiveBufferSize(1 << 14);
        socket.setSoTimeout(100_000);
        socket.connect(new InetSocketAddress(ANY_PORT.getAddress(), port));
        return socket;
    }

    /** Sends the head of a request such as "GET jobs". */
    Socket open(String request, String secret, int bodyBytes, String... headers) throws IOException {
        Socket socket = connect();
        List<String> lines = new ArrayList<>(List.of(
                request.replace(" ", " /api/v1/") + " HTTP/1.0",
                "Authorization: Bearer " + secret,
                "Content-Length: " + bodyBytes));
        lines.addAll(List.of(headers));
        socket.getOutputStream().write((String.join("\r\n", lines) + "\r\n\r\n").getBytes(UTF_8));
        return socket;
    }

    /** Returns the reply from its status on. */
    String ask(String request, String secret, String body, String... headers) throws IOException {
        return finish(open(request, secret, body.getBytes(UTF_8).length, headers), body.getBytes(UTF_8));
    }

    static String finish(Socket socket, byte[] body) throws IOException {
        try (socket) {
            socket.getOutputStream().write(body);
            return statusOn(socket) + new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }

    static String statusOn(Socket socket) throws IOException {
        return new String(socket.getInputStream().readNBytes(12), UTF_8).replace("HTTP/1.1 ", "");
    }

    @Override
    public void close() throws IOException {
        sockets.close();
    }
}
