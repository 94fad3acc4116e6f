package org.reachline.catalog;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.reachline.catalog.disk.CatalogFolder;
import org.reachline.catalog.disk.Copy;
import org.reachline.catalog.disk.DamageException;
import org.reachline.catalog.disk.DiskProbe;
import org.reachline.catalog.disk.ReadFailure;
import org.reachline.catalog.disk.Table;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.catalog.protocol.Departure;
import org.reachline.catalog.protocol.Generations;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.Listing;
import org.reachline.catalog.protocol.MemberStanding;
import org.reachline.catalog.protocol.Position;
import org.reachline.catalog.protocol.Roster;
import org.reachline.catalog.raft.LogTail;
import org.reachline.catalog.raft.StoredCopy;
import org.reachline.catalog.raft.StoredRoster;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Transport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes up and gives up this node's copy of the catalog. Any thread may ask whether there is one. All else is for one
 * thread, which changes nothing while Ratis runs on the copy.
 */
final class LocalCopyManager {
    static final String OVERTAKEN = "it has gone on or been recovered since this command looked at it. Run this again";

    private static final Logger LOG = LoggerFactory.getLogger(LocalCopyManager.class);

    private final Transport transport;
    private final CatalogFolder folder;
    private final Listing listing;
    private final DiskProbe probe;
    private volatile boolean hasCopy;

    LocalCopyManager(Transport transport, CatalogFolder folder, Listing listing) throws IOException {
        this.listing = listing;
        this.transport = transport;
        this.folder = folder;
        probe = new DiskProbe(folder.folder());
        folder.makePrivate();
        hasCopy = folder.current().isPresent();
    }

    Listing listing() {
        return listing;
    }

    boolean hasCopy() {
        return hasCopy;
    }

    /** Finds the copy, for any thread that only reads. */
    Copy current() throws IOException {
        return folder.current().orElseThrow(() -> new IOException("this node has just given up its copy"));
    }

    /** Tells any thread how many bytes the disk has left, or 0 if it takes no write. */
    CompletableFuture<Long> probe() {
        return probe.start();
    }

    /** Finds the current or the superseded copy, for any thread that only reads. */
    StoredCopy toLend(long generation) throws IOException {
        return folder.generation() == generation
                ? stored(current())
                : superseded()
                        .filter(stored -> stored.copy().generation() == generation)
                        .orElseThrow(() -> new IOException("this node has no copy of generation " + generation));
    }

    /** Returns the copy to run on. Having one makes this node a member, also if the operator has put it back. */
    Optional<Copy> open() throws IOException {
        Optional<Copy> copy = folder.current();
        hasCopy = copy.isPresent();
        if (hasCopy) {
            folder.forgetDeparture();
        }
        return copy;
    }

    /** Gives up a copy that is a {@link MistakenRecovery}, and returns the members that go on instead. */
    List<Peer> giveWayIfMistaken(Copy copy) throws IOException {
        Optional<Group> survivors = MistakenRecovery.survivorsOf(stored(copy), transport);
        if (survivors.isEmpty()) {
            return List.of();
        }
        folder.setAsideAsEmpty();
        hasCopy = false;
        LOG.warn(
                "Moved this node's copy of the catalog to {}: an earlier release's 'catalog recover' made it, it holds no job, "
                        + "and the members {} are alive. Give all nodes and clients a connection file that names those",
                folder.asideFolder(),
                survivors.get().names());
        return survivors.get().members();
    }

    /** Tells whether this node has no copy and may take a caller's, or the caller holds a later generation of its own. */
    boolean isBehind(MemberStanding caller) throws IOException {
        if (folder.current().isEmpty()) {
            return listing.welcomes(caller, transport.self());
        }
        return Generations.isLater(caller.group().generation(), folder.generation())
                && caller.holdsLog()
                && roster().map(caller.roster()::sharesCatalogWith)
                        .orElseGet(() -> listing.welcomes(caller, transport.self()));
    }

    /** Joins a caller that it is behind, if that has a place for this node. Any earlier copy is set aside. */
    void follow(MemberStanding caller) throws IOException {
        Group group = caller.invited();
        if (group.contains(transport.self()) && mayJoin(group)) {
            noteWritesLeftOut(caller.roster());
            join(caller.roster());
        } else if (hasCopy) {
            depart(Departure.supersededBy(group), caller.roster());
        }
    }

    /** Starts anew with the catalog's roster, so that no call of another old copy can bring the old one back. */
    void replace(Roster present) throws IOException {
        noteWritesLeftOut(present);
        setAside("its history is not that of the members " + present.group().names());
        join(present);
    }

    /**
     * Returns the copy that the last recovery superseded. Until the new one has arrived, it may be all that is left if
     * the recovery's source is lost.
     */
    Optional<StoredCopy> superseded() throws IOException {
        long generation = latestGeneration();
        for (Copy copy : folder.shelved()) {
            if (Generations.isLater(generation, copy.generation())) {
                return Optional.of(stored(copy));
            }
        }
        return Optional.empty();
    }

    /** Returns the generation of this node's copy, or of the recovery that left it without one. */
    long latestGeneration() throws IOException {
        long superseding = folder.departure()
                .filter(departure -> departure.log().equals(Position.NONE))
                .map(Departure::generation)
                .orElse(0L);
        long own = folder.generation();
        return Generations.isLater(superseding, own) ? superseding : own;
    }

    /** Reads the entries that continue another member's log. For any thread. */
    byte[] tailAfter(Position end) throws IOException {
        return LogTail.read(stored(current()), end);
    }

    void extendLog(Position end, byte[] tail) throws IOException {
        if (LogTail.append(stored(current()), end, tail)) {
            LOG.info("Took the entries after {} from a member that cannot lead", end.index());
        }
    }

    Table emptyTable() {
        return folder.emptyTable();
    }

    void prune() throws IOException {
        folder.prune();
    }

    void seed(CatalogRequest.Restart request, Table contents) throws IOException {
        seed(request, firstRoster(request, contents), contents, "this node");
    }

    /** Starts a generation from another node's copy, and tells when that last changed. */
    long seedFrom(MemberStanding lender, CatalogRequest.Restart request) throws IOException {
        folder.deleteBorrowed();
        try (Closeable _ = folder::deleteBorrowed) {
            StoredCopy borrowed = new StoredCopy(
                    transport.self(), folder.borrowed(lender.group().generation()), lender.roster(), listing);
            Loan.fetch(transport, lender, borrowed);
            Table contents = borrowed.salvage();
            // A large copy takes long enough for another recovery to begin to serve.
            List<Peer> nodes = Stream.concat(request.successors().members().stream(), request.absent().stream())
                    .toList();
            if (Census.take(transport, nodes).supersedes(lender)) {
                throw new IOException(OVERTAKEN);
            }
            Roster first = lender.roster().followedBy(firstRoster(request, contents));
            noteWritesLeftOut(first);
            seed(request, first, contents, lender.member().name());
            return contents.changedAtMillis();
        }
    }

    void depart(Departure departure, Roster present) throws IOException {
        noteWritesLeftOut(present);
        folder.noteDeparture(departure);
        setAside("the members are now " + present.group().names());
    }

    void setAside(String reason) throws IOException {
        folder.setAside();
        hasCopy = false;
        LOG.warn("Moved this node's copy of the catalog to {}: {}", folder.asideFolder(), reason);
    }

    /** Must be called before a copy is set aside that holds acknowledged writes which the catalog lacks. */
    void noteLostWrites() throws IOException {
        current().markUnique();
        LOG.error(
                "This node's copy holds acknowledged writes that the catalog has gone on without, so jobs and results "
                        + "may be lost. It will be kept in {} until it is deleted by hand",
                folder.asideFolder());
    }

    private Roster firstRoster(CatalogRequest.Restart request, Table contents) {
        return Roster.first(request.successors(), listing)
                .knownBy(request.certificates())
                .having(request.absent())
                .recoveredFrom(contents.position());
    }

    private void seed(CatalogRequest.Restart request, Roster first, Table contents, String source) throws IOException {
        Roster roster = roster().map(old -> old.followedBy(first)).orElse(first);
        folder.seed(roster, contents, new Handover(transport, request, roster)::fenceOldMembers);
        hasCopy = true;
        LOG.warn(
                "Recovered the catalog from {}'s copy, with the members {}",
                source,
                first.group().names());
    }

    private StoredCopy stored(Copy copy) throws IOException {
        return new StoredCopy(transport.self(), copy, StoredRoster.read(copy, listing), listing);
    }

    private void noteWritesLeftOut(Roster present) throws IOException {
        Optional<Roster> own = roster();
        if (own.isPresent() && present.leavesOut(current().readWatermark().position(), own.get())) {
            noteLostWrites();
        }
    }

    private void join(Roster roster) throws IOException {
        folder.join(roster);
        hasCopy = true;
        LOG.info(
                "Joining the catalog's members {}",
                roster.group().with(transport.self()).names());
    }

    /** Returns nothing without a copy, or if its roster is damaged. */
    private Optional<Roster> roster() throws IOException {
        Optional<Copy> copy = folder.current();
        try {
            return copy.isEmpty() ? Optional.empty() : Optional.of(StoredRoster.read(copy.get(), listing));
        } catch (DamageException | ReadFailure _) {
            return Optional.empty();
        }
    }

    /** With an empty copy, a node that has left would help a member that has missed this to lead a second catalog. */
    private boolean mayJoin(Group group) throws IOException {
        return folder.departure()
                .map(departure -> Census.take(transport, group.members())
                        .recalls(transport.self(), departure, group.generation()))
                .orElse(true);
    }
}
