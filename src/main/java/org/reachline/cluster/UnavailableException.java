package org.reachline.cluster;

/** The cluster cannot answer now. The request may or may not have taken effect, and can be repeated. */
public final class UnavailableException extends RuntimeException {
    public UnavailableException(String message) {
        super(message);
    }
}
