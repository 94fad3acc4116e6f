package org.reachline.explore.simulation;

import static com.google.common.base.Preconditions.checkState;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.reachline.explore.group.RunFiles;
import org.reachline.transport.Peer;

/**
 * A node's view of the simulated disks. Each operation takes effect after a delay, unless the node has crashed by then.
 */
final class SimulatedFiles implements RunFiles {
    private static final int DISK_MILLIS = 30;

    private final Simulation world;
    private final SimulatedNode node;

    SimulatedFiles(Simulation world, SimulatedNode node) {
        this.world = world;
        this.node = node;
    }

    private <T> CompletableFuture<T> delayed(Supplier<T> operation) {
        return CompletableFuture.supplyAsync(
                operation,
                action -> node.later(world.timeline.delayNanos(DISK_MILLIS), () -> {
                    if (!node.crashed()) {
                        action.run();
                    }
                }));
    }

    @Override
    public CompletableFuture<Void> write(String name, byte[] bytes) {
        byte[] earlier = world.everWritten.put(name, bytes);
        if (earlier != null && !Arrays.equals(earlier, bytes)) {
            world.breaches.add(name + " was written with two contents");
        }
        return delayed(() -> {
            node.disk.write(name, bytes);
            return null;
        });
    }

    @Override
    public CompletableFuture<List<Peer>> secure(String name, List<Peer> candidates) {
        return delayed(() -> node.disk.sync(name))
                .thenCompose(bytes -> delayed(() -> {
                    for (Peer candidate : candidates) {
                        if (!world.dropsMessage()) {
                            SimulatedDisk disk = world.node(candidate).disk;
                            disk.write(name, bytes);
                            disk.sync(name);
                            return List.of(node.self(), candidate);
                        }
                    }
                    checkState(candidates.isEmpty(), "no node took a copy");
                    return List.of(node.self());
                }));
    }

    @Override
    public CompletableFuture<byte[]> read(String name, List<Peer> holders) {
        CompletableFuture<byte[]> read = delayed(() -> node.disk.read(name));
        for (Peer holder : holders) {
            read = read.exceptionallyCompose(
                    _ -> delayed(() -> world.node(holder).disk.read(name)));
        }
        return read;
    }

    @Override
    public void delete(String name, List<Peer> holders) {
        holders.forEach(holder -> world.node(holder).disk.delete(name));
    }
}
