package org.reachline.explore.shard;

import java.util.Optional;

/**
 * Looks far ahead of a narrow search, for an encoding that has {@link Stretches}. It works a slice at a time, and its
 * course depends on the task alone. One thread uses it at a time.
 */
public interface Scout extends AutoCloseable {
    /** Does a bounded amount of work, and returns whether more is left. */
    boolean advance();

    /** No work is left. Returns the encoding with which the search should start again, if it should. */
    Optional<byte[]> encoding();

    /** Whether the search's checkpoints so far can be loaded under that encoding. */
    default boolean suitsCheckpoints() {
        return false;
    }

    @Override
    void close();
}
