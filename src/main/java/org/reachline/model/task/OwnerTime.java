package org.reachline.model.task;

/**
 * Where the time of a search's threads went, added up over all that own states, since the task last started or
 * resumed. It is elapsed time, so a pause counts towards whatever it interrupts. Composing and tracing are left out.
 *
 * @param searchingMillis expanding and counting states
 * @param batchMillis writing, sending and reading batches, for other owners or for checkpoints
 * @param waitingMillis having nothing to do
 */
public record OwnerTime(long searchingMillis, long batchMillis, long waitingMillis) {
    public static final OwnerTime NONE = new OwnerTime(0, 0, 0);

    public OwnerTime plus(OwnerTime other) {
        return new OwnerTime(
                searchingMillis + other.searchingMillis,
                batchMillis + other.batchMillis,
                waitingMillis + other.waitingMillis);
    }

    public long totalMillis() {
        return searchingMillis + batchMillis + waitingMillis;
    }
}
