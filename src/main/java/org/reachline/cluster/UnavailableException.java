package org.reachline.cluster;

/** The cluster cannot answer now. The request may or may not have taken effect, and can be repeated. */
public sealed class UnavailableException extends RuntimeException permits LostReplyException, LostJobException {
    public UnavailableException(String message) {
        super(message);
    }
}
