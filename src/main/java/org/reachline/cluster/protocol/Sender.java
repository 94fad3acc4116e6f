package org.reachline.cluster.protocol;

/** Where a packet came from. */
@FunctionalInterface
public interface Sender {
    /** Sends a packet back the same way, which opens no link. It may be lost. */
    void answer(Packet packet);

    /** Tells whether that way has been closed, as it is at once when the sender's process ends. */
    default boolean broken() {
        return false;
    }
}
