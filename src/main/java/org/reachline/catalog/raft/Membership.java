package org.reachline.catalog.raft;

import java.io.IOException;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.Position;

/**
 * Who the members are for one run. Ratis knows only those of its log, which are old while that is cut short or still
 * arriving. So until its log has reached its floor, a member goes by its admission, and stands for no election.
 * Thread-safe.
 */
final class Membership {
    private final RaftServer.Division division;
    private final Admission admission;
    private final Supplier<Position> logEnd;
    private final Elections elections;
    private volatile boolean goesByLog;

    Membership(RaftServer.Division division, Admission admission, Supplier<Position> logEnd) {
        this.division = division;
        this.admission = admission;
        this.logEnd = logEnd;
        elections = new Elections(division);
    }

    /** A log that has closed does not bring the members of the admission back. */
    Group group() {
        if (hasReachedFloor()) {
            goesByLog = true;
        }
        return goesByLog ? logged() : admission.members();
    }

    /** Returns the members unless a change of them is under way. */
    Optional<Group> committed() {
        RaftConfiguration logged = division.getRaftConf();
        return logged.getPreviousPeers().isEmpty()
                        && logged.getLogEntryIndex() <= division.getInfo().getLastAppliedIndex()
                ? Optional.of(RaftTypes.group(logged.getAllPeers()))
                : Optional.empty();
    }

    /** Tells whether Ratis has the same members. */
    boolean isKnownToRatis() {
        return logged().equals(group());
    }

    boolean hasReachedFloor() {
        try {
            return logEnd.get().compareTo(admission.guard().floor().log()) >= 0;
        } catch (IllegalStateException logHasClosed) {
            return false;
        }
    }

    /** Starts or stops the elections. Is to be called after each change of the floor or the log. */
    synchronized void review() throws IOException {
        if (hasReachedFloor()) {
            elections.resume(admission.guard().floor().term());
        } else {
            elections.pause();
        }
    }

    private Group logged() {
        return RaftTypes.group(division.getRaftConf().getAllPeers());
    }
}
