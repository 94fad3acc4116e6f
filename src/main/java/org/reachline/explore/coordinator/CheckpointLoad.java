package org.reachline.explore.coordinator;

import com.google.common.collect.Lists;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.message.CheckpointId;
import org.reachline.explore.message.LoadProgress;
import org.reachline.explore.message.ReaderPatience;
import org.reachline.explore.message.SearchParty;
import org.reachline.explore.message.WaveOrder;
import org.reachline.explore.message.WaveReport;

/**
 * Has the owners load some shards from a checkpoint, in steps of about a second. After each they hear how far it has come. So a fault undoes one
 * step at most, and the next attempt goes on from there. Used by the coordinator's thread.
 */
final class CheckpointLoad {
    private static final int FILES_PER_OWNER = 48;

    /** Keeps an order far below the largest message. */
    private static final int MOST_FILES_PER_STEP = 4096;

    private final SearchController.Parts parts;
    private final Poller poller;
    private final List<SearchParty> owners;
    private final ReaderPatience patience;
    private final boolean needed;
    private final @Nullable CheckpointId checkpoint;
    private final Deque<Step> steps = new ArrayDeque<>();

    private record Step(BitSet shards, List<SavedFiles.Entry> files) {}

    /**
     * @param needed see {@link WaveOrder.Load}
     * @param checkpoint is null if no later attempt could go on with the owners' tables
     */
    CheckpointLoad(
            SearchController.Parts parts,
            Poller poller,
            List<SearchParty> owners,
            ReaderPatience patience,
            boolean needed,
            @Nullable CheckpointId checkpoint) {
        this.parts = parts;
        this.poller = poller;
        this.owners = owners;
        this.patience = patience;
        this.needed = needed;
        this.checkpoint = checkpoint;
    }

    /** Goes on with some loads, and gives the status at the consistent cut at which all files are read. */
    void start(SavedFiles files, List<LoadProgress> loads, Consumer<WaveReport> then) {
        loads.forEach(load -> addSteps(BitSet.valueOf(load.shards()), files.leftFor(load)));
        addSteps(LoadProgress.shardsOf(loads), files.readLast());
        tell(loads, () -> poller.settle(status -> next(status, then)));
    }

    private void addSteps(BitSet shards, List<SavedFiles.Entry> files) {
        Lists.partition(files, Math.min(MOST_FILES_PER_STEP, FILES_PER_OWNER * owners.size()))
                .forEach(some -> steps.add(new Step(shards, some)));
    }

    private void next(WaveReport last, Consumer<WaveReport> then) {
        Step step = steps.poll();
        if (step == null) {
            then.accept(last);
            return;
        }
        long[] shards = step.shards().toLongArray();
        WaveOrder order = new WaveOrder.Load(
                FileDealer.deal(Lists.transform(step.files(), SavedFiles.Entry::file), owners),
                shards,
                patience,
                needed);
        SavedFiles.Entry end = step.files().getLast();
        parts.waves()
                .send(
                        owners,
                        order,
                        _ -> poller.settleAnew(status -> {
                            if (end.resumable() && !parts.ledger().anyUnread()) {
                                tell(List.of(new LoadProgress(shards, end.position() + 1)), () -> next(status, then));
                            } else {
                                next(status, then);
                            }
                        }));
    }

    private void tell(List<LoadProgress> loads, Runnable then) {
        if (checkpoint == null) {
            then.run();
        } else {
            parts.waves().send(owners, new WaveOrder.Loaded(checkpoint, loads), _ -> then.run());
        }
    }
}
