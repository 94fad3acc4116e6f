package org.reachline.cluster;

/** A client has given up on a request that a member may have received. */
public final class LostReplyException extends UnavailableException {
    public LostReplyException(UnavailableException failure) {
        super(String.valueOf(failure.getMessage()));
    }
}
