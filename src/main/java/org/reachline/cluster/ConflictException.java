package org.reachline.cluster;

/** A refusal that waiting does not change: the request does not fit the cluster's jobs or nodes. */
public final class ConflictException extends RefusedException {
    public ConflictException(String message) {
        super(message);
    }
}
