package org.reachline.cluster;

import java.time.Duration;
import java.time.Instant;
import java.util.Optional;

/** No job has this id: it was never submitted, is no longer kept, or is on a disk that the catalog lacks. */
public final class UnknownJobException extends RuntimeException {
    private static final String START = "no such job: ";

    private final Duration retention;

    public UnknownJobException(String job) {
        this(job, Duration.ZERO);
    }

    private UnknownJobException(String job, Duration retention) {
        super(START + job);
        this.retention = retention;
    }

    /** {@code olderDisk} is when a disk last changed on which the catalog is known to have started. */
    public UnknownJobException(String job, Optional<Instant> olderDisk, Duration retention) {
        this(
                job
                        + olderDisk
                                .map(changed ->
                                        ", but it may be missing: the catalog has started on an older disk, and lost jobs that were acknowledged after "
                                                + changed + ". Ask the operator whether the later disk has been merged")
                                .orElse(""),
                retention);
    }

    /** Takes over what another process has said of a job. A proxy may have said something else. */
    public static UnknownJobException asTold(String job, String message, Duration retention) {
        return new UnknownJobException(message.startsWith(START) ? message.substring(START.length()) : job, retention);
    }

    /** Returns for how long jobs are kept at least. It is zero if that is not known. */
    public Duration retention() {
        return retention;
    }
}
