package org.reachline.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.reachline.check.plan.LineShape;
import org.reachline.cluster.jobs.LedgerLimits;
import org.reachline.cluster.leader.ClientRequestHandler;
import org.reachline.cluster.protocol.LeaderOrder;
import org.reachline.cluster.protocol.Packet;
import org.reachline.cluster.protocol.Sender;
import org.reachline.cluster.protocol.SessionFrame;
import org.reachline.cluster.protocol.TaskEnding;
import org.reachline.model.task.CheckOptions;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.transport.Peer;

/**
 * A whole cluster's scheduling, on one thread and from one seed. Only the engines, the catalog and the network are
 * fakes.
 */
final class Simulation {
    private static final long ELECTION_MILLIS = 2_000;
    private static final long LATENCY_MILLIS = 2;

    /** A link in one direction. */
    record Link(SimulatedNode from, SimulatedNode to) {}

    final SimulatedTime time;
    final List<Peer> members;
    final FenceWatch fence;
    final SimulatedCatalog catalog;
    final LedgerLimits limits;
    final List<SimulatedNode> nodes = new ArrayList<>();
    final List<SimulatedAttempt> attempts = new ArrayList<>();
    final List<SimulatedClient> clients = new ArrayList<>();
    final Set<Link> cuts = new HashSet<>();
    /** The links that were opened, as opposed to those that were only answered on. */
    final Set<Link> dialed = new HashSet<>();

    final List<Peer> refusedInFavourOf = new ArrayList<>();
    private final Map<Peer, SimulatedNode> byPeer = new HashMap<>();

    /** The share of packets that is lost, and likewise of those that are repeated and those that are slow. */
    double unreliability;

    /** The processor time that a driver takes to read its model. */
    long readingMillis;

    /** How much text the models of later jobs have beside their tasks. A large one gets no extra seat as a short job. */
    int paddingBytes;
    /** Whether that text cannot be compressed. */
    boolean noisyPadding;

    /** Whether drivers ask for tasks that they will not need. One that finds other answers in the store knows better. */
    boolean speculating = true;

    /** The time that an attempt takes to restore a checkpoint, apart from that of its states on the wire. */
    long restoringMillis = 1_000;

    /** For how long an attempt that has run out of memory traces what it has met, before it says so. */
    long tracingAfterFailureMillis;

    /** Whether an attempt that is suspended gets its last checkpoint saved. */
    boolean handingOver = true;

    /** Gives the states with which a search goes on, from those of its last attempt. If it is null, a search goes back to its checkpoint. */
    LongUnaryOperator keptStates;

    /** Whether either method may answer a task that has a time to compose. Otherwise it composes first and searches then. */
    boolean racing;

    /** The production line of all tasks that race, or null if that is not known. */
    LineShape line;

    /** Whether a task that only composes stands for the deciders, which use all their cores on the first node. */
    boolean deciding;

    boolean hasRoomToPark = true;

    /** How every composition of a race ends at once, unless it is null. */
    TaskEnding compositionsEnd;

    /** How much of its work a composition that starts finds saved in the store. */
    long savedComposeMillis;

    /** How many messages a later session has on their way at once, or 0 for as many as a real one. */
    int windowMessages;

    /** Changes each order on its way. */
    UnaryOperator<LeaderOrder> tampering;

    /** Whether tasks with as many states differ only in their claims, so that a job may borrow another's run. */
    boolean borrowing;
    /** After this long, unless it is 0, a borrower also asks for its own run. */
    long borrowersPatienceMillis;

    /** Whether an attempt needs the links between all its members, and not just its coordinator's. */
    boolean breaksAtAnyCutLink;

    boolean fenced = true;
    long packets;

    Simulation(long seed, int size, int threads, LedgerLimits limits) {
        this.limits = limits;
        time = new SimulatedTime(seed);
        fence = new FenceWatch(time);
        members =
                IntStream.range(0, Math.min(3, size)).mapToObj(Simulation::peer).toList();
        catalog = new SimulatedCatalog(time, members, fence);
        IntStream.range(0, size).forEach(_ -> addNode(threads));
        holdElections();
    }

    /** Returns a cluster of one-core nodes that have all joined. */
    static Simulation settled(int size) {
        Simulation simulation = new Simulation(1, size, 1, LedgerLimits.DEFAULT);
        simulation.time.pass(3_000);
        return simulation;
    }

    void addNode(int threads) {
        addNode(peer(nodes.size()), threads);
    }

    SimulatedNode addNode(Peer peer, int threads) {
        SimulatedNode node = new SimulatedNode(this, peer, threads);
        nodes.add(node);
        byPeer.put(node.peer, node);
        return node;
    }

    SimulatedNode node(Peer peer) {
        return byPeer.get(peer);
    }

    SimulatedClient submit(String owner, CheckOptions options, List<SimulatedTask> tasks) {
        clients.add(new SimulatedClient(this, "job-" + clients.size(), owner, options, tasks));
        return clients.getLast();
    }

    /** Asks the leader. */
    <T> T ask(Function<ClientRequestHandler, CompletableFuture<T>> request) {
        CompletableFuture<T> reply = request.apply(node(catalog.leader())
                .life()
                .roles
                .term()
                .orElseThrow()
                .leader()
                .desk());
        assertThat(time.runUntil(reply::isDone, 5_000)).isTrue();
        return reply.join();
    }

    byte[] padding() {
        byte[] padding = new byte[paddingBytes];
        if (noisyPadding) {
            new SplittableRandom(0).nextBytes(padding);
        }
        return padding;
    }

    boolean isCut(SimulatedNode from, SimulatedNode to) {
        return !cuts.isEmpty() && cuts.contains(new Link(from, to));
    }

    void send(SimulatedNode from, SimulatedNode to, Packet packet) {
        if (packet instanceof Packet.Orders orders) {
            fence.sending(orders.frame());
            packet = tampering == null ? orders : tamperedWith(orders);
        } else if (packet instanceof Packet.NameTaken(Peer holder)) {
            refusedInFavourOf.add(holder);
        } else if (packet instanceof Packet.Seek seek && from.hasOtherProtocols) {
            packet = new Packet.Seek(seek.worker(), "other", seek.catalogId(), seek.session());
        }
        packets++;
        if (isCut(from, to) || time.chance(unreliability)) {
            return;
        }
        byte[] bytes = Cbor.write(packet);
        SimulatedNode.Life sender = from.life();
        for (int copies = time.chance(unreliability) ? 2 : 1; copies > 0; copies--) {
            // A sound link keeps packets in order, as the real transport does.
            time.after(
                    time.chance(2 * unreliability) ? time.random.nextInt(2_000) : LATENCY_MILLIS,
                    () -> deliver(sender, to.life(), Cbor.read(bytes, Packet.class)));
        }
    }

    private Packet tamperedWith(Packet.Orders orders) {
        var frame = orders.frame();
        return new Packet.Orders(
                new SessionFrame<>(
                        frame.session(),
                        frame.received(),
                        frame.first(),
                        frame.messages().stream().map(tampering).toList()),
                orders.pace());
    }

    /** Runs until every job has ended, and checks each promise. */
    void finish(long limitMillis) {
        for (long waited = 0;
                waited < limitMillis && !clients.stream().allMatch(SimulatedClient::done);
                waited += 500) {
            time.pass(500);
        }
        assertThat(fence.breaches).as("breaches of the fence").isEmpty();
        for (SimulatedClient client : clients) {
            assertThat(client.done()).as("%s has ended", client.job.model()).isTrue();
            assertThat(client.breaches).isEmpty();
        }
    }

    private void deliver(SimulatedNode.Life from, SimulatedNode.Life to, Packet packet) {
        to.execute(() -> {
            if (packet instanceof Packet.Reports reports) {
                fence.arriving(reports.frame());
            }
            to.roles.receive(fenced ? packet : fence.disguise(packet), new Sender() {
                @Override
                public void answer(Packet answer) {
                    send(to.node(), from.node(), answer);
                }

                @Override
                public boolean broken() {
                    return from.hungUp();
                }
            });
        });
    }

    private void holdElections() {
        List<Peer> candidates =
                members.stream().filter(member -> node(member).life().active()).toList();
        if ((catalog.vacant() || !candidates.contains(catalog.leader())) && !candidates.isEmpty()) {
            catalog.elect(time.pick(candidates));
        }
        time.after(ELECTION_MILLIS, this::holdElections);
    }

    private static Peer peer(int index) {
        return new Peer("node-" + index, "host", index, "machine-" + index / 2);
    }
}
