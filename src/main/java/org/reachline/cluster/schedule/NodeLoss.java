package org.reachline.cluster.schedule;

/**
 * What is known of the loss of a node.
 *
 * @param origin what may be at fault in place of its work: its machine, or only the node if the leader runs there too
 * @param member whether it is one of the catalog
 * @param inChild whether its work ran in a member's child process
 * @param jobs how many jobs had work on it
 */
record NodeLoss(
        String node,
        String origin,
        Cause cause,
        boolean member,
        boolean inChild,
        int jobs,
        long joinedMillis,
        long atMillis) {
    enum Cause {
        /** Its process was told to end. */
        STOPPED,
        /** Its process broke down, as its last words or its full heap show. */
        FAILED,
        /** A kill, a power cut and a partition look alike. */
        UNKNOWN
    }

    boolean failed() {
        return cause == Cause.FAILED;
    }

    boolean stopped() {
        return cause == Cause.STOPPED;
    }
}
