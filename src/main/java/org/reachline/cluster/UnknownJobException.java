package org.reachline.cluster;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Optional;

/** No job has this id: it was never submitted, is no longer kept, or is on a disk that the catalog lacks. */
public final class UnknownJobException extends RuntimeException {
    private static final String START = "no such job: ";

    private final Duration retention;
    private final boolean lost;

    public UnknownJobException(String job) {
        this(job, Duration.ZERO, false);
    }

    private UnknownJobException(String job, Duration retention, boolean lost) {
        super(START + job);
        this.lost = lost;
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
                retention,
                false);
    }

    /** Takes over what another process has said of a job. A proxy may have said something else. */
    public static UnknownJobException asTold(String job, String message, Duration retention) {
        return new UnknownJobException(
                message.startsWith(START) ? message.substring(START.length()) : job, retention, false);
    }

    /** Stands for a job that cannot have expired. */
    public static UnknownJobException lostSince(String job, Instant acknowledged) {
        return new UnknownJobException(
                "%s, though the cluster acknowledged it at %s, and it cannot have expired. The catalog has gone back to an older disk or backup. Tell the operator: the jobs return with the later disk, and tokens that were revoked since may work again"
                        .formatted(job, acknowledged.truncatedTo(ChronoUnit.SECONDS)),
                Duration.ZERO,
                true);
    }

    /** Whether the cluster is known to be at fault, and not the id. */
    public boolean isLost() {
        return lost;
    }

    /** Returns for how long all jobs have been kept at least. It is zero if that is not known. */
    public Duration retention() {
        return retention;
    }
}
