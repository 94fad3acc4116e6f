package org.reachline.explore.forward;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.Optional;
import org.reachline.explore.shard.SenderLog;
import org.reachline.explore.tables.MarkingStore;
import org.reachline.explore.tables.ShardFunction;
import org.slf4j.LoggerFactory;

/**
 * One owner's part in a {@link org.reachline.explore.shard.ShardRepair} of sets. It sends the successors in the lost shards again from its
 * {@link SenderLog} if it can, and else finds them by {@link SetRefiring}. Used by the owner's thread.
 */
final class SetRepair {
    private final MarkingStore store;
    private final Expander expander;
    private final Router router;

    /** The shards that the latest repair has restored. */
    private BitSet lost = new BitSet();

    private final Deque<SetRefiring> refirings = new ArrayDeque<>();

    /** The batches of the log that it has yet to send again. */
    private Deque<byte[]> unreplayed = new ArrayDeque<>();

    SetRepair(MarkingStore store, Expander expander, Router router) {
        this.store = store;
        this.expander = expander;
        this.router = router;
    }

    void begin(BitSet lostShards) {

        router.log.beginRepair();
        store.expectRestoredAgain(true);
        // The sums of a group may have arrived without its markings.
        lostShards.stream().map(ShardFunction::groupOf).distinct().forEach(expander.counting::forget);
    }

    /** Takes the states of some shards from a batch of a checkpoint. */
    void restore(BitSet shards, byte[] batch) {
        router.onlyFor(shards, () -> router.absorb(batch));
    }

    void refire(int checkpointsBack, BitSet restored, BitSet empty) {
        lost = restored;

        // What led from an earlier checkpoint to the shards that it has just loaded was sent by another owner.
        router.log.returnTo(checkpointsBack);
        store.changes.returnTo(checkpointsBack);
        Optional<Deque<byte[]>> logged = router.log.since(1, restored);
        unreplayed = logged.orElseGet(ArrayDeque::new);
        if (!restored.isEmpty() && logged.isEmpty()) {
            LoggerFactory.getLogger(SetRepair.class)
                    .debug("no log reaches back to the checkpoint, so steps are fired again");
            refirings.add(new SetRefiring(store, expander, router, restored, true));
        }
        if (!empty.isEmpty()) {
            refirings.add(new SetRefiring(store, expander, router, empty, false));
        }
    }

    /** Sends one batch again, or fires the steps of a few markings. Returns the work, for which a batch counts as much as it has bytes. */
    long advance() {
        if (!unreplayed.isEmpty()) {
            byte[] batch = unreplayed.remove();
            router.onlyFor(lost, () -> router.replay(batch));
            return batch.length;
        }
        long work = refirings.element().advance();
        if (work == 0) {
            refirings.remove();
        }
        return work;
    }

    /** States are about to be expanded. */
    void end() {
        store.expectRestoredAgain(false);
        router.endRepair();
    }

    boolean isDone() {
        return refirings.isEmpty() && unreplayed.isEmpty();
    }

    void abandon() {
        refirings.clear();
        unreplayed.clear();
    }
}
