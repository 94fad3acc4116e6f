package org.reachline.cluster;

/** The request's token does not allow it. */
public final class ForbiddenException extends RefusedException {
    public ForbiddenException(String message) {
        super(message);
    }
}
