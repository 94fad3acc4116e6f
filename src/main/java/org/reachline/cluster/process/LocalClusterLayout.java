package org.reachline.cluster.process;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.reachline.cluster.ClusterFile;
import org.reachline.cluster.jobs.LedgerLimits;
import org.reachline.cluster.node.Node;
import org.reachline.platform.transport.Peer;

/**
 * The nodes of a local cluster. Each has two ports, one for its links and one for HTTP.
 *
 * @param threads of each node, or 0 for a share of the machine's
 * @param memoryBytes of each node, or 0 for a share of the machine's
 * @param retentionDays or 0 if none was chosen. That is not written, since the first release knows no such field
 */
record LocalClusterLayout(
        int version,
        String machine,
        int firstPort,
        int nodes,
        int threads,
        long memoryBytes,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) double retentionDays) {
    static final String HOST = "127.0.0.1";

    private static final int VERSION = 1;
    private static final double DEFAULT_DAYS =
            (double) LedgerLimits.DEFAULT.retention().toDays();
    private static final Pattern NODE_NAME = Pattern.compile("node-([1-9][0-9]{0,3})");
    private static final int PORTS_PER_NODE = 2;
    private static final int HIGHEST_PORT = 65_535;
    private static final int MOST_NODES = 2_000;

    /** Ports from 32768 up go to outgoing connections, one of which could take the port of a node that is down. */
    private static final int LOWEST_CHOSEN_PORT = 10_000;

    private static final int HIGHEST_CHOSEN_PORT = 32_000;
    private static final int PORT_SEARCHES = 100;

    LocalClusterLayout {
        checkArgument(version == VERSION, "this cluster was made by another release");
        checkArgument(nodes >= 1 && nodes <= MOST_NODES, "a cluster has 1 to %s nodes", MOST_NODES);
        checkArgument(
                firstPort > 0 && firstPort + PORTS_PER_NODE * nodes - 1 <= HIGHEST_PORT,
                "%s nodes do not fit from port %s on",
                nodes,
                firstPort);
    }

    /** Lays out a new cluster from this port on, or from a free one if it is 0. */
    static LocalClusterLayout create(int nodes, int port) throws IOException {
        for (int search = 0; search < (port == 0 ? PORT_SEARCHES : 1); search++) {
            int first = port != 0
                    ? port
                    : ThreadLocalRandom.current()
                            .nextInt(LOWEST_CHOSEN_PORT, HIGHEST_CHOSEN_PORT - PORTS_PER_NODE * MOST_NODES);
            LocalClusterLayout layout = new LocalClusterLayout(VERSION, Node.hostName(), first, nodes, 0, 0, 0);
            if (IntStream.range(first, first + PORTS_PER_NODE * nodes).allMatch(LocalClusterLayout::free)) {
                return layout;
            }
        }
        throw new IOException("the cluster needs " + PORTS_PER_NODE * nodes + " free ports in a row"
                + (port == 0 ? "" : " from " + port + " on"));
    }

    /** Returns the smallest layout that has these nodes, if they are those of a local cluster. */
    static Optional<LocalClusterLayout> around(List<Peer> members) {
        Set<Integer> firstPorts = new HashSet<>();
        int nodes = 0;
        for (Peer member : members) {
            Matcher name = NODE_NAME.matcher(member.name());
            if (!name.matches() || !member.host().equals(HOST)) {
                return Optional.empty();
            }
            int number = Integer.parseInt(name.group(1));
            firstPorts.add(member.port() - PORTS_PER_NODE * (number - 1));
            nodes = Math.max(nodes, number);
        }
        return firstPorts.size() == 1
                ? Optional.of(new LocalClusterLayout(
                        VERSION, Node.hostName(), firstPorts.iterator().next(), nodes, 0, 0, 0))
                : Optional.empty();
    }

    /** Returns this layout with at least this many nodes, and with the limits that are not 0. */
    LocalClusterLayout with(int leastNodes, int newThreads, long newMemoryBytes, double newRetentionDays) {
        return new LocalClusterLayout(
                version,
                machine,
                firstPort,
                Math.max(nodes, leastNodes),
                newThreads == 0 ? threads : newThreads,
                newMemoryBytes == 0 ? memoryBytes : newMemoryBytes,
                newRetentionDays == 0 ? retentionDays : newRetentionDays);
    }

    LocalClusterLayout withOnly(int firstNodes) {
        return new LocalClusterLayout(version, machine, firstPort, firstNodes, threads, memoryBytes, retentionDays);
    }

    /** Returns how many of the first nodes it takes to have all members that are among them. */
    int nodesUpToTheLastOf(ClusterFile cluster) {
        List<Peer> peers = peers();
        return 1
                + IntStream.range(0, nodes)
                        .filter(index -> cluster.lists(peers.get(index)))
                        .max()
                        .orElse(0);
    }

    double keptDays() {
        return retentionDays == 0 ? DEFAULT_DAYS : retentionDays;
    }

    List<Peer> peers() {
        return IntStream.range(0, nodes)
                .mapToObj(index -> new Peer("node-" + (index + 1), HOST, firstPort + PORTS_PER_NODE * index, machine))
                .toList();
    }

    /** Returns how many members the catalog is to have: five, or three in a cluster of under eight. */
    int members() {
        return nodes >= 8 ? 5 : Math.min(3, nodes);
    }

    private static boolean free(int port) {
        try (var _ = new ServerSocket(port, 1, InetAddress.ofLiteral(HOST))) {
            return true;
        } catch (IOException taken) {
            return false;
        }
    }
}
