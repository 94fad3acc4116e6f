package org.reachline.catalog.raft;

import java.time.Duration;

/**
 * A member's pace.
 *
 * @param electionTimeout the least silence of a leader after which a member stands for election
 * @param snapshotAfterBytes the least space that a snapshot frees, in the log and in files of values
 * @param checkEvery how often a running member checks files, and how long reads must fail before that is damage. A
 *     minute checks a full catalog about three times a day.
 * @param diskPatience how long a member's disk may stand still before it leaves the lead to the others
 */
public record MemberTuning(
        Duration electionTimeout, long snapshotAfterBytes, Duration checkEvery, Duration diskPatience) {
    public static final MemberTuning DEFAULT = new MemberTuning(Duration.ofMillis(1200), 16 << 20);

    public MemberTuning(Duration electionTimeout, long snapshotAfterBytes) {
        this(electionTimeout, snapshotAfterBytes, Duration.ofMinutes(1));
    }

    public MemberTuning(Duration electionTimeout, long snapshotAfterBytes, Duration checkEvery) {
        this(electionTimeout, snapshotAfterBytes, checkEvery, Duration.ofSeconds(30));
    }
}
