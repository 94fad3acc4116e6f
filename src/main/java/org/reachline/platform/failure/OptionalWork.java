package org.reachline.platform.failure;

import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.Supplier;
import org.reachline.platform.concurrent.Completions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs work that only saves time, so that its failure costs no verdict. A cancellation is passed on. Whatever the work was
 * changing when it failed must be dropped.
 */
public final class OptionalWork {
    private static final Logger LOG = LoggerFactory.getLogger(OptionalWork.class);

    private OptionalWork() {}

    /** Returns what the work gives, or nothing if it fails. {@code what} names it in the log. */
    public static <T> Optional<T> attempt(String what, Supplier<Optional<T>> work) {
        try {
            return work.get();
        } catch (RuntimeException | VirtualMachineError failure) {
            giveUp(what, failure);
            return Optional.empty();
        }
    }

    /** Takes note that some work has failed. Throws the failure if it is a cancellation. */
    public static void giveUp(String what, Throwable failure) {
        switch (Completions.unwrap(failure)) {
            case CancellationException interrupted -> throw interrupted;
            case NoVerdictException limit when limit.reason() == NoVerdictException.Reason.CANCELLED -> throw limit;
            case NoVerdictException limit -> LOG.debug("Going on without {}: {}", what, limit.getMessage());
            case Throwable fault -> {
                Defects.note(what, fault);
                LOG.warn("Going on without {}: {}", what, fault.toString());
            }
        }
    }

    /** Returns whether the work has been done. */
    public static boolean run(String what, Runnable work) {
        return attempt(what, () -> {
                    work.run();
                    return Optional.of(true);
                })
                .isPresent();
    }
}
