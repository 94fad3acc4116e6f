package org.reachline.explore;

import org.reachline.platform.failure.OrdinaryFault;

/** An attempt ended with no answer, through no fault of its task: it was suspended, or lost a node, link or file. */
public final class InterruptedAttemptException extends RuntimeException implements OrdinaryFault {
    private final boolean ofFile;

    public InterruptedAttemptException(String message) {
        this(message, false);
    }

    public InterruptedAttemptException(String message, boolean ofFile) {
        super(message);
        this.ofFile = ofFile;
    }

    /** Whether a file that the task needs could not be written or read. Unlike a link, no attempt can do without that. */
    public boolean ofFile() {
        return ofFile;
    }
}
