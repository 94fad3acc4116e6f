package org.reachline.catalog;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.catalog.disk.Birthmarks;
import org.reachline.catalog.disk.CatalogFolder;
import org.reachline.catalog.disk.Copy;
import org.reachline.catalog.disk.CopyLabel;
import org.reachline.catalog.disk.Notebook;
import org.reachline.catalog.disk.Seed;
import org.reachline.catalog.disk.Table;
import org.reachline.catalog.leftover.PagedTable;
import org.reachline.catalog.protocol.Appointments;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.catalog.protocol.CopySummary;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.GroupId;
import org.reachline.catalog.protocol.Holding;
import org.reachline.catalog.protocol.Listing;
import org.reachline.catalog.protocol.Roster;
import org.reachline.catalog.raft.StoredCopy;
import org.reachline.platform.transport.Peer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The copies of the catalog on this node's disk. Another cluster's are left as they are, and no group starts from them.
 * Thread-safe: changes take turns and may wait for the disk, while lists come from memory.
 */
final class LocalCopyManager {
    private static final Logger LOG = LoggerFactory.getLogger(LocalCopyManager.class);

    /** Under it, release 0.7.0 started the catalog without one member, for which each write needed a further copy. */
    private static final String PERMIT_KEY = "catalog/restart-permit/2";

    private record Shelves(List<HeldCopy> current, List<HeldCopy> aside, Map<String, Path> retired) {
        Stream<HeldCopy> all() {
            return Stream.concat(current.stream(), aside.stream());
        }
    }

    private interface Move {
        void run() throws IOException;
    }

    private final Peer self;
    private final CatalogFolder folder;
    private final Seat seat;
    private final Notebook notebook;
    private volatile Shelves shelves = new Shelves(List.of(), List.of(), Map.of());

    /** Whether the current copy was to be set aside, and the disk did not allow that. It is a leftover where it lies. */
    private volatile boolean abandoned;

    /** Whether copies have moved since they were last listed, so that a name may mean another one. */
    private volatile boolean moved;

    private volatile boolean inspecting;
    private volatile boolean reserving;
    private volatile long reserved;
    private boolean hasWarnedOfOlderDisk;

    LocalCopyManager(Peer self, CatalogFolder folder, Seat seat, Notebook notebook) {
        this.self = self;
        this.folder = folder;
        this.seat = seat;
        this.notebook = notebook;
    }

    /** Finds the copies, and the list of members. One that may be another cluster's counts only beside a copy. */
    void load() throws IOException {
        rescan();
        reserved = folder.readReserved();
        for (HeldCopy held : shelves.current()) {
            if (held.label().group().equals(GroupId.NONE)
                    && !held.copy().groupOfLog().equals(GroupId.NONE)) {
                throw new IOException(
                        folder.folder()
                                + " holds files of two copies of the catalog, since a new one was copied over one that has run. Move all that is in the data folder away");
            }
        }
        folder.readRoster()
                .filter(stored -> seat.listing().trustIn(stored) == Listing.Trust.PROVEN
                        || shelves.all()
                                .anyMatch(held -> stored.owns(held.label().roster())))
                .ifPresent(seat::restore);
        shelves.current().forEach(held -> seat.restore(held.label().roster()));
        Birthmarks marks = folder.marks();
        if (!marks.wereCleared() || (hasCurrent() && notebook.hasChangedSince(marks.changedAtMillis()))) {
            notebook.load();
        } else if (hasCurrent()) {
            // Whoever puts a backup into an emptied data folder has accepted the loss of all runs until then.
            notebook.erase();
        }
    }

    /** Also notices copies that an operator has deleted, or has put among those that are set aside. */
    synchronized void rescan() throws IOException {
        Shelves before = shelves;
        List<HeldCopy> current = new ArrayList<>();
        for (Copy copy : folder.current()) {
            HeldCopy known = hold(copy, before.current());
            HeldCopy found = moved ? hold(copy, List.of()) : known;
            current.add(found.label().equals(known.label()) ? known : found);
        }
        List<HeldCopy> aside = new ArrayList<>();
        for (Copy copy : folder.shelved()) {
            HeldCopy held = hold(copy, before.aside());
            if (!before.aside().contains(held)) {
                before.current().forEach(held::succeed);
            }
            aside.add(held);
        }
        shelves = new Shelves(current, aside, folder.retired());
        moved = false;
    }

    boolean hasCurrent() {
        return !shelves.current().isEmpty();
    }

    /** Tells whether this node has a copy of this catalog that it has not given up. */
    boolean holdsCopy() {
        return !abandoned && shelves.current().stream().anyMatch(this::isOwn);
    }

    /** The same, for a copy whose group has not had a list's members, and that the list's last recovery has not weighed. */
    boolean holdsCopyOfOthersThan(Roster roster) {
        return holdsCopy()
                && shelves.current().stream()
                        .map(HeldCopy::label)
                        .noneMatch(label -> (label.roster().hasIdOf(roster)
                                        && label.roster().group().isSameAs(roster.group()))
                                || label.group().random() == roster.madeIn()
                                || label.group().serial() <= roster.recoveredUpTo());
    }

    Optional<Roster> listOfCurrent() {
        return shelves.current().stream().map(held -> held.label().roster()).reduce(seat.listing()::choose);
    }

    /** Tells whether a list may be stored beside the current copy, for whose label it stands in if that is damaged. */
    boolean mayStore(Roster roster) {
        return shelves.current().stream()
                .allMatch(held -> !held.isGuessed() && roster.owns(held.label().roster()));
    }

    /** Returns the copy with which this node can rejoin a group. */
    Optional<HeldCopy> currentOf(GroupId group) {
        return shelves.current().stream()
                .filter(held -> !abandoned && !moved && held.label().group().equals(group))
                .findAny();
    }

    /** Lists this catalog's copies, from the latest group. */
    List<HeldCopy> own() {
        return shelves.all()
                .filter(this::isOwn)
                .sorted(Comparator.comparingLong(held -> -held.label().group().serial()))
                .toList();
    }

    /** Lists the copies that no group will use, whoever's they are. */
    List<HeldCopy> leftovers() {
        Shelves now = shelves;
        return Stream.concat(
                        now.current().stream().filter(held -> abandoned || !(isOwn(held) || seat.isAdmitted())),
                        now.aside().stream())
                .toList();
    }

    /** Lists the copies that were merged, and {@linkplain #discard not deleted}. */
    Map<String, Path> retired() {
        return shelves.retired();
    }

    /** Tells whether a copy's label shows that it is this catalog's. */
    boolean isSurelyOwn(HeldCopy held) {
        return isOwn(held) && !held.label().roster().certificates().isEmpty();
    }

    /** Forgets what is known of the current copy, since a run changes it. */
    synchronized void doubtCurrent() {
        shelves.current().forEach(HeldCopy::doubt);
    }

    /** Has the next founding check all files again, since one has rotted after it was inspected. */
    void doubtAll() {
        own().forEach(HeldCopy::doubt);
    }

    /** Tells whether a founder waits for this node's disk. */
    boolean servesFounder() {
        return inspecting || reserving;
    }

    long reserved() {
        return reserved;
    }

    /** Stores that a list of members may be issued under a serial. For one thread. */
    void reserve(long serial) throws IOException {
        reserving = true;
        try {
            long highest = Math.max(reserved, serial);
            folder.writeReserved(highest);
            reserved = highest;
        } finally {
            reserving = false;
        }
    }

    /** Reads the current copy of a list's cluster, and the others back to the first of its catalog that has had a leader. For one thread. */
    List<Holding> inspect(@Nullable Roster wanted) throws IOException {
        if (moved) {
            rescan();
        }
        List<Holding> found = new ArrayList<>();
        long enough = -1;
        inspecting = true;
        try {
            for (HeldCopy held : own()) {
                if ((held.label().group().serial() >= enough
                                || shelves.current().contains(held))
                        && (wanted == null || isOf(wanted, held))) {
                    CopySummary summary = inspectOrMend(held);
                    found.add(held.as(summary, folder.marks()));
                    if (isSurelyOwn(held)
                            && wanted != null
                            && wanted.hasIdOf(held.label().roster())
                            && summary.condition() == CopySummary.Condition.READ
                            && summary.hasHadLeader()) {
                        enough = summary.group().serial();
                    }
                }
            }
        } finally {
            inspecting = false;
        }
        lostCopy(found).ifPresent(found::add);
        return found;
    }

    /** Tells whether this node still has the very files in which it last acknowledged writes, and not a backup or an empty disk. */
    boolean hasOriginal() throws IOException {
        return !originals().isEmpty();
    }

    /** Tells whether a member has only this copy to show that its disk is its own. It keeps that until it has caught up, or else a power cut would stall the catalog. */
    boolean isOnlyOriginalOfMember(HeldCopy held) throws IOException {
        return seat.roster().filter(roster -> roster.group().contains(self)).isPresent()
                && originals().equals(List.of(held));
    }

    private List<HeldCopy> originals() throws IOException {
        List<HeldCopy> found = new ArrayList<>();
        for (HeldCopy held : own()) {
            if (folder.marks().vouchFor(held.copy())) {
                found.add(held);
            }
        }
        return found;
    }

    /** Stands for the writes that this member has noted, if its disk has gone back. They count like those of a damaged copy. */
    private Optional<Holding> lostCopy(List<Holding> found) throws IOException {
        // An earlier release that has served after the noted run was gone back to on purpose, and erases no note.
        boolean isUpgrade = folder.marks().hasNoRegister();
        Optional<Holding> lost = notebook.last()
                .filter(note -> !isUpgrade
                        || found.stream()
                                .allMatch(held -> held.copy().changedAtMillis()
                                        <= note.committed().latestMillis()))
                .map(note -> CopySummary.unusable(
                        note.committed().group(), note.committed().position()))
                .filter(noted -> holdsCopy()
                        && !found.isEmpty()
                        && found.stream().allMatch(held -> noted.knewMoreThan(held.copy())))
                .map(noted -> new Holding(noted, seat.roster().orElse(null), false));
        if (lost.isPresent() && !hasWarnedOfOlderDisk) {
            hasWarnedOfOlderDisk = true;
            LOG.warn(
                    "This member's disk is older than its last run, or damaged: it lacks writes that were acknowledged. Unless another member has them, put the later disk back, or accept the loss with 'catalog recover'");
        }
        return lost;
    }

    /** Reads the copy that has a digest. */
    Table open(long digest) throws IOException {
        for (HeldCopy held : usable(summary -> summary.digest() == digest)) {
            StoredCopy stored = held.read();
            if (stored.summary().digest() == digest) {
                return stored.table();
            }
            held.doubt();
        }
        throw new IOException("this node no longer has that copy");
    }

    /** Makes the first copy of a new group. It borrows only what this node's best copy lacks. */
    synchronized Copy seed(CatalogRequest.Start start, PagedTable loan) throws IOException {
        CopySummary source = start.source();
        boolean equal = !usable(summary -> summary.digest() == source.digest()).isEmpty();
        if (!equal && start.holder().equals(Group.addressOf(self))) {
            // As its own lender it would wait for the lock that it holds here, until the call times out.
            throw new IOException("the copy that this member offered must be read again");
        }
        Copy copy = create(CopyLabel.ofRun(start.group(), start.roster()), draft -> {
            List<HeldCopy> usable = usable(_ -> true);
            Table own = equal
                    ? open(source.digest())
                    : usable.isEmpty()
                            ? draft.snapshots().read()
                            : usable.getFirst().read().table();
            SortedMap<String, Long> keys = new TreeMap<>(equal ? own.fingerprints("") : loan.fingerprints(""));
            keys.remove(PERMIT_KEY);
            if (start.roster().lineage().awaitsFirstStart()) {
                // A recovery names all its members.
                keys.remove(Appointments.KEY);
            }
            new Seed(start.position(), source.changedAtMillis(), keys)
                    .writeTo(draft, own, loan::read, HistoryGaps.notesOf(start));
            folder.marks().add(draft);
        });
        // Foundings may break for as long as other disks are full. One copy of the same contents keeps their rank.
        for (HeldCopy same :
                Iterables.skip(usable(summary -> summary.digest() == source.digest() && summary.intact()), 1)) {
            if (same.salvage().whole()) {
                discard(same, UUID.randomUUID().toString());
            }
        }
        return copy;
    }

    /** Gives a founder an empty catalog to start from. The operator has given up all writes, so also the noted ones. */
    synchronized void addEmpty(Roster roster) throws IOException {
        checkState(!seat.isAdmitted(), "this member runs");
        var _ = create(new CopyLabel(GroupId.NONE, roster), Seed::writeEmpty);
        notebook.erase();
    }

    /** Makes a copy for a leader to fill. That of a newcomer lacks nothing that it has acknowledged, and is marked at once. */
    synchronized Copy createEmpty(CopyLabel label, boolean isNewcomer) throws IOException {
        return create(label, draft -> {
            if (isNewcomer) {
                folder.marks().add(draft);
            }
        });
    }

    /** Makes a new current copy, and sets any other aside. */
    synchronized Copy create(CopyLabel label, CatalogFolder.Filling filling) throws IOException {
        move(() -> folder.create(label, filling));
        return shelves.current().getFirst().copy();
    }

    synchronized void setAside(String reason) throws IOException {
        move(folder::setAside);
        LOG.warn("Moved this node's copy of the catalog to {}: {}", folder.asideFolder(), reason);
    }

    /** Notes that this member has caught up in a group. A full disk must not stop it, so this only tells whether it could. */
    synchronized boolean vouchFor(GroupId group) {
        try {
            folder.marks()
                    .keepOnly(currentOf(group)
                            .orElseThrow(() -> new IOException("it has moved"))
                            .copy());
            return true;
        } catch (IOException e) {
            LOG.warn("This member's copy cannot be marked as complete: {}", e.toString());
            return false;
        }
    }

    /** A copy that turns up on a node without any is a backup. */
    synchronized void disownAbsentCopies() throws IOException {
        if (shelves.all().findAny().isEmpty()) {
            folder.marks().clear();
        }
    }

    /** Gives up the copies of a group in which this member has caught up. A group's history does not fork. */
    synchronized void discardLeftoversOf(GroupId group) throws IOException {
        for (HeldCopy held : leftovers()) {
            if (isSurelyOwn(held)
                    && held.label().group().equals(group)
                    && !held.copy().isMixed()
                    && !isOnlyOriginalOfMember(held)) {
                folder.delete(held.copy());
            }
        }
        rescan();
    }

    /** Gives up a leftover whose contents are in another copy. One that may be another cluster's is not deleted, but retired under the name. */
    synchronized void discard(HeldCopy held, String name) throws IOException {
        if (!leftovers().contains(held)) {
            return;
        }
        try {
            if (isUnderPresentSecret(held) || held.read().summary().wasNeverUsed()) {
                folder.delete(held.copy());
            } else {
                LOG.info(
                        "A copy of the catalog that was not made under the present secret is merged. It is kept in {}, which may be deleted",
                        folder.retire(held.copy(), name));
            }
        } finally {
            rescan();
        }
    }

    /** Makes a retired copy a leftover again, if it is still there. */
    synchronized void reopen(String name) throws IOException {
        try {
            Path place = folder.retired().get(name);
            if (place != null) {
                LOG.info(
                        "The catalog may lack what the merged copy in {} holds. It is now in {}",
                        place,
                        folder.reopen(place));
            }
        } finally {
            rescan();
        }
    }

    /** Every reader of a copy that no group runs on calls this first. */
    CopySummary inspectOrMend(HeldCopy held) throws IOException {
        return held.inspect(() -> mend(held));
    }

    private boolean mend(HeldCopy held) {
        try {
            synchronized (this) {
                if (leftovers().contains(held) || (!seat.isAdmitted() && own().contains(held))) {
                    held.copy().mend();
                }
            }
            return true;
        } catch (IOException e) {
            LOG.debug("The copy in {} cannot be mended", held.copy().folder(), e);
            return false;
        }
    }

    /** Lists the copies that were found sound, from the best. */
    private List<HeldCopy> usable(Predicate<CopySummary> wanted) {
        Map<HeldCopy, CopySummary> found = new HashMap<>();
        own().forEach(held -> held.summary()
                .filter(summary -> summary.condition() != CopySummary.Condition.UNUSABLE && wanted.test(summary))
                .ifPresent(summary -> found.put(held, summary)));
        return found.entrySet().stream()
                .sorted(Map.Entry.comparingByValue(CopySummary.PREFERENCE.reversed()))
                .map(Map.Entry::getKey)
                .toList();
    }

    private boolean isOwn(HeldCopy held) {
        return isUnderPresentSecret(held)
                || seat.roster().filter(roster -> isOf(roster, held)).isPresent();
    }

    private boolean isOf(Roster roster, HeldCopy held) {
        return isUnderPresentSecret(held) || roster.owns(held.label().roster());
    }

    private boolean isUnderPresentSecret(HeldCopy held) {
        return seat.listing().trustIn(held.label().roster()) == Listing.Trust.PROVEN;
    }

    private void move(Move move) throws IOException {
        boolean done = false;
        try {
            move.run();
            done = true;
        } finally {
            // In this order, a new copy is never taken for a leftover, even if its name could not be read.
            abandoned = false;
            moved = true;
            rescan();
            abandoned = !done;
        }
    }

    private HeldCopy hold(Copy copy, List<HeldCopy> known) throws IOException {
        Optional<HeldCopy> same =
                known.stream().filter(each -> each.copy().equals(copy)).findAny();
        if (same.isPresent() && !same.get().isGuessed()) {
            return same.get();
        }
        // The label may have been mended, or its read may have failed only for a while.
        HeldCopy found = HeldCopy.of(copy, folder, seat.listing(), self);
        return same.filter(held -> held.label().equals(found.label())).orElse(found);
    }
}
