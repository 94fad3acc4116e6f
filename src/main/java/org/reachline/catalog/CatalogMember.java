package org.reachline.catalog;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.reachline.catalog.disk.CatalogFolder;
import org.reachline.catalog.disk.FenceFile;
import org.reachline.catalog.guard.Floor;
import org.reachline.catalog.guard.Survey;
import org.reachline.catalog.leftover.LeftoverCopies;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.Listing;
import org.reachline.catalog.protocol.Roster;
import org.reachline.catalog.raft.MemberTuning;
import org.reachline.catalog.raft.Replica;
import org.reachline.cluster.schedule.Lead;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Topic;
import org.reachline.platform.transport.Transport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's part in the catalog. Every node runs one. It lies dormant, without Ratis, unless its folder holds a copy or
 * a member calls on it. That is also how a wiped member and a newly appointed one get their copy.
 */
public final class CatalogMember implements Catalog, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CatalogMember.class);

    private final ReplicaSupervisor keeper;
    private final CatalogRequestHandler reception;
    private final LeftoverCopies leftovers;
    private @Nullable BatchingLead lead;

    private CatalogMember(ReplicaSupervisor keeper, LeftoverCopies leftovers) {
        this.leftovers = leftovers;
        this.keeper = keeper;
        reception = new CatalogRequestHandler(keeper, this::lead);
    }

    /**
     * Puts an empty catalog into a first member's folder. Only for the creation of a cluster: on a member that has lost
     * its disk, it could turn the loss of all copies into a silently empty catalog.
     */
    public static void form(Path folder, Listing listing) throws IOException {
        CatalogFolder files = new CatalogFolder(folder);
        checkArgument(files.current().isEmpty(), "%s already holds a catalog", folder);
        files.seed(Roster.first(new Group(Group.FIRST_GENERATION, listing.members()), listing), files.emptyTable());
    }

    public static boolean hasCopyIn(Path folder) throws IOException {
        return new CatalogFolder(folder).current().isPresent();
    }

    /** Serves {@link Topic#CATALOG}, and returns at once. */
    public static CatalogMember start(Transport transport, Path folder, Listing listing) throws IOException {
        return start(transport, folder, listing, MemberTuning.DEFAULT, Survey::floor);
    }

    static CatalogMember start(
            Transport transport,
            Path folder,
            Listing listing,
            MemberTuning tuning,
            Function<Survey, Optional<Floor>> admission)
            throws IOException {
        Path root = folder.toAbsolutePath().normalize();
        LocalCopyManager custody = new LocalCopyManager(transport, new CatalogFolder(root), listing);
        if (!custody.hasCopy()
                && listing.members().stream()
                        .anyMatch(peer -> peer.name().equals(transport.self().name()))) {
            LOG.warn("This node is listed as a catalog member but has no copy, and waits for one from a leader. "
                    + "A new cluster needs 'reachline cluster form' while this node is stopped; one that has lost every copy, "
                    + "'reachline catalog recover'");
        }
        ReplicaSupervisor keeper = new ReplicaSupervisor(
                transport,
                custody,
                new IdleCopy(transport, listing, tuning.checkEvery()),
                new Fences(transport, new FenceFile(root)),
                tuning,
                replica -> new Surveyor(transport, replica, listing, admission));
        CatalogMember member = new CatalogMember(
                keeper, new SetAsideCopies(transport.self(), new CatalogFolder(root), listing, keeper::replica));
        keeper.start();
        transport.serve(Topic.CATALOG, member.reception::answer);
        return member;
    }

    public LeftoverCopies leftovers() {
        return leftovers;
    }

    /** Tells whether this node holds a copy of the catalog. */
    public boolean isMember() {
        return keeper.hasCopy();
    }

    /**
     * Tells whether this node is a member that counts again since it started, and lacks nothing that it held before.
     */
    public boolean caughtUp() {
        return keeper.replica().filter(replica -> replica.hasCaughtUp()).isPresent();
    }

    @Override
    public synchronized Optional<Lead> lead() {
        Replica replica = keeper.replica().orElse(null);
        OptionalLong term = replica == null ? OptionalLong.empty() : replica.leadingTerm();
        if (replica == null || term.isEmpty()) {
            return Optional.empty();
        }
        if (lead == null || !lead.belongsTo(replica, term.getAsLong())) {
            reportIfAlone(replica);
            lead = BatchingLead.start(replica, term.getAsLong());
        }
        return lead.isOpen() ? Optional.of(lead) : Optional.empty();
    }

    @Override
    public Optional<Peer> leader() {
        return keeper.replica().flatMap(replica -> replica.leader());
    }

    /** Returns nothing while this node holds no copy, or has not yet read it. */
    @Override
    public List<Peer> members() {
        return keeper.replica().map(replica -> replica.group().members()).orElse(List.of());
    }

    @Override
    public void close() {
        reception.close();
        keeper.close();
    }

    /** Only the operator can tell that the only copy is an old one. */
    private static void reportIfAlone(Replica replica) {
        if (replica.group().members().size() == 1 && replica.changedAtMillis() > 0) {
            LOG.info(
                    "The catalog's only copy last changed at {}. If this disk was restored, later jobs and results are gone",
                    Instant.ofEpochMilli(replica.changedAtMillis()));
        }
    }
}
