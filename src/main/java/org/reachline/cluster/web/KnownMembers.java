package org.reachline.cluster.web;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.catalog.protocol.Group;
import org.reachline.cluster.ClusterFile;
import org.reachline.cluster.protocol.JobService;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.store.DurableFiles;
import org.reachline.platform.store.Folders;
import org.reachline.platform.transport.Peer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The nodes that a client asks: the members that the cluster's last reply has named, and those in the connection file. So a file still works after
 * all its members were replaced. Thread-safe.
 */
public final class KnownMembers {
    /** Has a {@link JobService.Members}, as CBOR in Base64. */
    static final String HEADER = "X-Reachline-Members";

    private static final Logger LOG = LoggerFactory.getLogger(KnownMembers.class);

    private final ClusterFile cluster;
    private final @Nullable Path file;
    private final AcknowledgedJobs acknowledgedJobs;
    private volatile List<Peer> learned = List.of();

    /** Remembers what it learns in a folder, for later commands, unless that is null. */
    public KnownMembers(ClusterFile cluster, @Nullable Path folder) {
        this.cluster = cluster;
        // Each connection file has a note of its own, since another may lead to the cluster through a proxy.
        String name =
                Hashing.sha256().hashString(cluster.listing().toString(), UTF_8).toString();
        file = folder == null ? null : folder.resolve(name + ".1");
        acknowledgedJobs = new AcknowledgedJobs(
                folder == null ? null : folder.resolve(cluster.listing().certificate() + ".receipts"));
        try {
            if (file != null && Files.exists(file)) {
                learned = decode(Files.readString(file)).members();
            }
        } catch (IOException | UncheckedIOException | IllegalArgumentException e) {
            LOG.debug("The members are learned again", e);
        }
    }

    static String encode(JobService.Members members) {
        return Base64.getEncoder().encodeToString(Cbor.write(members));
    }

    ClusterFile cluster() {
        return cluster;
    }

    /** Returns those of the whole cluster, whichever of its files was used. */
    AcknowledgedJobs acknowledgedJobs() {
        return acknowledgedJobs;
    }

    /** Returns them in the file's order, then any further members, and last the file's former ones. */
    public List<Peer> all() {
        List<Peer> present = learned;
        Set<Peer> addresses = addressesOf(present);
        Set<String> names = new HashSet<>();
        Set<Peer> listed = addressesOf(cluster.catalog());
        return Stream.of(
                        cluster.catalog().stream().filter(node -> addresses.contains(Group.addressOf(node))),
                        present.stream().filter(node -> !listed.contains(Group.addressOf(node))),
                        cluster.catalog().stream().filter(node -> !addresses.contains(Group.addressOf(node))))
                .flatMap(nodes -> nodes)
                // A member may have moved.
                .filter(node -> names.add(node.name()))
                .toList();
    }

    /** Takes in a reply's header. Behind a proxy or a tunnel the nodes' own addresses may be anybody's, so they are not taken. */
    synchronized void learn(Peer asked, String header) {
        try {
            JobService.Members told = decode(header);
            Set<Peer> before = addressesOf(learned.isEmpty() ? cluster.catalog() : learned);
            if (Group.addressOf(told.self()).equals(Group.addressOf(asked))
                    && !told.members().isEmpty()
                    && !addressesOf(told.members()).equals(before)) {
                learned = told.members();
                if (file != null) {
                    var _ = Folders.createPrivate(file.resolveSibling(""));
                    DurableFiles.write(file, header.getBytes(UTF_8));
                }
            }
        } catch (IOException | UncheckedIOException | IllegalArgumentException e) {
            LOG.debug("The next command learns the members again", e);
        }
    }

    private static JobService.Members decode(String text) {
        return Cbor.read(Base64.getDecoder().decode(text), JobService.Members.class);
    }

    private static Set<Peer> addressesOf(List<Peer> nodes) {
        return nodes.stream().map(Group::addressOf).collect(Collectors.toSet());
    }
}
