package org.reachline.explore.tables;

/** Tells the batches of sets apart. */
public final class BatchKinds {
    private BatchKinds() {}

    public static boolean isOfRuns(byte[] batch) {
        return batch[0] == BatchWriter.ALONE + 1 && batch[1] == BatchWriter.OF_RUNS;
    }
}
