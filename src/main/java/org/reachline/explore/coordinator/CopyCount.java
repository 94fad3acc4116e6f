package org.reachline.explore.coordinator;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.reachline.explore.message.SearchParty;
import org.reachline.explore.shard.StateSpace;

/**
 * Says on how many nodes a checkpoint's files lie. Two lose some file to about a third of all faults that take three nodes of nine. Most
 * searches then make just those shards again. An untimed one can do so only while its history lasts, so it pays for a third copy once much is at
 * stake, or once it has met such a fault. See {@code journal/recovering-a-share.md}.
 */
final class CopyCount {
    private static final int USUAL = 2;
    private static final int MOST = 3;

    /** A smaller group that loses two nodes at once has lost most of its tables too. */
    private static final int LEAST_NODES_FOR_MOST = 5;

    // For how long each owner must have worked.
    private static final long LEAST_NANOS_FOR_STATES = TimeUnit.MINUTES.toNanos(3);
    private static final long LEAST_NANOS_FOR_MANIFEST = TimeUnit.SECONDS.toNanos(10);

    private CopyCount() {}

    /** Nothing can be loaded without the manifest, and it is small. */
    static int ofManifest(List<SearchParty> owners, long busyNanos, boolean losesSeveralNodes) {
        return of(owners, losesSeveralNodes || busyNanos >= LEAST_NANOS_FOR_MANIFEST * owners.size());
    }

    static int ofStates(StateSpace space, List<SearchParty> owners, long busyNanos, boolean losesSeveralNodes) {
        return of(
                owners,
                !space.refiresFromTables()
                        && (losesSeveralNodes || busyNanos >= LEAST_NANOS_FOR_STATES * owners.size()));
    }

    private static int of(List<SearchParty> owners, boolean worthMore) {
        return worthMore && SearchParty.nodesOf(owners).size() >= LEAST_NODES_FOR_MOST ? MOST : USUAL;
    }

    /** Whether a checkpoint was saved with the most copies. */
    static boolean isMostIn(Manifest saved) {
        return !saved.ranges().isEmpty()
                && 2
                                * saved.ranges().stream()
                                        .filter(range -> range.holders().size() >= MOST)
                                        .count()
                        > saved.ranges().size();
    }
}
