package org.reachline.catalog.raft;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import org.reachline.catalog.disk.Copy;
import org.reachline.catalog.disk.DamageException;
import org.reachline.catalog.disk.ReadFailure;
import org.reachline.catalog.disk.Snapshots;
import org.reachline.catalog.disk.Table;
import org.reachline.catalog.disk.TableSnapshot;
import org.reachline.catalog.disk.Watermark;
import org.reachline.catalog.protocol.Position;
import org.reachline.platform.store.DurableFiles;
import org.reachline.platform.store.Folders;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ratis's view of a member's table, snapshots and label. Thread-safe. */
final class TableMachine extends BaseStateMachine {
    /** The reply to a part that took effect. */
    static final Message APPLIED = Message.valueOf("applied");

    /** Roughly the memory that Ratis holds for each entry, so that empty entries lead to a snapshot too. */
    private static final int ENTRY_OVERHEAD_BYTES = 512;

    /** A new snapshot would break off the sending of the old one, so it waits for up to this many times as much log. */
    private static final int DELAY_WHILE_SENDING = 16;

    private static final Logger LOG = LoggerFactory.getLogger(TableMachine.class);

    private final Copy copy;
    private final Consumer<String> onFailure;
    private final Watermark watermark;
    private final Admission admission;
    private final Path logFolder;
    private final SnapshotStorage snapshots;
    private final SpareKeeper spare;
    private final AtomicLong bytesSinceSnapshot = new AtomicLong();
    private volatile LogReplay replay;
    private volatile boolean installing;
    private volatile int memberCount;
    private boolean frozen;
    private List<SegmentFile> syncedLogFiles = List.of();

    TableMachine(Copy copy, Admission admission, Consumer<String> onFailure) throws IOException {
        this.copy = copy;
        this.onFailure = onFailure;
        logFolder = RaftServers.files(copy, admission.group());
        this.admission = admission;
        memberCount = admission.members().members().size();
        watermark = copy.readWatermark();
        snapshots = new SnapshotStorage(copy);
        snapshots.clearArrivals();
        spare = new SpareKeeper(copy, () -> memberCount == 1);
        replay = load();
        spare.update(snapshots.files(), snapshots.files());
    }

    Table table() {
        return replay.table();
    }

    Watermark watermark() {
        return watermark;
    }

    SnapshotStorage snapshots() {
        return snapshots;
    }

    /** Leaves the snapshots' folder alone from now on, since Ratis may outlive its run. */
    synchronized void freeze() {
        frozen = true;
    }

    Position snapshotPosition() {
        return snapshots.position();
    }

    /** Waits until it frees as much space as its index takes, so that snapshots cost no more than the writes. */
    boolean isSnapshotDue(long leastBytes) {
        long dueBytes = Math.max(leastBytes, snapshots.indexBytes());
        return bytesSinceSnapshot.get() + table().freedBytes()
                >= dueBytes * (snapshots.isSending() ? DELAY_WHILE_SENDING : 1);
    }

    @Override
    public StateMachineStorage getStateMachineStorage() {
        return snapshots;
    }

    @Override
    public synchronized CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
        LogEntryProto entry = transaction.getLogEntry();
        try {
            boolean applied = replay.apply(entry);
            if (mayWrite()) {
                table().spill();
                if (applied && table().position().index() == entry.getIndex()) {
                    watermark.raise(table().position());
                }
            }
            updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
            bytesSinceSnapshot.addAndGet(ENTRY_OVERHEAD_BYTES + entry.getSerializedSize());
            return CompletableFuture.completedFuture(applied ? APPLIED : Message.EMPTY);
        } catch (IOException e) {
            // Thrown, it closes the server. As a failed future it would be skipped, and the copies would differ.
            throw new UncheckedIOException(e);
        }
    }

    /** After one failed write, Ratis fails all later ones and otherwise carries on, even as the leader. */
    @Override
    public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto entry) {
        onFailure.accept("it cannot write its log: " + Throwables.getRootCause(cause));
    }

    @Override
    public synchronized void notifyTermIndexUpdated(long term, long index) {
        replay.skip(new Position(term, index));
        updateLastAppliedTermIndex(term, index);
    }

    /** Passes over entries from before this run, and the members that come with a snapshot, which have no term. */
    @Override
    public synchronized void notifyConfigurationChanged(long term, long index, RaftConfigurationProto configuration) {
        if (new Position(term, index).compareTo(admission.guard().floor().log()) > 0) {
            memberCount = Math.max(configuration.getPeersCount(), configuration.getOldPeersCount());
            tryToUpdateSpare(List.of());
        }
    }

    /**
     * Is called by the log's one thread before each sync. Ratis syncs what it appends, but neither the names of its
     * files nor one that it truncates, which it also renames.
     */
    @Override
    public CompletableFuture<Void> flush(long logIndex) {
        try {
            List<SegmentFile> files = LogFiles.listPresent(logFolder);
            if (!files.equals(syncedLogFiles)) {
                LogFiles.requireNoOverlap(files);
                for (SegmentFile file : files) {
                    if (!syncedLogFiles.contains(file)) {
                        Folders.makePrivate(file.path());
                        DurableFiles.sync(file.path());
                    }
                }
                DurableFiles.sync(logFolder);
                syncedLogFiles = files;
            }
            return CompletableFuture.completedFuture(null);
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    @Override
    public synchronized long takeSnapshot() throws IOException {
        if (!mayWrite()) {
            return RaftLog.INVALID_LOG_INDEX;
        }
        try {
            snapshots.publish(copy.snapshots().write(table()));
            spare.update(snapshots.files(), List.of(snapshots.files().getFirst()));
        } catch (DamageException e) {
            onFailure.accept(String.valueOf(e.getMessage()));
            throw e;
        }
        bytesSinceSnapshot.set(0);
        return table().position().index();
    }

    /**
     * Throws if a file of the snapshot has rotted or cannot be read. The index is then written anew from memory. Values cannot be, so this
     * run ends, and the next one checks the whole copy.
     */
    synchronized void verify(Path file) throws IOException {
        List<Path> files = snapshots.files();
        try {
            if (mayWrite() && files.contains(file)) {
                TableSnapshot.verify(file);
                spare.update(files, List.of(file));
            }
        } catch (DamageException | ReadFailure e) {
            if (file.equals(files.getFirst())) {
                takeSnapshot();
            } else {
                onFailure.accept(String.valueOf(e.getMessage()));
            }
            throw e;
        }
    }

    /**
     * Ends this run, and saves the table in a snapshot, so that the next run needs nothing of the log that was applied.
     * A run that has failed acknowledges no more writes.
     */
    synchronized void abandonLog(String reason) throws IOException {
        onFailure.accept(reason);
        takeSnapshot();
        freeze();
    }

    synchronized void rewriteLabel(IOException damage) throws IOException {
        if (!frozen) {
            LOG.warn("Writing a file of the catalog anew, since {}", damage.getMessage());
            copy.writeLabel(admission.label());
        }
    }

    /** Is called when a snapshot has arrived whole, just before it replaces this copy's own. */
    @Override
    public void pause() {
        try {
            snapshots.syncBeforeReplacing();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        synchronized (this) {
            installing = true;
        }
    }

    @Override
    public LifeCycle.State getLifeCycleState() {
        return installing ? LifeCycle.State.PAUSED : LifeCycle.State.RUNNING;
    }

    @Override
    public synchronized void reinitialize() throws IOException {
        replay = load();
        if (!frozen) {
            watermark.raise(table().position());
        }
        installing = false;
        tryToUpdateSpare(snapshots.files());
    }

    /** Leaves a failure to the regular check of the files, which tries again and deals with damage. */
    private void tryToUpdateSpare(List<Path> suspects) {
        try {
            if (mayWrite()) {
                spare.update(snapshots.files(), suspects);
            }
        } catch (IOException e) {
            LOG.warn("Could not update the spare snapshot: {}", e.getMessage());
        }
    }

    private boolean mayWrite() {
        return !installing && !frozen;
    }

    private LogReplay load() throws IOException {
        Snapshots.Opened opened = copy.snapshots().open();
        opened.snapshot().ifPresent(snapshots::publish);
        Table table = opened.table();
        setLastAppliedTermIndex(RaftTypes.termIndex(table.position()));
        bytesSinceSnapshot.set(0);
        return new LogReplay(table);
    }
}
