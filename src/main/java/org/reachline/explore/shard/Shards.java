package org.reachline.explore.shard;

import com.google.common.collect.Iterators;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.reachline.model.State;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.states.graph.Tally;
import org.reachline.states.markings.MarkingDiagram;
import org.reachline.states.part.PackedPart;
import org.reachline.states.part.PlacedPart;
import org.reachline.states.words.BlindSearch;

/**
 * The states that one owner holds: those it has visited, those that are pending, and those on their way to other owners.
 * One thread uses it, and every call does a bounded amount of work unless it says otherwise.
 *
 * <p>States leave and arrive in <i>batches</i>, whether they are successors, a shard that moves, or a checkpoint. Any
 * owner can take any batch: what it does not own, it passes on. Any method may throw {@link
 * org.reachline.platform.failure.NoVerdictException}, after which only {@link #takeSightings} and {@link #close} may be called.
 */
public interface Shards extends AutoCloseable {
    /** Receives a batch for the owner with an index. */
    @FunctionalInterface
    interface Outlet {
        void send(int owner, byte[] batch);

        /**
         * Whether, until the next {@link #assign}, that owner's present tables take in these batches in order, and none
         * after one that is lost. A batch may then refer to what earlier ones said.
         */
        default boolean keepsOrder() {
            return false;
        }
    }

    /**
     * Takes on a map, in which this owner has an index, or -1 if it is to own nothing. The shards that it loses become
     * outgoing. It is called before anything else, and may look at every state.
     */
    void assign(ShardMap map, int self);

    /**
     * Lets it expand, count and save on so many threads, until the next {@link #assign}. There is more than one only if it owns all
     * shards, in memory. See {@link StateSpace#usefulThreads}.
     */
    default void useThreads(int threads) {}

    /** Returns for how long those threads have worked since the last call, but for the caller's. */
    default long takeHelpedNanos() {
        return 0;
    }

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
     * Adds a reachable state that a scout has met, at the present depth. It ignores one that does not fit the encoding. See {@link StateSpace#gainsByScouts}.
     */
    default void sow(State state) {}

    /** Returns a search that meets such states. */
    default BlindSearch newScout(MemoryAccount memory, long seed) {
        throw new UnsupportedOperationException("these shards gain nothing by scouts");
    }



    void absorb(byte[] batch);

    /**
     * Returns what takes in the parts of a whole graph, in place of a search. It passes on what this owner does not own. Every owner is asked for it,
     * and then seeks the goals as it counts. It may throw {@link org.reachline.states.graph.OutgrownException}. See {@link StateSpace#searchesBackward}.
     */
    default Consumer<PlacedPart> beginLoading() {
        throw new UnsupportedOperationException("these shards are only searched");
    }

    /**
     * Expands some pending states, and returns false if there were none.
     *
     * @throws org.reachline.states.graph.OutgrownException if the encoding is too narrow; nothing more may then be expanded
     */
    boolean expand();

    /**
     * Until the next {@link #assign}, expands only what is pending or is absorbed, and its successors in the same group of shards. Markings that were
     * never expanded wait for a round that admits them.
     */
    default void beginRound(boolean admit) {}

    /** Returns the work since the round began. */
    default RoundWork roundWork() {
        return RoundWork.NONE;
    }

    /** Whether it is time for {@link #collectGarbage}. An owner that works in rounds collects by itself only if it must. */
    default boolean hasMuchGarbage() {
        return false;
    }

    /** Frees its garbage unless there is little. It may look at every state. */
    default void collectGarbage() {}

    /** Does some of the work that must precede a cut, other than sending, and returns false if there was none. */
    default boolean settle() {
        return false;
    }

    /** Whether {@link #settle} has nothing to do. Only then are the counts exact. */
    default boolean settled() {
        return true;
    }

    boolean hasOutgoing();

    /** Whether so much is outgoing that it should leave now. */
    boolean outgoingIsLarge();

    /** Whether its batches may shrink so much that compressing them costs less than sending what that saves. */
    default boolean hasLooseBatches() {
        return true;
    }

    /** Gives outgoing states away, at most a few megabytes of them. */
    void drain(Outlet outlet);

    /**
     * Returns the next batch of this owner's log, if it keeps one. The log is part of every later checkpoint, so that a
     * snapshot need not repeat what it holds.
     *
     * @param evenIfSmall whether to end a batch that still has room
     */
    default Optional<byte[]> takeLogged(boolean evenIfSmall) {
        return Optional.empty();
    }

    /** Returns batches that take the place of the whole log in one checkpoint, on the same terms as {@link #snapshot()}. */
    default Iterator<byte[]> inPlaceOfLog() {
        return Collections.emptyIterator();
    }

    /**
     * Returns batches that hold everything which the log does not. Nothing is outgoing, and nothing changes until the
     * last has been taken.
     */
    Iterator<byte[]> snapshot();

    /** Does the same, and passes each batch through a function, which any of its threads may call. The buffer holds the batch only during that call. */
    default <T> Iterator<T> snapshot(Function<ByteBuffer, T> pack) {
        return Iterators.transform(snapshot(), batch -> pack.apply(ByteBuffer.wrap(batch)));
    }

    /**
     * Counts some states and edges, once nothing is pending anywhere. Returns a tally for each configuration when it
     * has counted all.
     */
    Optional<List<Tally>> countSome();

    /**
     * Returns the shards that take the place of these once all owners have counted, under the same map. It looks at every
     * marking. The files are the owner's, for what does not fit its memory. See {@link StateSpace#searchesBackward}.
     */
    default BackwardShards turnBackward(ShardMap map, int self, SpillFiles files) {
        throw new UnsupportedOperationException("these shards are searched only forwards");
    }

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

    /** Returns the visited states of each configuration, in a new array. */
    long[] states();

    /** Returns how many markings have pending states. */
    long pendingMarkings();

    /** Guesses how much work can be done at once, in the unit of {@link StateSpace#usefulOwners}. */
    default long pendingWork() {
        return pendingMarkings();
    }

    long memoryBytes();

    /** Returns the goals that were met since the last call. An owner tells of each goal once. */
    List<Sighting> takeSightings();

    /** Returns a sample of about this many edges. */
    Sample takeSample(int size);

    /** Tells how much each shard holds, for {@link StateSpace#divideByWeight}, if that has a use for it. */
    default Optional<Sample> weigh() {
        return Optional.empty();
    }

    @Override
    void close();
}
