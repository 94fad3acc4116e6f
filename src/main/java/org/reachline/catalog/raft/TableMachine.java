package org.reachline.catalog.raft;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.ProtoUtils;
import org.reachline.catalog.disk.Copy;
import org.reachline.catalog.disk.DamageException;
import org.reachline.catalog.disk.Table;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.Position;
import org.reachline.store.DurableFiles;

/** Ratis's view of a member's table, snapshots and group file. Thread-safe. */
final class TableMachine extends BaseStateMachine {
    /** The reply to a part that took effect. */
    static final Message APPLIED = Message.valueOf("applied");

    /** Roughly the memory that Ratis holds for each entry, so that empty entries lead to a snapshot too. */
    private static final int ENTRY_OVERHEAD_BYTES = 512;

    private final Copy copy;
    private final Path logFolder;
    private final SnapshotStorage snapshots;
    private final AtomicLong bytesSinceSnapshot = new AtomicLong();
    private volatile Replay replay;
    private volatile boolean installing;
    private Group storedGroup;
    private List<Path> syncedLogFiles = List.of();

    TableMachine(Copy copy, Group group) throws IOException {
        this.copy = copy;
        logFolder = RaftServers.files(copy, group);
        storedGroup = group;
        snapshots = new SnapshotStorage(copy);
        replay = load();
    }

    Table table() {
        return replay.table();
    }

    /** Returns a copy of the table, between two entries. */
    synchronized Table copyTable() {
        return table().copy();
    }

    Position snapshotPosition() {
        return snapshots.position();
    }

    /** Waits for as much log as the snapshot is large, so that snapshots cost no more than the writes. */
    boolean isSnapshotDue(long leastBytes) {
        return bytesSinceSnapshot.get() >= Math.max(leastBytes, snapshots.sizeBytes());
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
            updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
            bytesSinceSnapshot.addAndGet(ENTRY_OVERHEAD_BYTES + entry.getSerializedSize());
            return CompletableFuture.completedFuture(applied ? APPLIED : Message.EMPTY);
        } catch (IOException e) {
            // Thrown, it closes the server. As a failed future it would be skipped, and the copies would differ.
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public synchronized void notifyTermIndexUpdated(long term, long index) {
        replay.skip(new Position(term, index));
        updateLastAppliedTermIndex(term, index);
    }

    @Override
    public synchronized void notifyConfigurationChanged(long term, long index, RaftConfigurationProto configuration) {
        List<RaftPeer> peers = new ArrayList<>(ProtoUtils.toRaftPeers(configuration.getPeersList()));
        peers.addAll(ProtoUtils.toRaftPeers(configuration.getOldPeersList()));
        Group group = RaftTypes.group(storedGroup.generation(), peers);
        try {
            if (!group.equals(storedGroup)) {
                copy.writeGroup(group);
                storedGroup = group;
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /**
     * Is called by the log's one thread before each sync. Ratis syncs what it appends, but neither the names of its
     * files nor one that it truncates, which it also renames.
     */
    @Override
    public CompletableFuture<Void> flush(long logIndex) {
        try {
            List<Path> files = LogFiles.list(logFolder);
            if (!files.equals(syncedLogFiles)) {
                for (Path file : files) {
                    if (!syncedLogFiles.contains(file)) {
                        DurableFiles.sync(file);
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
        if (installing) {
            return RaftLog.INVALID_LOG_INDEX;
        }
        Table table = copyTable();
        copy.snapshots().write(table);
        snapshots.publish(table.position());
        bytesSinceSnapshot.set(0);
        return table.position().index();
    }

    /** Throws if the snapshot that is about to be sent has rotted, after writing a sound one for the next try. */
    synchronized void verifySnapshot() throws IOException {
        try {
            copy.snapshots().verify(snapshots.position());
        } catch (DamageException | NoSuchFileException e) {
            takeSnapshot();
            throw e;
        }
    }

    /** Deletes what is left of snapshots that never arrived whole. */
    void clearArrivals() throws IOException {
        FileUtils.deleteFully(copy.arriving());
    }

    /** Makes a snapshot durable that has just arrived, which Ratis does not. */
    void syncSnapshot(Position position) throws IOException {
        DurableFiles.sync(copy.snapshots().file(position));
        DurableFiles.sync(copy.snapshots().folder());
        DurableFiles.sync(copy.folder());
    }

    @Override
    public synchronized void pause() {
        installing = true;
    }

    @Override
    public LifeCycle.State getLifeCycleState() {
        return installing ? LifeCycle.State.PAUSED : LifeCycle.State.RUNNING;
    }

    @Override
    public synchronized void reinitialize() throws IOException {
        replay = load();
        installing = false;
    }

    private Replay load() throws IOException {
        Table table = copy.snapshots().read();
        snapshots.publish(table.position());
        setLastAppliedTermIndex(RaftTypes.termIndex(table.position()));
        bytesSinceSnapshot.set(0);
        return new Replay(table);
    }
}
