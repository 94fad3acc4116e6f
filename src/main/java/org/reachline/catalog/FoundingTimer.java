package org.reachline.catalog;

import com.google.common.base.Stopwatch;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.MemberStanding;
import org.reachline.catalog.raft.MemberTuning;

/**
 * Tells a member when to found a group. Founding at the wrong time costs time and nothing else, so this goes by timeouts.
 * The members wait in the order of their names, so that one whose disk hangs is passed over. For one thread.
 */
final class FoundingTimer {
    private static final int TIMEOUTS_FOR_ELECTION = 8;
    private static final int TIMEOUTS_FOR_FOUNDER = 3;
    private static final int MOST_TIMEOUTS_AFTER_FAILURES = 4;
    private static final int MOST_DOUBLINGS = 6;

    /** Seeding and opening a copy, or an election, take about as many syncs as so many requests. */
    private static final int REQUESTS_PER_FOUNDING = 10;

    private enum Stage {
        /** Enough members run for an election. */
        ELECTING,
        /** Enough members are pledged to one group, and some are at work on their copies, or elect with slow syncs. */
        COPYING,
        PLEDGED,
        IDLE
    }

    private record Situation(Stage stage, List<Long> pledges) {}

    private final MemberTuning tuning;
    private final Stopwatch unchanged = Stopwatch.createUnstarted();
    private @Nullable Situation situation;
    private int foundings;
    private int slowCopies;

    FoundingTimer(MemberTuning tuning) {
        this.tuning = tuning;
    }

    /** Is to be called while there is a leader. */
    void reset() {
        situation = null;
        foundings = 0;
        slowCopies = 0;
    }

    /** Is to be called while a member is silent. */
    void hold() {
        situation = null;
    }

    /** Tells whether nothing has changed for long enough. The rank is this member's place among the members. */
    boolean isDue(Census census, Group members, int rank) {
        Situation now = situationIn(census, members);
        if (!now.equals(situation)) {
            situation = now;
            unchanged.reset().start();
        }
        Duration timeout = tuning.electionTimeout();
        Duration patience = switch (now.stage()) {
            case ELECTING -> timeout.multipliedBy(TIMEOUTS_FOR_ELECTION);
            // A large copy may need any time, and a disk that hangs looks the same.
            case COPYING ->
                tuning.diskPatience()
                        .multipliedBy(1L << Math.min(slowCopies, MOST_DOUBLINGS))
                        .plus(census.slack().multipliedBy(REQUESTS_PER_FOUNDING));
            case PLEDGED -> timeout.multipliedBy(TIMEOUTS_FOR_FOUNDER);
            case IDLE -> Duration.ZERO;
        };
        int turn = rank + Math.min(foundings, MOST_TIMEOUTS_AFTER_FAILURES);
        if (unchanged.elapsed().compareTo(patience.plus(timeout.multipliedBy(turn))) < 0) {
            return false;
        }
        foundings++;
        slowCopies += now.stage() == Stage.COPYING ? 1 : 0;
        situation = null;
        return true;
    }

    private static Situation situationIn(Census census, Group members) {
        List<MemberStanding> standings = members.members().stream()
                .flatMap(node -> census.of(node).stream())
                .toList();
        List<Long> pledges = standings.stream().map(MemberStanding::pledge).toList();
        if (census.electable().findAny().isPresent()) {
            boolean isSlow = standings.stream().anyMatch(member -> member.run() != null && member.busy());
            return new Situation(isSlow ? Stage.COPYING : Stage.ELECTING, pledges);
        }
        boolean enough = pledges.stream()
                .anyMatch(group -> group != 0 && Collections.frequency(pledges, group) > pledges.size() / 2);
        if (!enough) {
            return new Situation(
                    standings.stream().anyMatch(FoundingTimer::waits) ? Stage.PLEDGED : Stage.IDLE, pledges);
        }
        return new Situation(
                standings.stream().anyMatch(MemberStanding::busy) ? Stage.COPYING : Stage.PLEDGED, pledges);
    }

    private static boolean waits(MemberStanding member) {
        return member.pledge() != 0 && member.run() == null;
    }
}
