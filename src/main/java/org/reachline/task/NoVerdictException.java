package org.reachline.task;

/** A task cannot be answered. The message is for the user. */
public final class NoVerdictException extends RuntimeException {
    /** Why not. Only a lack of memory or disk can be cured by other or more nodes. */
    public enum Reason {
        UNBOUNDED,
        TOKEN_OVERFLOW,
        STATE_LIMIT,
        OUT_OF_MEMORY,
        DISK_FULL,
        OVER_BUDGET,
        CANCELLED
    }

    private final Reason reason;

    public NoVerdictException(Reason reason, String message) {
        super(message);
        this.reason = reason;
    }

    public Reason reason() {
        return reason;
    }
}
