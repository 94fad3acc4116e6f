package org.reachline.platform.transport;

/** A node and where it listens. Nodes with the same {@code machine} fail together. */
public record Peer(String name, String host, int port, String machine) {}
