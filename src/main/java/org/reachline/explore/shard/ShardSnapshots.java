package org.reachline.explore.shard;

import com.google.common.collect.Iterators;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Iterator;
import java.util.Optional;
import java.util.function.Function;

/** One owner's states as the batches of a checkpoint, which any owner can {@link ShardExchange#absorb}. Used by the owner's thread. */
public interface ShardSnapshots {
    /**
     * Returns the next batch of this owner's log, if it keeps one. The log is part of every later checkpoint, so that a
     * snapshot need not repeat what it holds.
     *
     * @param evenIfSmall whether to end a batch that still has room
     */
    default Optional<byte[]> takeLogged(boolean evenIfSmall) {
        return Optional.empty();
    }

    /** Says that the log has been given up, and begins anew. */
    default void restartLog() {}

    /** Returns the batches that the log lacks since then, on the same terms as {@link #snapshot()}. The caller adds them all to it. */
    default Iterator<byte[]> takeUnlogged() {
        return Collections.emptyIterator();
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

    /** Tells how much each shard holds, for {@link StateSpace#divideByWeight}, if that has a use for it. */
    default Optional<Sample> weigh() {
        return Optional.empty();
    }
}
