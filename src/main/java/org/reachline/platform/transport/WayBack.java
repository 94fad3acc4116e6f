package org.reachline.platform.transport;

/**
 * Sends to a sender's listener over the link that its message came by, from any thread and for as long as that link
 * lasts. After that it drops what it is given.
 */
@FunctionalInterface
public interface WayBack {
    void accept(byte[] payload);

    /** Tells whether the link has been closed, by either end. */
    default boolean closed() {
        return false;
    }
}
