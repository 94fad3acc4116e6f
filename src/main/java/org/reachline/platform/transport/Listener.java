package org.reachline.platform.transport;

/** Takes a topic's one-way messages, on an I/O thread, and must not block. */
@FunctionalInterface
public interface Listener {
    void hear(byte[] payload, WayBack wayBack);
}
