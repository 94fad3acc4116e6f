package org.reachline.platform.failure;

import java.util.Optional;
import java.util.function.Supplier;

/** A task cannot be answered. The message is for the user. */
public class NoVerdictException extends RuntimeException {
    /** Why not. Only a lack of memory or disk can be cured by other or more nodes. */
    public enum Reason {
        UNBOUNDED,
        TOKEN_OVERFLOW,
        STATE_LIMIT,
        OUT_OF_MEMORY,
        DISK_FULL,
        OVER_BUDGET,
        CANCELLED,
        /** The search for standstills has too many switches and anytime steps to follow. The states may still be counted. */
        TOO_MANY_PATHS
    }

    private final Reason reason;

    public NoVerdictException(Reason reason, String message) {
        super(message);
        this.reason = reason;
    }

    /** Returns the answer of a search, or nothing if it has spent its budget. */
    public static <T> Optional<T> unlessOverBudget(Supplier<T> search) {
        try {
            return Optional.of(search.get());
        } catch (NoVerdictException failure) {
            if (failure.reason != Reason.OVER_BUDGET && failure.reason != Reason.TOO_MANY_PATHS) {
                throw failure;
            }
            return Optional.empty();
        }
    }

    public Reason reason() {
        return reason;
    }
}
