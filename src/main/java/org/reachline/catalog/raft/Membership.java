package org.reachline.catalog.raft;

import java.io.IOException;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.reachline.catalog.guard.Floor;
import org.reachline.catalog.guard.Guard;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.MemberStanding;
import org.reachline.catalog.protocol.Position;
import org.reachline.catalog.protocol.Roster;

/**
 * Who the members are for one run. Ratis knows only those of its log, which are old while that is cut short or still
 * arriving. So the member stands for election only if it is admitted, and its log has come as far as its roster.
 * Thread-safe.
 */
final class Membership {
    private final RaftServer.Division division;
    private final StoredRoster stored;
    private final Guard guard;
    private final Supplier<Position> logEnd;
    private final Elections elections;
    private volatile boolean hasHadLeader;

    Membership(RaftServer.Division division, StoredRoster stored, Guard guard, Supplier<Position> logEnd) {
        this.division = division;
        this.stored = stored;
        this.guard = guard;
        this.logEnd = logEnd;
        elections = new Elections(division);
    }

    /** Returns the roster's members, or those of a later entry of the log. */
    Group group() {
        Roster roster = stored.get();
        RaftConfiguration logged = division.getRaftConf();
        return isReached(roster) && logged.getLogEntryIndex() > roster.since().index()
                ? groupOf(logged)
                : roster.group();
    }

    /** Tells whether Ratis has the same members. */
    boolean isKnownToRatis() {
        return groupOf(division.getRaftConf()).equals(group());
    }

    /** Tells whether this member should be able to start an election. */
    boolean isEligible() {
        return guard.floor().isPresent() && isReached(stored.get());
    }

    /** Starts or stops the elections. Is to be called after each change of the floor, the roster or the log. */
    synchronized void review() throws IOException {
        hasHadLeader |= division.getInfo().getLeaderId() != null;
        Optional<Floor> floor = guard.floor();
        if (floor.isPresent() && isEligible() && isKnownToRatis()) {
            elections.resume(floor.get().term());
        } else {
            elections.pause();
        }
    }

    /**
     * Stores another member's newer roster, unless this log has gone on without it. A floor that no leader has borne
     * out may have come from other old disks alone, and is dropped.
     */
    synchronized void learn(MemberStanding other, Supplier<MemberStanding> own) throws IOException {
        Roster newer = other.roster();
        if (!other.reachesRoster() || !newer.outdates(stored.get())) {
            return;
        }
        if (!own.get().wentOnWithout(newer) && elections.pauseIfIdle()) {
            MemberStanding still = own.get();
            if (!still.wentOnWithout(newer)) {
                stored.update(old -> newer.outdates(old) ? old.followedBy(newer) : old);
                if (still.lacks(newer) && !hasHadLeader) {
                    guard.suspend();
                }
            }
            review();
        }
    }

    private boolean isReached(Roster roster) {
        try {
            return logEnd.get().compareTo(roster.since()) >= 0;
        } catch (IllegalStateException logHasClosed) {
            return false;
        }
    }

    private Group groupOf(RaftConfiguration logged) {
        return RaftTypes.group(stored.get().group().generation(), logged.getAllPeers());
    }
}
