package org.reachline.audit;

import static com.google.common.base.Preconditions.checkState;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.reachline.testing.ReservedPorts;

/** Where the nodes run. */
sealed interface Machines {
    record Place(String host, int port, Command wrapper) {}

    /** Makes a machine whose disk is the given, empty folder. */
    Place add(String name, Path disk) throws IOException, InterruptedException;

    /** Ports on loopback and plain folders, which any user may have. */
    final class Shared implements Machines {
        @Override
        public Place add(String name, Path disk) {
            return new Place("127.0.0.1", ReservedPorts.take(2), Command.of());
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
        private static final Path MEMORY = Path.of("/run/machines");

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
            Path memory = Files.createDirectories(MEMORY.resolve(name));
            return new Place(host, 7400, IP.with("netns", "exec", name, "env", "RUNTIME_DIRECTORY=" + memory));
        }

        /** Deletes the notes by which nodes tell that their machines have kept running. */
        void loseMemory() throws IOException {
            for (String name : hosts.keySet()) {
                Disk.delete(MEMORY.resolve(name));
                Files.createDirectory(MEMORY.resolve(name));
            }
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
