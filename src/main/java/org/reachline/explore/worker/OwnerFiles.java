package org.reachline.explore.worker;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.group.Actor;
import org.reachline.explore.group.FileFinder;
import org.reachline.explore.group.SearchSession;
import org.reachline.explore.message.CheckpointId;
import org.reachline.explore.message.Note;
import org.reachline.explore.message.SearchParty;
import org.reachline.explore.message.WaveOrder;
import org.reachline.explore.shard.ShardSnapshots;

/** One owner's files in the checkpoints of an attempt: its log, which they share, and a snapshot for each. Used by that worker's thread. */
final class OwnerFiles {
    private final SearchSession session;
    private final Actor worker;
    private final SearchParty seat;
    private final Consumer<Note> notes;
    private final OwnerLog log;
    private @Nullable CheckpointWriter writer;

    OwnerFiles(SearchSession session, Actor worker, SearchParty seat, OwnerLog log, Consumer<Note> notes) {
        this.session = session;
        this.worker = worker;
        this.seat = seat;
        this.notes = notes;
        this.log = log;
        log.openFor(session, worker, seat);
    }

    /** Whether the states must stay as they are, since a snapshot is being taken. */
    boolean isWriting() {
        return writer != null && writer.holding();
    }

    /** Writes some of that snapshot, and returns whether it could. */
    boolean writeSome() {
        return writer != null && writer.advance();
    }

    /** Whether the owner should wait for the disk before it finds more states. */
    boolean isCongested() {
        return log.congested();
    }

    void extendLog(ShardSnapshots shards, boolean evenIfSmall) {
        shards.takeLogged(evenIfSmall).ifPresent(batch -> log.write(BatchFile.uncompressed(batch)));
    }

    /** Begins this owner's part of a checkpoint, on so many threads. */
    void save(WaveOrder.Save order, ShardSnapshots shards, List<SearchParty> owners, int threads) {
        if (owners.stream().filter(session::isLocal).findFirst().equals(Optional.of(seat))) {
            var _ = session.files().sweep(seat.node(), order.sweep());
        }
        extendLog(shards, true);
        shards.weigh().ifPresent(weights -> notes.accept(new Note.Weighed(weights)));
        CheckpointId checkpoint = new CheckpointId(session.attempt(), order.checkpoint());
        writer = new CheckpointWriter(
                checkpoint,
                log,
                new FileSeries(session, worker, checkpoint.snapshotPrefix(seat.number())),
                shards,
                session.isAlone(owners) ? 1 : order.copies(),
                threads,
                owners,
                notes,
                session::nanoTime);
    }

    /** Returns the reader of this owner's share of a checkpoint's files.  */
    StateReader load(WaveOrder.Load order, Consumer<byte[]> shards, List<SearchParty> owners) {
        return new CheckpointReader(
                shards,
                order.needed(),
                new FileFinder(session, worker, order.patience(), SearchParty.nodesOf(owners)),
                order.readings().stream()
                        .filter(reading -> reading.worker() == seat.number())
                        .map(WaveOrder.Reading::file)
                        .toList(),
                notes);
    }
}
