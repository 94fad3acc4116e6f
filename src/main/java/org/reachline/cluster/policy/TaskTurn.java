package org.reachline.cluster.policy;

/**
 * What a task has had of its present turn, or of its last while it waits.
 *
 * @param resumingMillis the time in which it restored a checkpoint, or did again what its last attempt had done
 * @param searchedMillis for how long it has searched since it last restored one
 * @param lostTurns how many times in a row it was suspended and saved no checkpoint
 */
public record TaskTurn(long resumingMillis, long searchedMillis, int lostTurns) {

    /** A task searches for this many times as long as it took to resume, so that most of a turn is gain. */
    private static final int SEARCHING_PER_RESUMING = 3;

    private static final int MOST_DOUBLINGS = 10;

    /** Whether a task that has run for so long has had its turn, which is no shorter than {@code leastMillis}. */
    boolean over(long runningMillis, long leastMillis) {
        return runningMillis >= millis(leastMillis)
                && searchedMillis >= lengthened(SEARCHING_PER_RESUMING * resumingMillis);
    }

    /** The same for a task that does not search. It may lose its turn's work, and then has a turn of twice the length. */
    boolean overWithoutSearch(long runningMillis, long leastMillis) {
        return runningMillis >= lengthened(leastMillis);
    }

    /** Returns about how long the turn lasts. */
    long millis(long leastMillis) {
        return Math.max(lengthened(leastMillis), resumingMillis + lengthened(SEARCHING_PER_RESUMING * resumingMillis));
    }

    /** A turn doubles with each that was lost, until it holds a checkpoint that the search takes by itself. */
    private long lengthened(long millis) {
        return millis << Math.min(lostTurns, MOST_DOUBLINGS);
    }
}
