package org.reachline.cluster.policy;

import java.util.Locale;

/** How often a piece of work may fail before it is given up: a task, locally or on a cluster, or a job's driver. One thread uses it. */
public final class FailureBudget {
    private static final int ALLOWANCE = 60;

    /** The likelier a failure is to repeat, the more it costs. */
    public enum Failure {
        /** Whether the work ends its nodes is judged from the pattern of their losses, not from their number. */
        NODE_LOST(0),
        /** A link broke, or a node stopped answering. That is never the work's fault, and on one node it needs no link. */
        INTERRUPTED(0),
        /** A file broke, and other nodes may do better. */
        FILE_BROKEN(1),
        DISK_FULL(10),
        /** The node at fault is left out from now on, so this cannot repeat for ever. */
        DISK_TOO_SMALL(0),
        /** A driver broke down beside other work, which may be the cause. */
        DRIVER_CROWDED(12),
        /** A file broke, and there is no other disk to try. */
        INTERRUPTED_LOCALLY(20),
        STUCK(20),
        CRASHED(20),
        DRIVER_ALONE(30);

        private final int cost;

        Failure(int cost) {
            this.cost = cost;
        }

        /** Returns its cause in the metrics. */
        public String label() {
            Failure shown = switch (this) {
                case DISK_TOO_SMALL -> DISK_FULL;
                case FILE_BROKEN -> INTERRUPTED;
                default -> this;
            };
            return shown.name().toLowerCase(Locale.ROOT);
        }
    }

    private int spent;

    /** Records a failure, and tells whether the work may be tried again. */
    public boolean spend(Failure failure) {
        spent += failure.cost;
        return spent < ALLOWANCE;
    }

    /** Tells whether one more such failure would be the last. */
    public boolean endsWith(Failure failure) {
        return spent + failure.cost >= ALLOWANCE;
    }

    /** Forgets all failures, since the work has got further. */
    public void renew() {
        spent = 0;
    }
}
