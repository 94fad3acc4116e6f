package org.reachline.tools.warmup;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import org.reachline.platform.transport.Peer;

/** Addresses for the nodes that only this process talks to. */
public final class Loopback {
    private Loopback() {}

    /** Returns a node on a port that was free a moment ago, and on a machine of its own name. */
    public static Peer peer(String name) throws IOException {
        InetAddress address = InetAddress.getLoopbackAddress();
        try (ServerSocket socket = new ServerSocket(0, 1, address)) {
            return new Peer(name, address.getHostAddress(), socket.getLocalPort(), name);
        }
    }
}
