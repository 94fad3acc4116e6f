package org.reachline.explore.message;

/**
 * The counters of a subtree. All but {@code visited}, {@code frontier} and {@code bytesSent} start at 0 with each
 * layout.
 *
 * @param sent states sent to other workers, or waiting to leave
 * @param received states from other workers that have been through the visited set
 * @param visited states that their owners have in their visited sets
 * @param frontier logged states that are not expanded
 * @param unrestored logged states not yet sent to their owners under this layout
 * @param busiestNanos the longest time that one worker was busy
 * @param fullest the most states that one worker owns; only the debug log shows it, for measuring the balance
 */
public record Counts(
        long sent,
        long received,
        long visited,
        long frontier,
        long unrestored,
        long bytesSent,
        long busyNanos,
        long busiestNanos,
        long fullest) {
    public static final Counts NONE = new Counts(0, 0, 0, 0, 0, 0, 0, 0, 0);

    public Counts plus(Counts other) {
        return new Counts(
                sent + other.sent,
                received + other.received,
                visited + other.visited,
                frontier + other.frontier,
                unrestored + other.unrestored,
                bytesSent + other.bytesSent,
                busyNanos + other.busyNanos,
                Math.max(busiestNanos, other.busiestNanos),
                Math.max(fullest, other.fullest));
    }

    /** Returns the states that are queued or in flight. */
    public long open() {
        return frontier + sent - received;
    }

    /** Whether no batch is in flight. This is sound only if each worker had stopped sending when it counted. */
    public boolean drained() {
        return sent == received;
    }
}
