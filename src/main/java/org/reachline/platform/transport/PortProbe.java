package org.reachline.platform.transport;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;

/** Finds out whether a process has a port open. Its kernel answers, so the process need not be running. */
public final class PortProbe {
    private static final int TIMEOUT_MILLIS = 1_500;

    private PortProbe() {}

    /** Blocks, and sends nothing. */
    public static boolean isListening(String host, int port) {
        try (Socket socket = new Socket()) {
            socket.connect(new InetSocketAddress(host, port), TIMEOUT_MILLIS);
            return true;
        } catch (IOException unreachable) {
            return false;
        }
    }

    /** Tells whether a link stays open for a time while nothing is sent. A node waits for a greeting, but a proxy without its node hangs up. Blocks. */
    public static boolean keepsLinkOpen(String host, int port, Duration time) {
        try (Socket socket = new Socket()) {
            socket.connect(new InetSocketAddress(host, port), TIMEOUT_MILLIS);
            socket.setSoTimeout(Math.toIntExact(time.toMillis()));
            try {
                var _ = socket.getInputStream().read();
                return false;
            } catch (SocketTimeoutException silence) {
                return true;
            }
        } catch (IOException unreachable) {
            return false;
        }
    }
}
