package org.reachline.explore.message;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import org.reachline.transport.Peer;

/** What a wave tells each worker to do before it reports. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Order {
    /** Creates the workers that have not been asked to join before. */
    record Join(Plan plan) implements Order {}

    /**
     * Forgets everything, and takes on an encoding and the segments of a checkpoint. An arrangement follows.
     *
     * @param holders the nodes that the segments name
     * @param newcomersOnly whether workers that have an encoding carry on as they are
     */
    record Reset(byte[] encoding, List<Adoption> adoptions, List<Peer> holders, boolean newcomersOnly)
            implements Order {}

    /** Takes on new owners for this many states. Restoring follows. */
    record Arrange(Layout layout, long states) implements Order {}

    /** Enters a phase, or stays in it. The lag is how long recent waves took to come back. */
    record Poll(Phase phase, long lagNanos) implements Order {}

    /** At a consistent cut: seals the logs, notes what is unexpanded, and starts making the segments durable. */
    record Cut() implements Order {}

    /** Notes each worker's load, with a sample of this many states. */
    record Survey(int sampleStates) implements Order {}

    /** Makes a worker the keeper of a checkpoint's segment, whose first {@code expanded} states need no expansion. */
    record Adoption(int keeper, StoredSegment segment, int expanded) {}

    /** What workers send. They take in batches in every phase. */
    enum Phase {
        /** Nothing. */
        HOLD,
        /** Every logged state that its owner's visited set lacks, once. */
        RESTORE,
        /** The successors of unexpanded states. */
        EXPLORE
    }
}
