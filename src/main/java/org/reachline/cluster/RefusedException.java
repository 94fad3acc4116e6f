package org.reachline.cluster;

/** The cluster will not take a job. The message says why. */
public final class RefusedException extends RuntimeException {
    public RefusedException(String message) {
        super(message);
    }
}
