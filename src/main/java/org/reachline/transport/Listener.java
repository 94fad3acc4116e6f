package org.reachline.transport;

import java.util.function.Consumer;

/** Takes a topic's one-way messages, on an I/O thread, and must not block. */
@FunctionalInterface
public interface Listener {
    /**
     * Takes a message.
     *
     * @param wayBack sends to the sender's listener over the link that the message came by, from any thread and for as
     *     long as that link lasts; after that it drops what it is given
     */
    void hear(byte[] payload, Consumer<byte[]> wayBack);
}
