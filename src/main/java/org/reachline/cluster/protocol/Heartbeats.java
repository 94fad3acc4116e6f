package org.reachline.cluster.protocol;

/**
 * How often each side of a session speaks, and what is made of its silence.
 *
 * @param slackMillis is added to every one of these times, so that heartbeats take little of a large cluster's leader
 */
public record Heartbeats(long slackMillis) {
    /** The pace of a small cluster. */
    public static final Heartbeats BRISK = new Heartbeats(0);

    private static final int NODES_PER_STEP = 100;
    private static final long SLACK_PER_STEP_MILLIS = 125;
    private static final long MOST_SLACK_MILLIS = 1_000;

    /** Returns the pace for this many nodes. */
    public static Heartbeats of(int nodes) {
        return new Heartbeats(Math.min(MOST_SLACK_MILLIS, nodes / NODES_PER_STEP * SLACK_PER_STEP_MILLIS));
    }

    public long workerMillis() {
        return 500 + slackMillis;
    }

    public long leaderMillis() {
        return 900 + slackMillis;
    }

    /** A worker that has been silent for this long gets no new work. */
    public long quietMillis() {
        return 1_200 + slackMillis;
    }

    /** A worker that has not heard the leader for this long looks for another. */
    public long leaderlessMillis() {
        return 2_200 + slackMillis;
    }
}
