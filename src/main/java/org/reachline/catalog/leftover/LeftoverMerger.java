package org.reachline.catalog.leftover;

import java.io.IOException;
import java.util.Optional;

/** Knows what the catalog's keys mean, and so what to take from a leftover. Each lead has its own. */
public interface LeftoverMerger {
    /** Tells whether a leftover's contents show that it has a past in common with this catalog, or hold nothing to take. */
    boolean recognizes(PagedTable leftover) throws IOException;

    /**
     * Blocks until all that the leftover adds is durable, as a majority has confirmed after the last comparison. May be
     * repeated after a failure at any point.
     *
     * @return why the leftover must not be deleted, if it holds something that can never be taken
     */
    Optional<String> merge(PagedTable leftover) throws IOException;

    MergeReceipts receipts();
}
