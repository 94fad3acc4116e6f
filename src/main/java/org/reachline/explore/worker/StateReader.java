package org.reachline.explore.worker;

/** Reads stored states into one worker's shards. Used by that worker's thread. */
interface StateReader {
    boolean finished();

    /** Takes in some states if they have arrived, and returns whether they had. */
    boolean advance();
}
