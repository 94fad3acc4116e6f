package org.reachline.cluster;

/** The cluster does not admit the request's token. */
public final class EndedTokenException extends RuntimeException {
    public EndedTokenException() {
        super(
                "this token has been revoked, has expired, has ended with a recovery or a restore, or is not this cluster's");
    }
}
