package org.reachline.explore.group;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.reachline.explore.message.Inventory;
import org.reachline.explore.message.Sweep;
import org.reachline.explore.shard.SpillFiles;
import org.reachline.platform.transport.Peer;

/** One run's checksummed files on this node, and their copies on others. A name is written once. No method blocks. */
public interface RunFiles {
    /** Writes a file on this node, without syncing it. If the disk refuses it, another node stands in for this one. It fails if none does. */
    CompletableFuture<Void> write(String name, byte[] bytes);

    /**
     * Syncs a written file, and a copy on the first of the candidates that takes it, or else on another node. Gives the nodes that hold it, and
     * fails if none does, unless the cluster has no other node. A copy on a node that is being stopped is followed by a further one.
     */
    CompletableFuture<List<Peer>> secure(String name, List<Peer> candidates);

    /**
     * Secures a file that some nodes already hold, this one among them, or none. It has a second holder afterwards, or fails as {@link #secure} does.
     * A third is asked if that is {@code wanted}, but done without if it fails.
     */
    default CompletableFuture<List<Peer>> secure(String name, List<Peer> candidates, List<Peer> holders, int wanted) {
        return (holders.size() < 2 ? secure(name, candidates) : CompletableFuture.completedFuture(holders))
                .thenCompose(some -> {
                    List<Peer> others = candidates.stream()
                            .filter(peer -> !some.contains(peer))
                            .toList();
                    return some.size() >= wanted || others.isEmpty()
                            ? CompletableFuture.completedFuture(some)
                            : secure(name, others)
                                    .thenApply(more -> Stream.concat(some.stream(), more.stream())
                                            .distinct()
                                            .toList())
                                    .exceptionally(_ -> some);
                });
    }

    /** Returns the node that {@link #secure} would now ask first. */
    Optional<Peer> firstKeeper(List<Peer> candidates);

    /** Reads one node's copy, or gives nothing if that is missing or damaged. Fails if the node does not say. */
    CompletableFuture<Optional<byte[]>> read(String name, Peer holder);

    /** Gives the numbers of those of another node's files that are named by a prefix and a number. Fails if it does not say. */
    CompletableFuture<BitSet> list(String prefix, Peer holder);

    /** Gives what a node holds. Fails if it does not say. */
    CompletableFuture<Inventory> inventory(Peer holder);

    /** Tells a node that is leaving whether it has the last copies of a checkpoint, so that it stays while they are fetched. */
    default void claim(Peer holder, boolean claimed) {}

    /** Returns files on this node whose names have a prefix. Unlike all others, their calls block. */
    SpillFiles spillFiles(String prefix);

    /** Deletes the states that the attempts before one have left on this node's disk. Later {@link #spillFiles} are written only after that. */
    void deleteSpilledBefore(long attempt);

    /** Deletes the garbage on a node, if it can be reached. */
    CompletableFuture<?> sweep(Peer node, Sweep sweep);

    /** Deletes a file from the holders that can be reached. */
    void delete(String name, List<Peer> holders);
}
