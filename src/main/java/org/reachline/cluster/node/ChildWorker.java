package org.reachline.cluster.node;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.reachline.cluster.node.ChildRequest.Standing;
import org.reachline.cluster.node.ChildRequest.Wishes;
import org.reachline.cluster.protocol.Packet;
import org.reachline.platform.memory.OldGeneration;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.store.Release;
import org.reachline.platform.store.Store;
import org.reachline.platform.store.StoreUnreachableException;
import org.reachline.platform.transport.NettyTransport;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Topic;
import org.reachline.platform.transport.Transport;

/**
 * A catalog member's worker, which runs in a {@link WorkProcess}. So a job that ends its process leaves the catalog running.
 *
 * <p>To all others the two are one node, with one name and one port. The child listens only on loopback, and this process passes on what comes
 * for it. The child's session goes through this process too, so that the node falls silent as a whole. See {@code journal/members-work-in-a-child.md}.
 */
final class ChildWorker implements Worker, AutoCloseable {
    private static final List<Topic> SERVICES = List.of(Topic.SEGMENTS, Topic.STORE, Topic.EXPORT);

    /** Is beyond every caller's own timeout. A child that stands still breaks its link far sooner. */
    private static final Duration LONGEST_CALL = Duration.ofMinutes(30);

    private static final Duration ASKING_TIMEOUT = Duration.ofSeconds(5);
    private static final long ASKING_NANOS = TimeUnit.MILLISECONDS.toNanos(90);

    private final Transport outer;

    /** Has the links with the child that are no other node's business. */
    private final NettyTransport inner;

    private final ChildKeeper keeper;
    private final GarbageLimit garbage = new GarbageLimit(new OldGeneration()::usedBytes, System::gc);
    private volatile @Nullable Peer child;
    private volatile Standing standing = Standing.NONE;
    private volatile String catalogId;
    private volatile boolean isLeaving;

    private List<Peer> members = List.of();
    private boolean isDraining;
    private CompletableFuture<Void> pause = CompletableFuture.completedFuture(null);
    private long pauseEndsNanos;
    private CompletableFuture<?> asking = CompletableFuture.completedFuture(null);
    private long askedNanos = System.nanoTime();

    /** The command must start a process that calls {@link WorkProcess#run}. */
    ChildWorker(NodeConfig config, Transport outer, List<String> command) throws IOException {
        this.outer = outer;
        catalogId = config.cluster().catalogId();
        inner = NettyTransport.forCaller(config.cluster().credentials());
        Peer parent = onLoopback(inner.self().name(), inner.port());
        keeper = new ChildKeeper(
                command, () -> Cbor.write(ChildRequest.Setup.of(config, catalogId, parent)), this::noteExit);
        inner.listen(Topic.SCHEDULE, bytes -> post(Cbor.read(bytes, ChildRequest.Post.class)));
        outer.listen(Topic.EXPLORE, message -> send(outer, Topic.EXPLORE, message));
        SERVICES.forEach(topic -> outer.serve(topic, request -> call(outer, topic, request, LONGEST_CALL)));
        keeper.start();
    }

    /** Returns the cluster's store, to be read as the child finds it. */
    Store store() {
        return new Store() {
            @Override
            public Optional<byte[]> get(byte[] key) {
                try {
                    return Optional.ofNullable(ask(new ChildRequest.Search(key), ChildRequest.Found.class, LONGEST_CALL)
                            .join()
                            .value());
                } catch (CompletionException _) {
                    throw new StoreUnreachableException(List.of(outer.self().name()));
                }
            }

            @Override
            public boolean put(byte[] key, byte[] value) {
                return false;
            }
        };
    }

    @Override
    public String release() {
        return Release.version();
    }

    @Override
    public Optional<Peer> leader() {
        return Optional.ofNullable(standing.leader());
    }

    @Override
    public Optional<String> misfit() {
        return Optional.ofNullable(standing.misfit());
    }

    @Override
    public boolean drain() {
        isDraining = true;
        return standing.isDrained();
    }

    @Override
    public void seekIn(String id, List<Peer> listed) {
        catalogId = id;
        members = listed;
    }

    @Override
    public void receive(Packet packet) {
        send(inner, Topic.SCHEDULE, Cbor.write(packet));
    }

    @Override
    public void flush() {
        long nowNanos = System.nanoTime();
        if (asking.isDone() && nowNanos - askedNanos >= ASKING_NANOS) {
            askedNanos = nowNanos;
            garbage.review();
            long pauseMillis =
                    pause.isDone() ? 0 : Math.max(0, TimeUnit.NANOSECONDS.toMillis(pauseEndsNanos - nowNanos));
            Wishes wishes = new Wishes(catalogId, members, pauseMillis, isDraining, isLeaving);
            asking = ask(wishes, Standing.class, ASKING_TIMEOUT).thenAccept(latest -> standing = latest);
        }
    }

    @Override
    public CompletableFuture<Void> pauseChecks(Duration longest) {
        pauseEndsNanos = System.nanoTime() + longest.toNanos();
        pause = new CompletableFuture<>();
        return pause;
    }

    @Override
    public boolean hearsLeader() {
        return leader().isPresent();
    }

    /** The code that this process might compile is of no use to the child. */
    @Override
    public boolean idle() {
        return false;
    }

    @Override
    public void beginToLeave() {
        isLeaving = true;
    }

    @Override
    public boolean isHandingOver() {
        return standing.handsOver();
    }

    /** A failure of this process is not the doing of the child's work, so the leader is left to take it for a crash. */
    @Override
    public void sayFarewell(boolean failed, BiConsumer<Peer, Packet> post) {
        if (!failed) {
            tellLeader(standing, false, post);
        }
    }

    @Override
    public void end() {
        keeper.close();
    }

    @Override
    public void close() {
        end();
        inner.close();
    }

    /** Whatever has ended the child and not this process, such as a kill for memory, counts as a breakdown. */
    private boolean noteExit(int exitCode) {
        Standing last = standing;
        standing = Standing.NONE;
        child = null;
        if (exitCode != WorkProcess.EXIT_WITHOUT_BLAME && !isLeaving) {
            tellLeader(last, true, (leader, farewell) -> {
                var _ = outer.send(leader, Topic.SCHEDULE, Cbor.write(farewell));
            });
        }
        return !last.equals(Standing.NONE);
    }

    private static void tellLeader(Standing last, boolean failed, BiConsumer<Peer, Packet> post) {
        Peer leader = last.lastLeader();
        if (leader != null) {
            post.accept(leader, new Packet.Farewell(last.session(), failed));
        }
    }

    private void post(ChildRequest.Post post) {
        child = onLoopback(outer.self().name(), post.port());
        var _ = outer.send(post.to(), Topic.SCHEDULE, post.packet());
    }

    private <T> CompletableFuture<T> ask(ChildRequest request, Class<T> replyType, Duration timeout) {
        return call(inner, Topic.SCHEDULE, Cbor.write(request), timeout)
                .thenApply(reply -> Cbor.read(reply, replyType));
    }

    private void send(Transport via, Topic topic, byte[] message) {
        Peer to = child;
        if (to != null) {
            var _ = via.send(to, topic, message);
        }
    }

    private CompletableFuture<byte[]> call(Transport via, Topic topic, byte[] request, Duration timeout) {
        Peer to = child;
        return to == null
                ? CompletableFuture.failedFuture(new IOException("its work process is starting"))
                : via.call(to, topic, request, timeout);
    }

    private Peer onLoopback(String name, int port) {
        return new Peer(name, inner.self().host(), port, "");
    }
}
