package org.reachline.explore.node;

import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.reachline.explore.group.RunFiles;
import org.reachline.explore.message.Sweep;
import org.reachline.explore.shard.SpillFiles;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Topic;
import org.reachline.platform.transport.Transport;

/** A run's files on this node's disk and, through the transport, on other nodes' disks. Thread-safe. */
final class CopiedFiles implements RunFiles {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final byte[] NOTHING = {};

    private final String run;
    private final RunFolders folders;
    private final Transport transport;
    private final CopyChoice keepers;
    private final Executor disk;
    private final Executor syncs;

    /** Syncs run apart, so that the reads and writes that workers wait for do not queue behind them. */
    CopiedFiles(
            String run, RunFolders folders, Transport transport, CopyChoice keepers, Executor disk, Executor syncs) {
        this.syncs = syncs;
        this.run = run;
        this.folders = folders;
        this.transport = transport;
        this.keepers = keepers;
        this.disk = disk;
    }

    @Override
    public CompletableFuture<Void> write(String name, byte[] bytes) {
        return CompletableFuture.runAsync(() -> folders.write(run, name, bytes), disk);
    }

    @Override
    public CompletableFuture<List<Peer>> secure(String name, List<Peer> candidates) {
        CompletableFuture<Void> synced = CompletableFuture.runAsync(() -> folders.sync(run, name), syncs);
        List<Peer> targets = keepers.order(candidates);
        if (targets.stream().allMatch(this::isSelf)) {
            return synced.thenApply(_ -> List.of(transport.self()));
        }
        return synced.thenApplyAsync(_ -> folders.read(run, name).orElseThrow(), disk)
                .thenCompose(content -> firstOf(
                        targets,
                        peer -> isSelf(peer)
                                ? CompletableFuture.completedFuture(List.of(peer))
                                : call(peer, Operation.KEEP, name, content)
                                        .whenComplete((_, failure) -> keepers.note(peer, failure == null))
                                        .thenApply(_ -> List.of(transport.self(), peer))));
    }

    @Override
    public Optional<Peer> firstKeeper(List<Peer> candidates) {
        return keepers.order(candidates).stream().filter(peer -> !isSelf(peer)).findFirst();
    }

    @Override
    public CompletableFuture<Optional<byte[]>> read(String name, Peer holder) {
        return isSelf(holder)
                ? CompletableFuture.supplyAsync(() -> folders.read(run, name), disk)
                : call(holder, Operation.READ, name, NOTHING)
                        .thenApply(content -> Optional.of(content).filter(bytes -> bytes.length > 0));
    }

    @Override
    public CompletableFuture<BitSet> list(String prefix, Peer holder) {
        return call(holder, Operation.LIST, prefix, NOTHING).thenApply(BitSet::valueOf);
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // The next sweep finds what stays behind.
    public void sweep(Peer node, Sweep sweep) {
        if (isSelf(node)) {
            CompletableFuture.runAsync(() -> folders.deleteAll(run, sweep::removes), syncs);
        } else {
            call(node, Operation.SWEEP, "", Cbor.write(sweep));
        }
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // What stays behind goes with its run's folder.
    public void delete(String name, List<Peer> holders) {
        for (Peer holder : holders) {
            if (isSelf(holder)) {
                CompletableFuture.runAsync(() -> folders.delete(run, name), disk);
            } else {
                call(holder, Operation.DELETE, name, NOTHING);
            }
        }
    }

    @Override
    public SpillFiles spillFiles(String prefix) {
        return new FolderSpillFiles(folders, run, prefix);
    }

    private boolean isSelf(Peer peer) {
        return peer.name().equals(transport.self().name());
    }

    private static <T> CompletableFuture<T> firstOf(List<Peer> peers, Function<Peer, CompletableFuture<T>> attempt) {
        CompletableFuture<T> first = attempt.apply(peers.getFirst());
        return peers.size() == 1
                ? first
                : first.exceptionallyCompose(_ -> firstOf(peers.subList(1, peers.size()), attempt));
    }

    private CompletableFuture<byte[]> call(Peer peer, Operation operation, String name, byte[] content) {
        return transport.call(peer, Topic.SEGMENTS, Cbor.write(new Request(operation, run, name, content)), TIMEOUT);
    }

    /** No file is empty, so an empty answer to {@code READ} says that there is no intact copy. */
    enum Operation {
        KEEP,
        READ,
        LIST,
        DELETE,
        SWEEP
    }

    record Request(Operation operation, String run, String name, byte[] content) {}
}
