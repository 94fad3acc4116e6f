package org.reachline.cluster.jobs;

/**
 * What the jobs in the catalog take of each member's disk, and of the leader's heap. For one thread.
 *
 * <p>90,000 revisions with results of 10 kB take 2 GB of disk, 190 MB of the leader's heap and 83 MB of a follower's.
 * A new leader needs about 3 s more to read them.
 */
final class CatalogFootprint {
    /** A job's keys and its entry in the ledger, without its labels. */
    private static final int JOB_HEAP_BYTES = 1_500;

    /** A part's key, its size and its count of references. */
    private static final int PART_HEAP_BYTES = 300;

    private long diskBytes;
    private long heapBytes;

    void addJob(JobRecord job, int recordBytes) {
        diskBytes += recordBytes;
        heapBytes += heapBytes(job);
    }

    void addResult(int bytes) {
        diskBytes += bytes;
    }

    void removeJob(JobRecord job, long recordAndResultBytes) {
        diskBytes -= recordAndResultBytes;
        heapBytes -= heapBytes(job);
    }

    void addPart(int bytes) {
        diskBytes += bytes;
        heapBytes += PART_HEAP_BYTES;
    }

    void removePart(int bytes) {
        diskBytes -= bytes;
        heapBytes -= PART_HEAP_BYTES;
    }

    long diskBytes() {
        return diskBytes;
    }

    long heapBytes() {
        return heapBytes;
    }

    private static int heapBytes(JobRecord job) {
        return JOB_HEAP_BYTES
                + Character.BYTES
                        * (job.key().length()
                                + job.owner().length()
                                + job.model().length());
    }
}
