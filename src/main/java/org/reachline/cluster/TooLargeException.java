package org.reachline.cluster;

/** A refusal for the size of a job's files, which no later try can change. */
public final class TooLargeException extends RefusedException {
    public TooLargeException(String message) {
        super(message);
    }
}
