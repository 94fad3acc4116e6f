package org.reachline.check;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** Where a job stands. */
public enum Status {
    QUEUED,
    RUNNING,
    COMPLETE,
    DECIDED,
    STOPPED,
    INVALID,
    REFUSED,
    FAILED,
    CANCELLED;

    /** Tells whether a job that has ended so has judged its model. Any other might get further in another run. */
    public boolean isAnswer() {
        return hasVerdicts() || this == STOPPED || this == INVALID;
    }

    /** Tells whether its result is a {@link Result.Judged}. */
    public boolean hasVerdicts() {
        return this == COMPLETE || this == DECIDED;
    }

    /** Returns the word that users see. */
    @JsonValue
    public String word() {
        return name().toLowerCase(Locale.ROOT);
    }
}
