package org.reachline.explore.coordinator;

import java.util.List;
import org.reachline.explore.message.Note;
import org.reachline.explore.message.StoredSegment;
import org.reachline.graph.Tally;
import org.reachline.transport.Peer;

/**
 * A checkpoint: everything that was logged, counted and found at one consistent cut.
 *
 * @param peers the nodes that hold its segments
 * @param ownerBits at most this many bits were found to share the states out evenly
 * @param handedOver whether it ended a suspended attempt, so that resuming it follows no failure
 */
record Manifest(
        byte[] encoding,
        List<StoredSegment> segments,
        List<Peer> peers,
        List<Note.Unexpanded> unexpanded,
        List<Tally> tallies,
        List<Note.Found> findings,
        long resumedStates,
        long bytesSent,
        int ownerBits,
        boolean handedOver) {
    /** Returns the checkpoint of a run that has done nothing. */
    static Manifest empty(byte[] encoding) {
        return new Manifest(
                encoding, List.of(), List.of(), List.of(), List.of(), List.of(), 0, 0, Integer.MAX_VALUE, true);
    }

    long states() {
        return segments.stream().mapToLong(StoredSegment::count).sum();
    }

    Manifest withSegments(List<StoredSegment> stored, List<Peer> holders) {
        return new Manifest(
                encoding,
                stored,
                holders,
                unexpanded,
                tallies,
                findings,
                resumedStates,
                bytesSent,
                ownerBits,
                handedOver);
    }
}
