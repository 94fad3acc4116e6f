package org.reachline.audit;

import static com.google.common.base.Preconditions.checkState;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;

/** Where the nodes run. */
sealed interface Machines {
    record Place(String host, int port, Command wrapper) {}

    /** Makes a machine whose disk is the given, empty folder. */
    Place add(String name, Path disk) throws IOException, InterruptedException;

    /** Ports on loopback and plain folders, which any user may have. */
    final class Shared implements Machines {
        /** Below the ports that Linux gives to outgoing connections, so none takes that of a killed node. */
        private int nextPort = 2 * new SplittableRandom().nextInt(5_000, 9_000);

        @Override
        public Place add(String name, Path disk) {
            do {
                nextPort += 2;
                checkState(nextPort < 32_000, "No free ports");
            } while (!isFree(nextPort) || !isFree(nextPort + 1));
            return new Place("127.0.0.1", nextPort, Command.of());
        }

        private static boolean isFree(int port) {
            try (var socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
                return socket.isBound();
            } catch (IOException e) {
                return false;
            }
        }
    }

    /**
     * A network namespace and a small file system for each node. Needs root, in network and mount namespaces of the
     * audit's own, whose end removes everything.
     */
    final class Isolated implements Machines {
        private static final Command IP = Command.of("ip");
        private static final String SUBNET = "192.0.2.";
        private static final String DISK_SIZE = "2g";

        private final Map<String, String> hosts = new HashMap<>();

        Isolated() throws IOException, InterruptedException {
            checkState(
                    IP.run("-oneline", "link", "show", "up").isBlank(),
                    "Start the audit with scripts/audit, which gives it a network of its own");
            Command.of("mount").run("-t", "tmpfs", "namespaces", "/run");
            IP.run("link", "set", "lo", "up");
            IP.run("link", "add", "name", "switch", "type", "bridge");
            IP.run("address", "add", SUBNET + "254/24", "dev", "switch");
            IP.run("link", "set", "switch", "up");
        }

        @Override
        public Place add(String name, Path disk) throws IOException, InterruptedException {
            String host = SUBNET + (hosts.size() + 1);
            hosts.put(name, host);
            Command.of("mount").run("-t", "tmpfs", "-o", "size=" + DISK_SIZE, name, disk);
            IP.run("netns", "add", name);
            IP.run("link", "add", "name", name, "type", "veth", "peer", "name", "eth0", "netns", name);
            IP.run("link", "set", "dev", name, "master", "switch", "up");
            IP.run("-n", name, "address", "add", host + "/24", "dev", "eth0");
            IP.run("-n", name, "link", "set", "eth0", "up");
            IP.run("-n", name, "link", "set", "lo", "up");
            return new Place(host, 7400, IP.with("netns", "exec", name));
        }

        /** Loses packets silently in one direction, by sending them to a hardware address that nobody has. */
        void cut(String from, String to) throws IOException, InterruptedException {
            IP.run(
                    "-n",
                    from,
                    "neighbour",
                    "replace",
                    hosts.get(to),
                    "lladdr",
                    "02:00:00:00:00:01",
                    "nud",
                    "permanent",
                    "dev",
                    "eth0");
        }

        void reconnect() throws IOException, InterruptedException {
            for (String name : hosts.keySet()) {
                IP.run("-n", name, "neighbour", "flush", "dev", "eth0", "nud", "permanent");
            }
        }
    }
}
