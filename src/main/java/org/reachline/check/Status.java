package org.reachline.check;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** Where a job stands. */
public enum Status {
    QUEUED,
    RUNNING,
    COMPLETE,
    STOPPED,
    INVALID,
    REFUSED,
    FAILED,
    CANCELLED;

    /** Returns the word that users see. */
    @JsonValue
    public String word() {
        return name().toLowerCase(Locale.ROOT);
    }
}
