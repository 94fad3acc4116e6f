package org.reachline.cluster;

/** The cluster will not take a job. The message says why. */
public sealed class RefusedException extends RuntimeException
        permits ConflictException, ForbiddenException, TooLargeException {
    public RefusedException(String message) {
        super(message);
    }
}
