package org.reachline.catalog.raft;

import com.google.common.collect.Comparators;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.server.RaftServer;

/**
 * Stretches the election's timeouts while a member has no leader and its syncs are slow, since each vote waits for one or two of them. This changes
 * only when a member stands and when it gives an election up. One thread reviews it, and any may ask.
 */
final class ElectionPace {
    private static final int SYNCS_PER_TIMEOUT = 3;

    /** A member may sleep through a whole timeout after its disk has come back. So it goes beyond this part only after two slow syncs in a row. */
    private static final int TIMEOUTS_PER_DISK_PATIENCE = 3;

    private final RaftServer.Division division;
    private final MemberTuning tuning;
    private final DiskPace disk;

    /** Ratis fixes its timeouts when it starts. Only those of a first election does it read anew, while this private flag is set. */
    private final AtomicBoolean isFirstElection;

    private volatile Duration timeout;

    ElectionPace(RaftServer.Division division, MemberTuning tuning, DiskPace disk) {
        this.division = division;
        this.tuning = tuning;
        this.disk = disk;
        timeout = tuning.electionTimeout();
        try {
            Field flag = division.getClass().getDeclaredField("firstElectionSinceStartup");
            flag.setAccessible(true);
            isFirstElection = (AtomicBoolean) flag.get(division);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this version of Ratis keeps its timeouts otherwise", e);
        }
    }

    /** Returns the least time that an election has at present. */
    Duration timeout() {
        return timeout;
    }

    boolean isStretched() {
        return !timeout.equals(tuning.electionTimeout());
    }

    /** Is to be called about ten times a second. */
    void review(boolean hasLeader) {
        Duration wanted = Comparators.max(tuning.electionTimeout(), hasLeader ? Duration.ZERO : timeForSyncs());
        if (wanted.compareTo(timeout) > 0) {
            timeout = wanted;
            RaftSettings.setFirstElectionTimeout(division.getRaftServer().getProperties(), wanted);
        } else if (isStretched() && wanted.equals(tuning.electionTimeout())) {
            timeout = wanted;
            isFirstElection.set(false);
        }
        if (isStretched()) {
            // Ratis clears it whenever the member becomes a follower, as after a split vote.
            isFirstElection.set(true);
        }
    }

    private Duration timeForSyncs() {
        Duration patience = tuning.diskPatience();
        Duration forLatest = disk.latestSync().multipliedBy(SYNCS_PER_TIMEOUT);
        Duration forLasting = disk.lastingSync().multipliedBy(SYNCS_PER_TIMEOUT);
        return Comparators.max(
                Comparators.min(forLatest, patience.dividedBy(TIMEOUTS_PER_DISK_PATIENCE)),
                Comparators.min(forLasting, patience));
    }
}
