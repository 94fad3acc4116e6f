package org.reachline.platform.transport;

/** The part of a node that a message is for. */
public enum Topic {
    EXPLORE,
    SEGMENTS,
    STORE,
    SCHEDULE,
    CATALOG,
    LEFTOVERS,
    EXPORT
}
