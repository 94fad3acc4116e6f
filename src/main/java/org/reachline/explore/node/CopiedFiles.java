package org.reachline.explore.node;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Stream;
import org.reachline.explore.group.RunFiles;
import org.reachline.store.Cbor;
import org.reachline.transport.Peer;
import org.reachline.transport.Topic;
import org.reachline.transport.Transport;

/** A run's files on this node's disk and, through the transport, on other nodes' disks. Thread-safe. */
final class CopiedFiles implements RunFiles {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final byte[] NOTHING = {};

    private final String run;
    private final RunFolders folders;
    private final Transport transport;
    private final Executor disk;
    private final Executor syncs;

    /** Syncs run apart, so that the reads and writes that workers wait for do not queue behind them. */
    CopiedFiles(String run, RunFolders folders, Transport transport, Executor disk, Executor syncs) {
        this.syncs = syncs;
        this.run = run;
        this.folders = folders;
        this.transport = transport;
        this.disk = disk;
    }

    /** Answers another node's request. It blocks. */
    static byte[] serve(RunFolders folders, byte[] payload) {
        Request request = Cbor.read(payload, Request.class);
        return switch (request.operation()) {
            case KEEP -> {
                folders.write(request.run(), request.name(), request.content());
                folders.sync(request.run(), request.name());
                yield NOTHING;
            }
            case READ -> folders.read(request.run(), request.name());
            case DELETE -> {
                folders.delete(request.run(), request.name());
                yield NOTHING;
            }
        };
    }

    @Override
    public CompletableFuture<Void> write(String name, byte[] bytes) {
        return CompletableFuture.runAsync(() -> folders.write(run, name, bytes), disk);
    }

    @Override
    public CompletableFuture<List<Peer>> secure(String name, List<Peer> candidates) {
        CompletableFuture<Void> synced = CompletableFuture.runAsync(() -> folders.sync(run, name), syncs);
        if (candidates.isEmpty()) {
            return synced.thenApply(_ -> List.of(transport.self()));
        }
        return synced.thenApplyAsync(_ -> folders.read(run, name), disk)
                .thenCompose(content -> firstOf(
                        candidates,
                        peer -> call(peer, Operation.KEEP, name, content)
                                .thenApply(_ -> List.of(transport.self(), peer))));
    }

    @Override
    public CompletableFuture<byte[]> read(String name, List<Peer> holders) {
        List<Peer> sources = Stream.concat(Stream.of(transport.self()), holders.stream())
                .distinct()
                .toList();
        return firstOf(
                sources,
                peer -> isSelf(peer)
                        ? CompletableFuture.supplyAsync(() -> folders.read(run, name), disk)
                        : call(peer, Operation.READ, name, NOTHING));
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

    enum Operation {
        KEEP,
        READ,
        DELETE
    }

    record Request(Operation operation, String run, String name, byte[] content) {}
}
