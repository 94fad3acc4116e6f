package org.reachline.platform.transport;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.slf4j.LoggerFactory;

/** A proxy on loopback that records what dialers send, and can slip bytes in or fall silent. */
final class Tap implements AutoCloseable {
    private final ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final ByteArrayOutputStream recorded = new ByteArrayOutputStream();
    private final Deque<Socket> upstream = new ConcurrentLinkedDeque<>();
    private final Peer target;
    private volatile boolean silent;

    Tap(Peer target) throws IOException {
        this.target = target;
        Thread.startVirtualThread(this::accept);
    }

    /** Returns the target as it is reached through this proxy. */
    Peer peer() {
        return new Peer(
                target.name(), server.getInetAddress().getHostAddress(), server.getLocalPort(), target.machine());
    }

    byte[] recorded() {
        return recorded.toByteArray();
    }

    /** Sends bytes as if the latest dialer had. */
    void slipIn(byte[] bytes) throws IOException {
        upstream.getLast().getOutputStream().write(bytes);
    }

    void setSilent(boolean silent) {
        this.silent = silent;
    }

    @Override
    public void close() throws IOException {
        server.close();
    }

    private void accept() {
        try {
            while (true) {
                Socket dialer = server.accept();
                Socket acceptor = new Socket(target.host(), target.port());
                upstream.add(acceptor);
                Thread.startVirtualThread(() -> pump(dialer, acceptor, recorded));
                Thread.startVirtualThread(() -> pump(acceptor, dialer, OutputStream.nullOutputStream()));
            }
        } catch (IOException e) {
            LoggerFactory.getLogger(Tap.class).debug("The proxy has closed", e);
        }
    }

    private void pump(Socket from, Socket to, OutputStream record) {
        try (from;
                to) {
            byte[] buffer = new byte[8192];
            for (int length; (length = from.getInputStream().read(buffer)) >= 0; ) {
                if (!silent) {
                    record.write(buffer, 0, length);
                    to.getOutputStream().write(buffer, 0, length);
                }
            }
        } catch (IOException e) {
            LoggerFactory.getLogger(Tap.class).debug("A connection has ended", e);
        }
    }
}
