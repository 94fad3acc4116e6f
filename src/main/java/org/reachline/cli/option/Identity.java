package org.reachline.cli.option;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.reachline.cluster.ClusterFile;
import org.reachline.cluster.node.Node;
import org.reachline.platform.transport.Peer;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;

/** The options that say what a node is called, and where it is reached. */
public final class Identity {
    static final int DEFAULT_PORT = 7400;

    static final int HIGHEST_PORT = 65_534;

    @Option(
            names = "--name",
            paramLabel = "NAME",
            description =
                    "Unique in the cluster; a catalog member's name brings its address from the connection file. Default: the host name, and the port if given.")
    private @Nullable String name;

    @Option(
            names = "--host",
            paramLabel = "HOST",
            description = "Where the other nodes reach this one. Default: loopback.")
    private @Nullable String host;

    @Option(
            names = "--port",
            paramLabel = "P",
            description =
                    "The port of its links; a catalog member serves HTTP on the next. Default: " + DEFAULT_PORT + ".")
    private @Nullable Integer port;

    @Option(
            names = "--listen",
            paramLabel = "ADDRESS",
            description = "The address to bind, such as 0.0.0.0. Default: that of --host.")
    private @Nullable String listen;

    @Option(
            names = "--machine",
            paramLabel = "LABEL",
            description =
                    "Nodes with the same label fail together, as those of one machine or one rack do. Default: a member's label in the connection file, or else the host name.")
    private @Nullable String machine;

    /**
     * Returns the address to bind. A host name may mean loopback here and a real address elsewhere, as on Debian. The
     * node would start and nobody would reach it, so this is refused if the cluster spans machines, and else logged.
     */
    public String listenHost(Peer self, ClusterFile cluster) {
        if (listen != null) {
            return listen;
        }
        if (!InetAddresses.isInetAddress(self.host())) {
            address(self).filter(InetAddress::isLoopbackAddress).ifPresent(loopback -> {
                String problem =
                        "%s means %s on this machine, where other machines cannot reach it: correct /etc/hosts, or give --listen 0.0.0.0"
                                .formatted(self.host(), loopback.getHostAddress());
                checkArgument(
                        cluster.catalog().stream()
                                .flatMap(member -> address(member).stream())
                                .allMatch(InetAddress::isLoopbackAddress),
                        problem);
                if (!self.host().equals("localhost")) {
                    LoggerFactory.getLogger(Identity.class).warn(problem);
                }
            });
        }
        return self.host();
    }

    private static boolean isAddressOf(Peer member, String host) {
        return host.equals(member.host())
                || address(member)
                        .filter(own -> own.equals(new InetSocketAddress(host, 0).getAddress()))
                        .isPresent();
    }

    private static Optional<InetAddress> address(Peer node) {
        return Optional.ofNullable(new InetSocketAddress(node.host(), 0).getAddress());
    }

    /** A catalog member, known by its name or by its address, takes the rest from the connection file. A former one keeps its address. */
    public Peer self(ClusterFile cluster, LastAddress lastAddress) throws IOException {
        checkArgument(port == null || (port > 0 && port <= HIGHEST_PORT), "--port must be from 1 to %s", HIGHEST_PORT);
        int chosenPort = Objects.requireNonNullElse(port, DEFAULT_PORT);
        String chosenName = name != null ? name : Node.hostName() + (port == null ? "" : "-" + port);
        for (Peer member : cluster.catalog()) {
            boolean hasItsAddress = member.host().equals(host) && member.port() == chosenPort;
            if (member.name().equals(chosenName) || (name == null && hasItsAddress)) {
                checkArgument(
                        (host == null || isAddressOf(member, host)) && (port == null || port == member.port()),
                        "the connection file has %s at %s:%s. To move that member, put its new address into this node's file, start it, and run 'catalog add'",
                        member.name(),
                        member.host(),
                        member.port());
                return new Peer(
                        member.name(),
                        member.host(),
                        member.port(),
                        Objects.requireNonNullElse(machine, member.machine()));
            }
        }
        if (host == null && !isOnThisMachine(cluster.catalog().getFirst())) {
            Optional<Peer> last = lastAddress.of(chosenName);
            checkArgument(
                    last.isPresent(),
                    "the cluster spans machines: give --host, the address at which the others reach this node");
            return new Peer(
                    chosenName,
                    last.get().host(),
                    Objects.requireNonNullElse(port, last.get().port()),
                    Objects.requireNonNullElse(machine, last.get().machine()));
        }
        return new Peer(
                chosenName,
                Objects.requireNonNullElse(host, "127.0.0.1"),
                chosenPort,
                Objects.requireNonNullElseGet(machine, Node::hostName));
    }

    /** The name of a machine that is gone may no longer be known. */
    private static boolean isOnThisMachine(Peer member) {
        try {
            return InetAddress.getByName(member.host()).isLoopbackAddress();
        } catch (UnknownHostException _) {
            return false;
        }
    }
}
