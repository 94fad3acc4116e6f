package org.reachline.catalog.raft;

import java.time.Duration;

/**
 * A member's pace.
 *
 * @param electionTimeout the least silence of a leader after which a member stands for election
 * @param snapshotAfterBytes the least space that a snapshot frees, in the log and in files of values
 */
public record Tuning(Duration electionTimeout, long snapshotAfterBytes) {
    public static final Tuning DEFAULT = new Tuning(Duration.ofMillis(1200), 16 << 20);
}
