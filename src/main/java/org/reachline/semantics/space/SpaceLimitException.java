package org.reachline.semantics.space;

/** A component has more states or moves than can be listed. This says nothing about the model around it. */
public final class SpaceLimitException extends RuntimeException {
    public SpaceLimitException(String message) {
        super(message);
    }
}
