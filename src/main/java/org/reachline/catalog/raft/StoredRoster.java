package org.reachline.catalog.raft;

import com.google.common.collect.Comparators;
import java.io.IOException;
import java.util.List;
import java.util.function.UnaryOperator;
import org.reachline.catalog.disk.Copy;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.Listing;
import org.reachline.catalog.protocol.Position;
import org.reachline.catalog.protocol.Roster;

/** A running member's roster, which changes only once the change is on disk. Thread-safe. */
public final class StoredRoster {
    private final Copy copy;
    private volatile Roster roster;
    private boolean frozen;

    StoredRoster(Copy copy, Listing listing) throws IOException {
        this.copy = copy;
        roster = copy.readRoster(members -> {
            Roster converted = convert(copy, members, listing);
            copy.writeRoster(converted);
            return converted;
        });
    }

    /** Reads a copy's roster, and writes nothing. */
    public static Roster read(Copy copy, Listing listing) throws IOException {
        return copy.readRoster(members -> convert(copy, members, listing));
    }

    Roster get() {
        return roster;
    }

    /** Takes note of an entry that is committed. One that lies before the roster's own changes nothing. */
    void apply(MemberEntry entry) throws IOException {
        update(old -> {
            Roster changed = old.changedTo(entry.members(), entry.position());
            return changed.outdates(old) ? changed : old;
        });
    }

    synchronized void update(UnaryOperator<Roster> change) throws IOException {
        Roster changed = change.apply(roster);
        if (!frozen && !changed.equals(roster)) {
            copy.writeRoster(changed);
            roster = changed;
        }
    }

    synchronized void rewrite() throws IOException {
        if (!frozen) {
            copy.writeRoster(roster);
        }
    }

    /** Leaves the file to the next run. */
    synchronized void freeze() {
        frozen = true;
    }

    /** Works out the roster of a copy that has stored only its members. */
    private static Roster convert(Copy copy, Group members, Listing listing) throws IOException {
        Position snapshot = copy.snapshots().position();
        LogFiles log = LogFiles.read(RaftServers.files(copy, members), snapshot, SegmentFile::read);
        List<MemberEntry> entries = log.memberEntries(members.generation(), SegmentFile::read).stream()
                .filter(entry -> entry.position().index() > snapshot.index())
                .toList();
        Position since = Comparators.max(members.start(), since(members, snapshot, entries, log.end()));
        Roster roster = Roster.presume(members, since, listing)
                .having(entries.stream()
                        .flatMap(entry -> entry.members().members().stream())
                        .toList());
        // Only a recovery makes a catalog smaller, so without one a larger file is newer. After one it may name members
        // that were replaced before, of which the copy has no trace.
        boolean recovered = members.generation() > Group.FIRST_GENERATION && members.meets(listing.members());
        return listing.members().size() > members.members().size() && !recovered
                ? roster
                : roster.having(listing.members());
    }

    static Position since(Group members, Position snapshot, List<MemberEntry> entries, Position end) {
        Group previous = entries.isEmpty() ? members : entries.getFirst().before();
        // Members that the log never names were added in a part that it has lost, or has not received yet.
        Position since = previous.equals(members) ? snapshot : new Position(end.term(), end.index() + 1);
        for (MemberEntry entry : entries) {
            if (entry.members().equals(members) && !previous.equals(members)) {
                since = entry.position();
            }
            previous = entry.members();
        }
        return since;
    }
}
