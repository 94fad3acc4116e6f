package org.reachline.explore.simulation;

import static com.google.common.base.Preconditions.checkState;

import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.reachline.explore.InterruptedAttemptException;
import org.reachline.explore.group.RunFiles;
import org.reachline.explore.message.CheckpointId;
import org.reachline.explore.message.Inventory;
import org.reachline.explore.message.Sweep;
import org.reachline.explore.shard.SpillFiles;
import org.reachline.platform.transport.Peer;

/**
 * A node's view of the simulated disks. Each operation takes effect after a delay, unless the node has crashed by then.
 */
final class SimulatedFiles implements RunFiles {
    private static final int DISK_MILLIS = 30;
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final SearchSimulation world;
    private final SimulatedSearchNode node;

    SimulatedFiles(SearchSimulation world, SimulatedSearchNode node) {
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
        world.catalog.writing(name, bytes);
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
                        if (world.node(candidate).answers() && !world.dropsMessage()) {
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
    public Optional<Peer> firstKeeper(List<Peer> candidates) {
        return candidates.stream().findFirst();
    }

    @Override
    public CompletableFuture<Optional<byte[]>> read(String name, Peer holder) {
        return ask(holder, () -> world.node(holder).disk.find(name));
    }

    @Override
    public CompletableFuture<BitSet> list(String prefix, Peer holder) {
        return ask(
                holder,
                () -> world.node(holder).disk.names().stream()
                        .filter(name -> name.startsWith(prefix))
                        .mapToInt(name -> Integer.parseInt(name.substring(prefix.length())))
                        .collect(BitSet::new, BitSet::set, BitSet::or));
    }

    @Override
    public CompletableFuture<Inventory> inventory(Peer holder) {
        return ask(
                holder, () -> new Inventory(Set.copyOf(world.node(holder).disk.names()), false));
    }

    private <T> CompletableFuture<T> ask(Peer holder, Supplier<T> answer) {
        if (!holder.equals(node.self()) && (!world.node(holder).answers() || world.dropsMessage())) {
            CompletableFuture<T> unanswered = new CompletableFuture<>();
            long nanos = world.random.nextBoolean() ? TIMEOUT_NANOS : world.timeline.delayNanos(DISK_MILLIS);
            node.later(nanos, () -> unanswered.completeExceptionally(new IOException("no answer")));
            return unanswered;
        }
        return delayed(answer);
    }

    @Override
    public CompletableFuture<?> sweep(Peer holder, Sweep sweep) {
        return remove(holder, sweep::removes);
    }

    @Override
    public void delete(String name, List<Peer> holders) {
        for (Peer holder : holders) {
            var _ = remove(holder, name::equals);
        }
    }

    @Override
    public SpillFiles spillFiles(String prefix) {
        return new SpillFiles() {
            @Override
            public void write(long number, byte[] content) {
                world.coverage.spilledFiles++;
                world.coverage.note(Coverage.Feature.WENT_TO_DISK, true);
                if (world.spillRefusal != null) {
                    throw world.spillRefusal;
                }
                node.disk.write(prefix + number, content);
            }

            @Override
            public byte[] read(long number) {
                return node.disk.find(prefix + number).orElseThrow(() -> new InterruptedAttemptException("lost"));
            }

            @Override
            public void delete(long number) {
                world.coverage.spilledFiles--;
                node.disk.delete(prefix + number);
            }
        };
    }

    @Override
    public void deleteSpilledBefore(long attempt) {
        node.disk.names().stream()
                .filter(name -> CheckpointId.isSpilledBefore(attempt, name))
                .forEach(node.disk::delete);
    }

    /** Some of these arrive very late. */
    private CompletableFuture<Void> remove(Peer holder, Predicate<String> garbage) {
        CompletableFuture<Void> done = new CompletableFuture<>();
        if (!node.crashed()) {
            world.node(holder)
                    .later(
                            world.timeline.delayNanos(
                                    world.random.nextInt(40) == 0 && world.delaysDeletions ? 4000 : DISK_MILLIS),
                            () -> {
                                SimulatedDisk disk = world.node(holder).disk;
                                disk.names().stream().filter(garbage).forEach(name -> {
                                    world.catalog.deleting(name, holder);
                                    disk.delete(name);
                                });
                                done.complete(null);
                            });
        }
        return done;
    }
}
