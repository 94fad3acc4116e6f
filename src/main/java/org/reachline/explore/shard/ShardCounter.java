package org.reachline.explore.shard;

import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.reachline.states.graph.Tally;
import org.reachline.states.markings.MarkingDiagram;
import org.reachline.states.part.PackedPart;

/** What one owner gives once the search is over: its counts, and its states in the forms that later work needs. Used by the owner's thread. */
public interface ShardCounter {
    /**
     * Counts some states and edges, once nothing is pending anywhere. Returns a tally for each configuration when it
     * has counted all.
     */
    Optional<List<Tally>> countSome();

    /** Asks, before counting begins, for diagrams of the markings, unless those are too many or take too many bytes. */
    default void listWhileCounting(long mostMarkings, int mostBytes) {}

    /** Says that {@link #parts} will follow {@link #markingLists}, so that the two can share their work. */
    default void expectParts() {}

    /** Returns diagrams of all this owner's markings once they are counted, if they were asked for and could be made. */
    default Optional<List<MarkingDiagram>> markingLists() {
        return Optional.empty();
    }

    /**
     * Returns parts that hold each of this owner's states once. They are counted, and nothing changes until the last part has been taken.
     * If it fails, these shards can still be used.
     */
    Iterator<PackedPart> parts();

    /**
     * Returns the shards that take the place of these once all owners have counted, under the same map. It looks at every
     * marking. The files are the owner's, for what does not fit its memory. See {@link StateSpace#searchesBackward}.
     */
    default BackwardShards turnBackward(ShardMap map, int self, SpillFiles files) {
        throw new UnsupportedOperationException("these shards are searched only forwards");
    }
}
