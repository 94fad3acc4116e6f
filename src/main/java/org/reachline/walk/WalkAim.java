package org.reachline.walk;

/**
 * The question that the walk in progress is meant to fail, if there is one. Such a walk is likely to show a failure, so it pays for its
 * own searches instead of waiting for {@link ProbeCredit}. Not thread-safe.
 */
final class WalkAim {
    private static final int NONE = -1;

    /** What the searches of one walk may spend in vain. */
    private static final long MOST_WORK = 500_000;

    private final WalkTargets targets;
    private final WalkFindings findings;
    private int question = NONE;
    private long work;

    WalkAim(WalkTargets targets, WalkFindings findings) {
        this.targets = targets;
        this.findings = findings;
    }

    void set(int newQuestion) {
        question = newQuestion;
        work = 0;
    }

    /** Returns what the searches have cost, in moves. */
    long clear() {
        question = NONE;
        return work / ProbeCredit.WORK_OF_A_MOVE;
    }

    boolean isSet() {
        return question != NONE;
    }

    boolean isMet() {
        return isSet() && findings.hasFailed(question);
    }

    boolean maySearch() {
        return work < MOST_WORK;
    }

    void spend(long moreWork) {
        work += moreWork;
    }

    /** Whether a failure with so many moves is of use. An aimed walk seeks only first failures, of kinds that have failed elsewhere. */
    boolean isWorthASearch(int other, int length) {
        return isSet()
                ? !findings.hasFailed(other)
                        && !findings.failedOfKind(targets.kind(other)).isEmpty()
                : findings.wants(other, length);
    }
}
