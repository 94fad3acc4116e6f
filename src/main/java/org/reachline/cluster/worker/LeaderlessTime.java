package org.reachline.cluster.worker;

/**
 * How long a worker has gone without a leader, in all. A silence counts from its beginning, once it is too long for a leader that is well.
 *
 * @param earlierMillis the silences that have ended
 * @param usualMillis the longest silence that does not count
 */
record LeaderlessTime(long earlierMillis, long heardMillis, long usualMillis) {
    LeaderlessTime hearing(long nowMillis, long nextUsualMillis) {
        return new LeaderlessTime(totalMillis(nowMillis), nowMillis, nextUsualMillis);
    }

    boolean isPassing(long nowMillis) {
        return nowMillis - heardMillis >= usualMillis;
    }

    long totalMillis(long nowMillis) {
        return earlierMillis + (isPassing(nowMillis) ? nowMillis - heardMillis : 0);
    }
}
