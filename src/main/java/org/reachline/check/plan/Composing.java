package org.reachline.check.plan;

import java.util.concurrent.CompletableFuture;
import org.reachline.check.Answer;
import org.reachline.explore.Exploration;

/** A composition under way on a thread of its own, as an {@link Exploration} is on its workers. One thread uses it. */
interface Composing {
    /**
     * How far it has come.
     *
     * @param millis its processor time, apart from a usual preparation
     * @param states those known to exist. Until they are counted, those passed while waiting are among them.
     * @param countMillis how long it took to find them all, with its preparation, or 0 until it has
     * @param grownAtMillis when it last found more
     */
    record Standing(long millis, long states, long countMillis, long grownAtMillis) {
        /** Whether only edges, claims and paths are left to do. */
        boolean allKnown() {
            return countMillis > 0;
        }
    }

    /** Completes, with its answer or its failure, once its memory is free. */
    CompletableFuture<Answer> answer();

    Standing standing();

    /** Whether the search for some path has lacked memory, so that the answer may come without it. */
    boolean lackedMemoryForPaths();

    /** Makes it rest, or work on. It keeps its memory meanwhile. */
    void pause(boolean paused);

    /** Ends it, and waits until its memory is free. */
    void stop();
}
