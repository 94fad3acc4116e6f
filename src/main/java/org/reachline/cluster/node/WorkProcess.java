package org.reachline.cluster.node;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.reachline.cluster.protocol.Packet;
import org.reachline.cluster.protocol.Sender;
import org.reachline.platform.concurrent.ThreadFailures;
import org.reachline.platform.concurrent.ThreadStarter;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.store.Store;
import org.reachline.platform.transport.NettyTransport;
import org.reachline.platform.transport.Topic;

/** The child process in which a catalog member does its work. It is the other end of a {@link ChildWorker}. */
public final class WorkProcess implements EventLoop.Handler {
    /** The exit code of a child whose disk or network has failed it. */
    static final int EXIT_WITHOUT_BLAME = 4;

    private final OwnWorker worker;
    private final Store store;
    private final Executor loop;
    private CompletableFuture<Void> pause = CompletableFuture.completedFuture(null);
    private boolean isLeaving;

    private WorkProcess(OwnWorker worker, Store store, Executor loop) {
        this.worker = worker;
        this.store = store;
        this.loop = loop;
    }

    /** Works until the stream from its parent ends, which it does however the parent ends. The caller must then halt. */
    public static void run(InputStream fromParent) throws IOException {
        DataInputStream input = new DataInputStream(fromParent);
        ChildRequest.Setup setup = Cbor.read(input.readNBytes(input.readInt()), ChildRequest.Setup.class);
        ThreadFailures.beforeHalt(failure -> {
            if (!WorkerParts.mayHaveCaused(failure)) {
                Runtime.getRuntime().halt(EXIT_WITHOUT_BLAME);
            }
        });
        NodeConfig config = setup.toConfig();
        NettyTransport transport = new NettyTransport(
                config.self(),
                new InetSocketAddress(config.listenHost(), 0),
                config.cluster().credentials());
        WorkerParts work = new WorkerParts(config, transport);
        EventLoop loop = new EventLoop((to, packet) -> transport.send(
                setup.parent(), Topic.SCHEDULE, Cbor.write(new ChildRequest.Post(transport.port(), to, packet))));
        WorkProcess process = new WorkProcess(work.startWorker(loop, true), work.store(), loop);
        process.worker.seekIn(config.cluster().catalogId(), config.cluster().catalog());
        transport.serve(Topic.SCHEDULE, process::answer);
        transport.converse(Topic.SCHEDULE, loop.start(process));
        input.transferTo(OutputStream.nullOutputStream());
    }

    @Override
    public void receive(Packet packet, Sender sender) {
        worker.receive(packet);
    }

    @Override
    public void flush() {
        worker.flush();
    }

    private CompletableFuture<byte[]> answer(byte[] request) {
        CompletableFuture<?> reply = switch (Cbor.read(request, ChildRequest.class)) {
            case ChildRequest.Wishes wishes -> CompletableFuture.supplyAsync(() -> follow(wishes), loop);
            case ChildRequest.Search(byte[] key) ->
                CompletableFuture.supplyAsync(
                        () -> new ChildRequest.Found(store.search(key).orElse(null)), ThreadStarter::startVirtual);
        };
        return reply.thenApply(Cbor::write);
    }

    private ChildRequest.Standing follow(ChildRequest.Wishes wishes) {
        if (worker.leader().isEmpty()) {
            worker.seekIn(wishes.catalogId(), wishes.members());
        }
        if (wishes.pauseMillis() == 0) {
            pause.complete(null);
        } else if (pause.isDone()) {
            pause = worker.pauseChecks(Duration.ofMillis(wishes.pauseMillis()));
        }
        if (wishes.leave() && !isLeaving) {
            isLeaving = true;
            worker.beginToLeave();
        }
        Packet.Offer offer = worker.worker().latestOffer().orElse(null);
        return new ChildRequest.Standing(
                worker.leader().orElse(null),
                offer == null ? null : offer.leader(),
                offer == null ? 0 : offer.session(),
                worker.misfit().orElse(null),
                wishes.drain() && worker.drain(),
                !isLeaving || worker.isHandingOver());
    }
}
