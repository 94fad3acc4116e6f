package org.reachline.explore.message;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.fasterxml.jackson.annotation.JsonFormat;
import org.reachline.model.task.OwnerTime;

/**
 * Where some owners' time went, added up. Pauses of the JVM, and the work of links that share an owner's core, count towards
 * whatever they interrupt.
 *
 * @param searchingNanos expanding and counting states
 * @param batchNanos writing, sending and reading batches
 * @param waitingNanos having nothing to do
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record TimeAccount(long searchingNanos, long batchNanos, long waitingNanos) {
    public static final TimeAccount NONE = new TimeAccount(0, 0, 0);

    public TimeAccount plus(TimeAccount other) {
        return new TimeAccount(
                searchingNanos + other.searchingNanos,
                batchNanos + other.batchNanos,
                waitingNanos + other.waitingNanos);
    }

    public OwnerTime inMillis() {
        return new OwnerTime(
                NANOSECONDS.toMillis(searchingNanos),
                NANOSECONDS.toMillis(batchNanos),
                NANOSECONDS.toMillis(waitingNanos));
    }

    public long busyNanos() {
        return searchingNanos + batchNanos;
    }
}
