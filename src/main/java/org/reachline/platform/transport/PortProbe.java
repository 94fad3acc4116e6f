package org.reachline.platform.transport;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;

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
}
