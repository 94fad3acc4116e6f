package org.reachline.check.plan;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.reachline.compose.SavedCount;
import org.reachline.platform.failure.OptionalWork;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.store.PiecewiseStore;
import org.reachline.platform.store.Store;
import org.reachline.platform.store.StoreUnreachableException;

/**
 * The last few saves of one task's composition in the store. Thread-safe; calls block.
 *
 * <p>A save has pieces on many nodes, so a fault that takes several nodes often takes both copies of some piece. The saves before it lie
 * on other nodes, and the latest whole one then stands in.
 */
final class SavedCounts {
    private static final String WHAT = "a saved composition";
    private static final byte[] KIND = "count 4 ".getBytes(StandardCharsets.US_ASCII);
    private static final int SLOTS = 4;

    /** Has the number of searches for traces that have begun and not ended. */
    private static final int SLOT_OF_SEARCHES = SLOTS;

    /** The loss of three nodes in seven takes one piece in seven, so there should be few. It is near the most that the store takes. */
    private static final int PIECE_BYTES = 24 << 20;

    private final Store store;
    private final Store pieces;
    private final byte[] task;
    private final AtomicInteger nextNumber = new AtomicInteger();
    private volatile boolean tracing;

    /** A save, and how many came before it. */
    record Numbered(int number, SavedCount count) {}

    SavedCounts(Store store, byte[] task) {
        this.store = store;
        this.task = task;
        pieces = new PiecewiseStore(store, PIECE_BYTES);
    }

    /**
     * Returns the latest whole save. Those that are added from then on count as later.
     *
     * @param likely whether there is reason to expect one. Most tasks have none, and a thorough search asks many nodes.
     */
    Optional<SavedCount> latest(boolean likely) {
        if (!likely
                && IntStream.range(0, SLOTS)
                        .noneMatch(slot -> store.getLatest(key(slot)).isPresent())) {
            return Optional.empty();
        }
        Optional<Numbered> latest = IntStream.range(0, SLOTS)
                .mapToObj(slot -> OptionalWork.attempt(WHAT, () -> search(slot)))
                .flatMap(Optional::stream)
                .reduce((one, other) -> one.number() > other.number() ? one : other);
        latest.ifPresent(save -> nextNumber.set(save.number() + 1));
        return latest.map(Numbered::count);
    }

    /** Replaces the oldest save. */
    void add(SavedCount count) {
        int number = nextNumber.getAndIncrement();
        pieces.put(key(number % SLOTS), Cbor.write(new Numbered(number, count)));
    }

    /** Notes that a search for traces begins. Returns how many were noted before it and never {@link #endTracing ended}, as far as the store knows. */
    int beginTracing() {
        tracing = true;
        int lost = OptionalWork.attempt(
                        WHAT, () -> store.search(key(SLOT_OF_SEARCHES)).map(Ints::fromByteArray))
                .orElse(0);
        noteSearches(lost + 1);
        return lost;
    }

    /** Notes that the composition has ended by itself, so that a later check of the task starts afresh. */
    void endTracing() {
        if (tracing) {
            noteSearches(0);
        }
    }

    private void noteSearches(int count) {
        var _ = OptionalWork.run(WHAT, () -> store.put(key(SLOT_OF_SEARCHES), Ints.toByteArray(count)));
    }

    /** A save is read just after nodes have come and gone, when a piece may be with neither of the nodes that should now hold it. */
    private Optional<Numbered> search(int slot) {
        try {
            return pieces.search(key(slot)).map(bytes -> Cbor.read(bytes, Numbered.class));
        } catch (StoreUnreachableException _) {
            return Optional.empty();
        }
    }

    private byte[] key(int slot) {
        return Bytes.concat(KIND, new byte[] {(byte) slot}, task);
    }
}
