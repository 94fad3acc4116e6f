package org.reachline.explore.coordinator;

/** What a search has learnt by running out of memory on one node of its group. It only ever moves down this list. */
enum Crowding {
    /** It takes as many owners as it can keep busy, and deals its shards by their work. */
    NONE,

    /** Its states do not fit on few nodes, so it takes all members. */
    NEEDS_ALL_NODES,

    /** It also gives each node a part of every group of shards, by its memory. That is slower, but fills all alike. */
    NEEDS_EQUAL_PARTS
}
