package org.reachline.explore.coordinator;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.reachline.explore.InterruptedAttemptException;
import org.reachline.explore.group.SearchSession;
import org.reachline.explore.message.CheckpointId;
import org.reachline.explore.message.SearchParty;
import org.reachline.explore.message.WaveOrder;
import org.slf4j.LoggerFactory;

/** Brings the owners of a search to the cuts of its checkpoints, and says when one is due. Used by the coordinator's thread. */
final class SearchSaves {
    private static final long HANDOVER_NANOS = TimeUnit.SECONDS.toNanos(30);

    final CheckpointSpacing spacing;

    private final SearchSession session;
    private final SearchController.Parts parts;
    private final Poller poller;
    private final Balancer balancer;

    /** Goes on with the search. */
    private final Runnable search;

    private long leastStates;
    private boolean savedAtEnd;
    private boolean saveWanted;
    private boolean savedAsWanted;

    SearchSaves(
            SearchSession session, SearchController.Parts parts, Poller poller, Balancer balancer, Runnable search) {
        this.session = session;
        this.parts = parts;
        this.poller = poller;
        this.balancer = balancer;
        this.search = search;
        spacing = new CheckpointSpacing(
                parts.handle()::checkpointNanos, parts.handle()::expectsFaults, session.nanoTime());
    }

    /** Asks for a checkpoint as soon as can be, once. Returns whether that has been committed or given up. */
    boolean saveOutOfTurn() {
        saveWanted = true;
        return savedAsWanted && !parts.checkpoints().busy();
    }

    /** Saves no checkpoint with fewer states than these, which an earlier one still has. */
    void saveNoFewerThan(long states) {
        leastStates = states;
    }

    private boolean isBehindSaved() {
        return parts.ledger().foundWeight() < leastStates;
    }

    boolean checkpointDue() {
        if (isBehindSaved()) {
            if (parts.handle().suspending()) {
                throw new InterruptedAttemptException("suspended");
            }
            return false;
        }
        List<SearchParty> owners = balancer.current().owners();
        boolean alone = session.isAlone(owners);
        boolean spread = SearchParty.nodesOf(owners).size() > 1;
        return !parts.checkpoints().busy()
                && (parts.handle().suspending()
                        || (saveWanted && !savedAsWanted)
                        || (!parts.checkpoints().forgone() && spacing.isDue(alone, spread, session.nanoTime())));
    }

    void save() {
        boolean handingOver = parts.handle().suspending();
        beginSaving(handingOver, (_, heldNanos) -> {
            if (!handingOver && !parts.spill().spilling() && balancer.ownersRunFreely()) {
                searchWhileWriting(session.nanoTime() - heldNanos);
                return;
            }
            poller.settle(_ -> {
                recordSaved(session.nanoTime() - heldNanos);
                if (handingOver) {
                    handOver();
                } else {
                    poller.poll(WaveOrder.Phase.EXPAND, _ -> poller.afterPause(search));
                }
            });
        });
    }

    /** Once every owner has begun its part of a checkpoint, gives that and the time from which it has held the search up. */
    private void beginSaving(boolean handingOver, ObjLongConsumer<CheckpointId> then) {
        parts.checkpoints().announce();
        long askedNanos = session.nanoTime();
        poller.settle(_ -> {
            // Until the cut, the workers took in their batches. That costs nothing more unless they had to load for it.
            long heldNanos = parts.spill().spilling() ? askedNanos : session.nanoTime();
            savedAsWanted = saveWanted;
            List<SearchParty> owners = balancer.current().owners();
            Manifest manifest = parts.ledger()
                    .cut(
                            parts.spill().spilling()
                                    ? new byte[0]
                                    : balancer.current().map().function(),
                            handingOver);
            parts.ledger().expectWriters(owners.size());
            int copies = CopyCount.ofStates(
                    session.space(),
                    owners,
                    manifest.busyNanos(),
                    parts.checkpoints().expectsSeveralLosses());
            WaveOrder.Save order = parts.checkpoints().begin(manifest, balancer.current(), copies);
            CheckpointId checkpoint = new CheckpointId(session.attempt(), order.checkpoint());
            parts.ledger().noteContained(checkpoint);
            parts.waves().send(owners, order, _ -> then.accept(checkpoint, heldNanos));
        });
    }

    /** Every owner has begun its part, and takes in nothing until that is written. So each may go on as soon as its own is. */
    private void searchWhileWriting(long orderingNanos) {
        poller.poll(WaveOrder.Phase.EXPAND, _ -> {
            if (parts.ledger().anyWriting()) {
                poller.afterPause(() -> searchWhileWriting(orderingNanos));
            } else {
                recordSaved(orderingNanos
                        + parts.ledger().writingNanos()
                                / balancer.current().owners().size());
                poller.afterPause(search);
            }
        });
    }

    private void recordSaved(long heldNanos) {
        spacing.recordSaved(heldNanos, session.nanoTime());
        LoggerFactory.getLogger(SearchSaves.class).debug("held {} ms for a checkpoint", heldNanos / 1_000_000);
    }

    private void handOver() {
        if (!parts.checkpoints().busy() || spacing.sinceSavedNanos(session.nanoTime()) > HANDOVER_NANOS) {
            throw new InterruptedAttemptException("suspended");
        }
        poller.poll(WaveOrder.Phase.HOLD, _ -> poller.afterPause(this::handOver));
    }

    /** The search is over. Begins a last checkpoint if one is due, and returns whether it has. */
    boolean saveBeforeCount() {
        boolean due = !savedAtEnd
                && !parts.checkpoints().forgone()
                && !parts.checkpoints().busy()
                && spacing.isDueBeforeCount(!session.space().task().claims().isEmpty(), session.nanoTime());
        if (due) {
            savedAtEnd = true;
            save();
        }
        return due;
    }

    /** Saves a checkpoint, and gives it at a cut at which the shards still hold just that. */
    void saveAndHold(Consumer<CheckpointId> then) {
        beginSaving(
                false,
                (checkpoint, heldNanos) -> poller.settle(_ -> {
                    recordSaved(session.nanoTime() - heldNanos);
                    then.accept(checkpoint);
                }));
    }

    boolean savesBeforeMove() {
        return spacing.isDueBeforeMove() && !isBehindSaved();
    }
}
