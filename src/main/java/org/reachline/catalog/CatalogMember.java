package org.reachline.catalog;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.reachline.catalog.disk.CatalogFolder;
import org.reachline.catalog.disk.Copy;
import org.reachline.catalog.disk.CopyLabel;
import org.reachline.catalog.disk.DiskProbe;
import org.reachline.catalog.disk.MemoryFolder;
import org.reachline.catalog.disk.Notebook;
import org.reachline.catalog.disk.Seed;
import org.reachline.catalog.leftover.LeftoverCopies;
import org.reachline.catalog.protocol.Appointments;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.GroupId;
import org.reachline.catalog.protocol.Lineage;
import org.reachline.catalog.protocol.Listing;
import org.reachline.catalog.protocol.Roster;
import org.reachline.catalog.raft.DiskPace;
import org.reachline.catalog.raft.MemberTuning;
import org.reachline.catalog.raft.Replica;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Topic;
import org.reachline.platform.transport.Transport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's part in the catalog. Every node runs one. It only stores the list of members, and starts no Ratis, unless that
 * list or a leader names it. That is also how a wiped member and a newly appointed one get their copy.
 */
public final class CatalogMember implements Catalog, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CatalogMember.class);

    private final Transport transport;
    private final MemberTuning tuning;
    private final Seat seat;
    private final LocalCopyManager copies;
    private final ReplicaRunner runner;
    private final ReplicaSupervisor supervisor;
    private final CatalogRequestHandler handler;

    private final boolean startedWithCopy;
    private final LeftoverCopies leftovers;
    private @Nullable BatchingLead lead;

    private CatalogMember(
            Transport transport,
            CatalogFolder folder,
            Listing listing,
            MemberTuning tuning,
            Optional<MemoryFolder> memory)
            throws IOException {
        this.transport = transport;
        this.tuning = tuning;
        folder.makePrivate();
        startedWithCopy = !folder.current().isEmpty();
        requireUnmixed(folder);
        seat = new Seat(listing);
        Notebook notebook = new Notebook(memory, listing.certificate(), transport.self(), folder.folder());
        copies = new LocalCopyManager(transport.self(), folder, seat, notebook);
        runner = new ReplicaRunner(
                transport, copies, notebook, new DiskPace(new DiskProbe(folder.folder()), tuning), tuning);
        supervisor = new ReplicaSupervisor(transport, folder, seat, copies, runner, notebook, this::lead, tuning);
        CopyReader reader = new CopyReader(seat, copies, runner);
        handler = new CatalogRequestHandler(
                transport, seat, supervisor, runner, copies, reader, folder, notebook, this::batchingLead);

        leftovers = new LocalLeftovers(copies, seat, tuning.checkEvery());
    }

    /**
     * Puts an empty catalog into a first member's folder. Only for the creation of a cluster: on a member that has lost
     * its disk, it could turn the loss of all copies into a silently empty catalog.
     */
    public static void form(Path folder, Listing listing) throws IOException {
        CatalogFolder files = new CatalogFolder(folder);
        checkArgument(files.current().isEmpty(), "%s already holds a catalog", folder);
        files.create(new CopyLabel(GroupId.NONE, Roster.first(new Group(listing.members()))), Seed::writeEmpty);
    }

    public static boolean hasCopyIn(Path folder) throws IOException {
        return !new CatalogFolder(folder).current().isEmpty();
    }

    /** Serves {@link Topic#CATALOG}, and returns at once. */
    public static CatalogMember start(Transport transport, Path folder, Listing listing) throws IOException {
        return start(transport, folder, listing, MemberTuning.DEFAULT, MemoryFolder.ofThisMachine());
    }

    public static CatalogMember start(
            Transport transport, Path folder, Listing listing, MemberTuning tuning, Optional<MemoryFolder> memory)
            throws IOException {
        CatalogMember member = new CatalogMember(
                transport, new CatalogFolder(folder.toAbsolutePath().normalize()), listing, tuning, memory);
        if (!member.startedWithCopy
                && listing.members().stream()
                        .anyMatch(peer -> peer.name().equals(transport.self().name()))) {
            LOG.warn("This node is listed as a catalog member but has no copy, and waits for one from the others. "
                    + "A new cluster needs 'reachline cluster form' while this node is stopped; one that has lost every copy, "
                    + "'reachline catalog recover'");
        }
        transport.serve(Topic.CATALOG, member.handler::answer);
        member.supervisor.start();
        return member;
    }

    public LeftoverCopies leftovers() {
        return leftovers;
    }

    @Override
    public String id() {
        Lineage known = seat.lineage();
        String ofFile = seat.listing().catalogId();
        return known.covers(ofFile) ? known.id() : ofFile;
    }

    @Override
    public boolean isInCatalog(String id) {
        return seat.lineage().covers(id);
    }

    /** Tells whether this node holds a copy of the catalog. */
    public boolean isMember() {
        return supervisor.hasReadItsFolder(Duration.ZERO) ? copies.hasCurrent() : startedWithCopy;
    }

    /**
     * Tells whether this node is a member that counts again since it started, and lacks nothing that it held before.
     */
    public boolean caughtUp() {
        return runner.replica().filter(replica -> replica.hasCaughtUp()).isPresent();
    }

    /** Tells whether this node's address has been among the members, and is not in the newest list. */
    public boolean isFormerMember() {
        return seat.roster()
                .filter(list -> list.hasSeen(transport.self()) && !list.group().contains(transport.self()))
                .isPresent();
    }

    /** Tells whether this is a member of a catalog that has stand-ins. It may wait for the disk. */
    public boolean mayBeNeededForHandOver() {
        try {
            Replica replica = runner.replica().orElse(null);
            return replica != null
                    && !Appointments.of(replica.read(table -> table.get(Appointments.KEY)), id(), replica.members())
                            .appointed()
                            .isEmpty();
        } catch (IOException e) {
            return false;
        }
    }

    /**
     * Tells whether the leader still needs this member to release one that leaves, or has yet to be elected. A leader that has removed itself runs no
     * more, and stays in the list until its successor issues the next. It blocks.
     */
    public boolean isNeededForHandOver() {
        boolean isListed = seat.roster()
                .filter(list -> list.group().contains(transport.self()))
                .isPresent();
        return (isListed || runner.replica().isPresent())
                && !new CatalogRequest.IsHandingOver()
                        .sendToAll(transport, leader().map(List::of).orElseGet(this::listedMembers), Census.TIMEOUT)
                        .containsValue(false);
    }

    /** Tells whether a power cut would take nothing from this member's log. */
    boolean hasSyncedLog() {
        return runner.replica()
                .filter(replica -> replica.hasSynced(Long.MAX_VALUE))
                .isPresent();
    }

    @Override
    public Optional<Lead> lead() {
        return batchingLead().map(Lead.class::cast);
    }

    private synchronized Optional<BatchingLead> batchingLead() {
        Replica replica = runner.replica().orElse(null);
        OptionalLong term = replica == null ? OptionalLong.empty() : replica.leadingTerm();
        if (replica == null || term.isEmpty()) {
            return Optional.empty();
        }
        if (lead == null || !lead.belongsTo(replica, term.getAsLong())) {
            reportIfAlone(replica);
            lead = BatchingLead.start(
                    transport, replica, term.getAsLong(), seat.lineage().id(), tuning);
        }
        return lead.isOpen() ? Optional.of(lead) : Optional.empty();
    }

    @Override
    public Optional<Peer> leader() {
        return runner.replica().flatMap(replica -> replica.leader());
    }

    /** Returns nothing while this node runs in no group. */
    @Override
    public List<Peer> members() {
        return runner.replica().map(replica -> replica.members().members()).orElse(List.of());
    }

    @Override
    public Duration slack() {
        return runner.slack();
    }

    @Override
    public List<Peer> listedMembers() {
        return seat.roster().map(roster -> roster.group().members()).orElse(List.of());
    }

    @Override
    public void close() {
        handler.close();
        supervisor.close();
    }

    /** Whoever has copied a backup over the folder still has that backup, while a recovery from the mixture would lose results. */
    private static void requireUnmixed(CatalogFolder folder) {
        try {
            for (Copy copy : folder.current()) {
                checkArgument(
                        !copy.isMixed(),
                        "%s holds files of two copies of the catalog, since one was copied over the other. Move all that is in the data folder away, and copy the backup again",
                        folder.folder());
            }
        } catch (IOException e) {
            LOG.debug("The supervisor reads the folder again, and reports what stays wrong", e);
        }
    }

    /** Only the operator can tell that the only copy is an old one. */
    private static void reportIfAlone(Replica replica) {
        if (replica.members().members().size() == 1 && replica.changedAtMillis() > 0) {
            LOG.info(
                    "The catalog's only copy last changed at {}. If this disk was restored, later jobs and results are missing until a later disk returns",
                    Instant.ofEpochMilli(replica.changedAtMillis()));
        }
    }
}
