package org.reachline.catalog;

import com.google.common.base.Stopwatch;
import java.time.Duration;
import java.util.List;
import org.reachline.catalog.protocol.MemberStanding;
import org.reachline.catalog.protocol.Roster;
import org.reachline.catalog.raft.MemberTuning;
import org.reachline.platform.transport.Peer;

/** Tells a {@link Founder} when it has waited long enough for one member. For one thread. */
final class AbsentMember {
    /** By default about 10 s. Machines that start together mostly answer within that of each other. */
    private static final int TIMEOUTS_AWAITED = 8;

    private final MemberTuning tuning;
    private final Stopwatch unchanged = Stopwatch.createStarted();

    /** The processes of the other members, since the one has been silent. */
    private List<Long> processes = List.of();

    private boolean isOnlyOne;

    AbsentMember(MemberTuning tuning) {
        this.tuning = tuning;
    }

    /** Is to be called while there is a leader, or no member is silent. */
    void reset() {
        processes = List.of();
    }

    /**
     * Tells whether only one member is silent, and the others have long been too few running for an election. Of three members, the silent one and
     * one that resumes would be a majority. So there the wait is as long as any {@link Resumption} is possible.
     */
    boolean isOverdue(Census census, Roster roster, List<Peer> silent) {
        List<Peer> members = roster.group().members();
        List<Long> answering = members.stream()
                .flatMap(member -> census.of(member).stream())
                .map(MemberStanding::process)
                .toList();
        isOnlyOne = members.size() >= 3
                && answering.size() == members.size() - 1
                && silent.stream().allMatch(roster.group()::contains)
                && census.electable().findAny().isEmpty();
        if (!isOnlyOne || !answering.equals(processes)) {
            unchanged.reset().start();
        }
        processes = answering;
        Duration wait = members.size() == 3
                ? Resumption.LONGEST_BREAK
                : tuning.electionTimeout().multipliedBy(TIMEOUTS_AWAITED);
        return unchanged.elapsed().compareTo(wait) >= 0;
    }

    /** Tells whether the last look found just one member silent, and no election under way. */
    boolean isAwaited() {
        return isOnlyOne;
    }
}
