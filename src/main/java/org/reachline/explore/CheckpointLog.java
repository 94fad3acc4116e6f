package org.reachline.explore;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The durable list of one run's checkpoints. An entry is a few hundred bytes that say where a manifest is. */
public interface CheckpointLog {
    /** How many of the newest entries a log keeps. */
    int KEPT = 3;

    /** Tells whether an entry stands for no checkpoint, but gives up all those before it. */
    static boolean givesUpEarlier(byte[] entry) {
        return entry.length == 0;
    }

    /** Returns the entries committed before this attempt began, newest first. */
    List<byte[]> entries();

    /** Completes once the entry is durable. Fails if a later attempt has begun. */
    CompletableFuture<Void> commit(byte[] entry);
}
