package org.reachline.explore.shard;

import java.util.List;
import java.util.function.Consumer;
import org.reachline.model.State;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.states.part.PlacedPart;
import org.reachline.states.words.BlindSearch;

/**
 * The states that one owner holds: those it has visited, those that are pending, and those on their way to other owners.
 * One thread uses it, and every call does a bounded amount of work unless it says otherwise. It is an {@link ShardExchange} with the other owners,
 * gives {@link ShardSnapshots} for checkpoints, and is a {@link ShardCounter} at the end.
 *
 * <p>States leave and arrive in <i>batches</i>, whether they are successors, a shard that moves, or a checkpoint. Any
 * owner can take any batch: what it does not own, it passes on. Any method may throw {@link
 * org.reachline.platform.failure.NoVerdictException}, after which only {@link #takeSightings} and {@link #close} may be called.
 */
public interface Shards extends ShardExchange, ShardSnapshots, ShardCounter {

    /** Returns the work of expanding since the last call, for an {@link EncodingTrial}. A unit takes about 60 ns. */
    default long takeWork() {
        return 0;
    }

    /** Whether its tables near a size that one owner cannot address, whatever the memory. */
    default boolean outgrowsOneOwner() {
        return false;
    }

    /** Adds the task's entry states. */
    void addEntries();

    /**
     * Adds a reachable state that a scout has met, at the present depth. It ignores one that does not fit the encoding. See {@link Tuning#gainsByScouts}.
     */
    default void sow(State state) {}

    /** Returns a search that meets such states. */
    default BlindSearch newScout(MemoryAccount memory, long seed) {
        throw new UnsupportedOperationException("these shards gain nothing by scouts");
    }

    /**
     * Returns what takes in the parts of a whole graph, in place of a search. It passes on what this owner does not own. Every owner is asked for it,
     * and then seeks the goals as it counts. It may throw {@link org.reachline.states.graph.OutgrownException}. See {@link StateSpace#searchesBackward}.
     */
    default Consumer<PlacedPart> beginLoading() {
        throw new UnsupportedOperationException("these shards are only searched");
    }

    /** Returns the goals that were met since the last call. An owner tells of each goal once. */
    List<Sighting> takeSightings();

    /** Returns a sample of about this many edges. */
    Sample takeSample(int size);
}
