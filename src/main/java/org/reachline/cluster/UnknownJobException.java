package org.reachline.cluster;

import java.time.Instant;

/** No job has this id: it was never submitted, is no longer kept, or is on a disk that the catalog lacks. */
public final class UnknownJobException extends RuntimeException {
    private static final String START = "no such job: ";

    public UnknownJobException(String job) {
        super(START + job);
    }

    public UnknownJobException(String job, Instant olderDisk) {
        this(job
                + ", but it may be missing: the catalog has started on an older disk, and lost jobs that were acknowledged after "
                + olderDisk + ". Ask the operator whether the later disk has been merged");
    }

    /** Takes over what another process has said of a job. A proxy may have said something else. */
    public static UnknownJobException asTold(String job, String message) {
        return new UnknownJobException(message.startsWith(START) ? message.substring(START.length()) : job);
    }
}
