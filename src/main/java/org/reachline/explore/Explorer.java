package org.reachline.explore;

import java.util.Set;

/**
 * One node's part in explicit exploration. Thread-safe, and no method blocks.
 *
 * <p>Only a group's first node is told to start. The others join when its messages reach them, and leave when it ends,
 * falls silent or is followed by a later attempt.
 */
public interface Explorer extends AutoCloseable {
    /** Starts an attempt whose first member is this node, from the newest checkpoint in the log that is still whole. */
    Exploration start(Assignment assignment, CheckpointLog checkpoints);

    /** Ends this node's part in a run's attempts up to this one, now, and frees their memory. */
    void abort(String run, long attempt);

    /** Returns the runs that have files on this node, or throws {@link java.io.UncheckedIOException}. */
    Set<String> storedRuns();

    /** Deletes this node's files of a run that will not be resumed. */
    void discard(String run);

    @Override
    void close();
}
