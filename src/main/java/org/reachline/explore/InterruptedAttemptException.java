package org.reachline.explore;

/** An attempt ended with no answer, through no fault of its task: it was suspended, or lost a node, link or file. */
public final class InterruptedAttemptException extends RuntimeException {
    public InterruptedAttemptException(String message) {
        super(message);
    }
}
