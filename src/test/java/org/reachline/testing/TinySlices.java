package org.reachline.testing;

import org.reachline.explore.shard.StoredSlices;

/** Makes the searches backwards through a small model use the disk as those through a large one do. */
public final class TinySlices {
    private TinySlices() {}

    /** Returns the same slices, each to be divided into at least so many pieces, for an owner that may keep nothing in memory. */
    public static StoredSlices of(StoredSlices stored, int pieces) {
        return new StoredSlices(
                stored.counted(),
                stored.slices().stream()
                        .map(slice -> new StoredSlices.Content(slice.batches(), Math.max(pieces, slice.pieces())))
                        .toList(),
                stored.files(),
                stored.map(),
                stored.tree(),
                stored.owners(),
                stored.self(),
                0);
    }
}
