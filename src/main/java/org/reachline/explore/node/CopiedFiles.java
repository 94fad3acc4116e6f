package org.reachline.explore.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.reachline.explore.group.RunFiles;
import org.reachline.explore.message.CheckpointId;
import org.reachline.explore.message.Inventory;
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
    private final Departure departure;
    private final Executor disk;
    private final Executor syncs;

    /** The files that this node's disk has refused, each with the nodes that took it instead. */
    private final Map<String, List<Peer>> displaced = new ConcurrentHashMap<>();

    /** Completes once the states of earlier attempts no longer take room on this node's disk. */
    private volatile CompletableFuture<?> cleared = CompletableFuture.completedFuture(null);

    /** Syncs run apart, so that the reads and writes that workers wait for do not queue behind them. */
    CopiedFiles(
            String run,
            RunFolders folders,
            Transport transport,
            CopyChoice keepers,
            Departure departure,
            Executor disk,
            Executor syncs) {
        this.departure = departure;
        this.syncs = syncs;
        this.run = run;
        this.folders = folders;
        this.transport = transport;
        this.keepers = keepers;
        this.disk = disk;
    }

    @Override
    public CompletableFuture<Void> write(String name, byte[] bytes) {
        return CompletableFuture.runAsync(() -> folders.write(run, name, bytes), disk)
                .exceptionallyCompose(refusal -> displace(name, bytes, refusal));
    }

    private CompletableFuture<Void> displace(String name, byte[] bytes, Throwable refusal) {
        List<Peer> targets = keepers.orderBeside(transport.self(), List.of());
        return targets.isEmpty()
                ? CompletableFuture.failedFuture(refusal)
                : new Copying(name, bytes, List.of(), targets.iterator())
                        .next()
                        .thenAccept(holders -> displaced.put(name, holders));
    }

    @Override
    public CompletableFuture<List<Peer>> secure(String name, List<Peer> candidates) {
        List<Peer> elsewhere = displaced.get(name);
        if (elsewhere != null) {
            return secureDisplaced(name, elsewhere.reversed(), candidates)
                    .exceptionallyCompose(_ -> takeBack(name, elsewhere).thenCompose(_ -> secure(name, candidates)));
        }
        CompletableFuture<Void> synced = CompletableFuture.runAsync(() -> folders.sync(run, name), syncs);
        List<Peer> targets = keepers.order(candidates);
        if (targets.stream().allMatch(this::isSelf)) {
            return synced.thenApply(_ -> List.of(transport.self()));
        }
        return synced.handleAsync(
                        (_, _) -> folders.read(run, name)
                                .orElseThrow(() -> new UncheckedIOException(new IOException(
                                        name + " was lost or damaged on this node's disk before it was copied"))),
                        disk)
                .thenCompose(content -> synced.isCompletedExceptionally()
                        ? displace(name, content, synced.exceptionNow()).thenCompose(_ -> secure(name, candidates))
                        : new Copying(name, content, List.of(transport.self()), targets.iterator()).next());
    }

    private CompletableFuture<List<Peer>> secureDisplaced(String name, List<Peer> holders, List<Peer> candidates) {
        CompletableFuture<List<Peer>> copied = CompletableFuture.failedFuture(
                new IOException("this node's disk refused " + name + ", and no two others can take it"));
        for (Peer holder : holders) {
            List<Peer> targets = keepers.orderBeside(holder, candidates);
            if (!targets.isEmpty()) {
                copied = copied.exceptionallyCompose(_ -> read(name, holder)
                        .thenCompose(content ->
                                new Copying(name, content.orElseThrow(), List.of(holder), targets.iterator()).next()));
            }
        }
        return copied.thenApply(all -> {
            displaced.put(name, all);
            return all;
        });
    }

    /** The disk that refused a file may have room again. */
    private CompletableFuture<Void> takeBack(String name, List<Peer> holders) {
        CompletableFuture<byte[]> content = CompletableFuture.failedFuture(new IOException("no node holds " + name));
        for (Peer holder : holders) {
            content = content.exceptionallyCompose(_ -> read(name, holder).thenApply(Optional::orElseThrow));
        }
        return content.thenAcceptAsync(
                bytes -> {
                    folders.write(run, name, bytes);
                    folders.sync(run, name);
                    displaced.remove(name);
                },
                syncs);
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
    public CompletableFuture<Inventory> inventory(Peer holder) {
        return isSelf(holder)
                ? CompletableFuture.supplyAsync(() -> new Inventory(folders.names(run), departure.hasBegun()), disk)
                : call(holder, Operation.INVENTORY, "", NOTHING).thenApply(reply -> Cbor.read(reply, Inventory.class));
    }

    @Override
    public void claim(Peer holder, boolean claimed) {
        // One that is lost is repeated, or ends by itself.
        var _ = call(holder, Operation.CLAIM, "", Cbor.write(claimed));
    }

    @Override
    public CompletableFuture<?> sweep(Peer node, Sweep sweep) {
        return isSelf(node)
                ? CompletableFuture.runAsync(() -> folders.deleteAll(run, sweep::removes), syncs)
                : call(node, Operation.SWEEP, "", Cbor.write(sweep));
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // What stays behind goes with its run's folder.
    public void delete(String name, List<Peer> holders) {
        for (Peer holder : holders) {
            if (isSelf(holder)) {
                CompletableFuture.runAsync(() -> folders.delete(run, name), disk);
                Optional.ofNullable(displaced.remove(name)).ifPresent(elsewhere -> delete(name, elsewhere));
            } else {
                call(holder, Operation.DELETE, name, NOTHING);
            }
        }
    }

    @Override
    public SpillFiles spillFiles(String prefix) {
        return new FolderSpillFiles(folders, run, prefix, cleared);
    }

    @Override
    public void deleteSpilledBefore(long attempt) {
        cleared = CompletableFuture.runAsync(
                        () -> folders.deleteAll(run, name -> CheckpointId.isSpilledBefore(attempt, name)), disk)
                // The next sweep finds what stays behind.
                .exceptionally(_ -> null);
    }

    private boolean isSelf(Peer peer) {
        return peer.name().equals(transport.self().name());
    }

    private CompletableFuture<byte[]> call(Peer peer, Operation operation, String name, byte[] content) {
        return transport.call(
                keepers.present(peer), Topic.SEGMENTS, Cbor.write(new Request(operation, run, name, content)), TIMEOUT);
    }

    /** Offers one file to one node after another, until one more that stays has it than had it at first. */
    private final class Copying {
        private static final int MOST_HOLDERS = 3;

        private final String name;
        private final byte[] content;
        private final Iterator<Peer> targets;
        private final List<Peer> holders;
        private final int wanted;
        private int staying;

        Copying(String name, byte[] content, List<Peer> first, Iterator<Peer> targets) {
            this.name = name;
            this.content = content;
            this.targets = targets;
            holders = new ArrayList<>(first);
            wanted = first.size() + 1;
            staying = departure.hasBegun() && first.contains(transport.self()) ? 0 : first.size();
        }

        CompletableFuture<List<Peer>> next() {
            Peer peer = targets.next();
            if (isSelf(peer)) {
                return held();
            }
            CompletableFuture<byte[]> reply = call(peer, Operation.KEEP, name, content);
            return reply.thenApply(leaving -> {
                        holders.add(peer);
                        return !Cbor.read(leaving, Boolean.class);
                    })
                    .exceptionally(_ -> false)
                    .thenCompose(stays -> {
                        keepers.note(peer, stays);
                        staying += stays ? 1 : 0;
                        if (staying < wanted && holders.size() < MOST_HOLDERS && targets.hasNext()) {
                            return next();
                        }
                        return holders.size() >= wanted ? held() : CompletableFuture.failedFuture(reply.exceptionNow());
                    });
        }

        private CompletableFuture<List<Peer>> held() {
            return CompletableFuture.completedFuture(List.copyOf(holders));
        }
    }

    /** No file is empty, so an empty answer to {@code READ} says that there is no intact copy. That to {@code KEEP} says whether the node is leaving. */
    enum Operation {
        KEEP,
        READ,
        LIST,
        INVENTORY,
        CLAIM,
        DELETE,
        SWEEP
    }

    record Request(Operation operation, String run, String name, byte[] content) {}
}
