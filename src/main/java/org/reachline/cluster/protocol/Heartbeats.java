package org.reachline.cluster.protocol;

/** How often each side of a session speaks, and what is made of its silence. */
public final class Heartbeats {
    public static final long WORKER_MILLIS = 500;
    public static final long LEADER_MILLIS = 900;

    /** A worker that has been silent for this long gets no new work. */
    public static final long QUIET_MILLIS = 1_200;

    /** A worker that has been silent for this long is given up, unless there are signs of overload. */
    public static final long DEAD_MILLIS = 3_000;

    /** A worker that has not heard the leader for this long looks for another. */
    public static final long LEADERLESS_MILLIS = 2_200;

    private Heartbeats() {}
}
