package org.reachline.cluster.worker;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.reachline.cluster.protocol.ClusterEnvironment;
import org.reachline.cluster.protocol.DriverId;
import org.reachline.cluster.protocol.JobSpec;
import org.reachline.cluster.protocol.LeaderOrder;
import org.reachline.cluster.protocol.Packet;
import org.reachline.cluster.protocol.Report;
import org.reachline.cluster.protocol.Vitals;
import org.reachline.platform.transport.Peer;

/**
 * Carries out the leader's orders on one node. It runs on its environment's thread and is deterministic.
 *
 * <p>Work goes on while there is no leader. A job or an attempt is kept, with its result, until a leader says to drop
 * it, and is reported again in each new session. One that the engine cannot start is reported as failed. Call {@link #flush} after each batch of events, and about ten times a
 * second.
 */
public final class NodeWorker {
    private static final long HOLDING_MILLIS = 5_000;

    /** An election and the new leader's takeover are over well within this time. */
    private static final long SUCCESSION_MILLIS = 12_000;

    private final Report.Hello hello;
    private final Engine engine;
    private final ClusterEnvironment environment;
    private final Uplink uplink;
    private final HeldWork work;
    private long holdingAtMillis = Long.MIN_VALUE;
    private volatile List<String> namesOfWork = List.of();
    private volatile boolean hearsLeader;
    private volatile boolean leaving;
    private volatile boolean checkpointsHandedOver;

    /** Whether the present session's leader has named the nodes, which it does once it has taken over. */
    private volatile boolean directed;

    private boolean draining;

    /** The seed differs at each start of the node. */
    public NodeWorker(
            Report.Hello hello, List<Peer> catalogMembers, long seed, Engine engine, ClusterEnvironment environment) {
        this.hello = hello;
        this.engine = engine;
        this.environment = environment;
        this.uplink = new Uplink(hello, catalogMembers, seed | Long.MIN_VALUE, environment);
        this.work = new HeldWork(engine, environment, uplink::send, uplink::leaderlessMillis);
        // The next pause may begin before a heartbeat is due.
        engine.afterPause(() -> environment.execute(() -> uplink.flush(1, this::vitals)));
    }

    /** Returns the leader that this worker hears, if any. */
    public Optional<Peer> leader() {
        return uplink.leader();
    }

    /** Returns the offer of its latest session. */
    public Optional<Packet.Offer> latestOffer() {
        return uplink.latestOffer();
    }

    public String release() {
        return hello.release();
    }

    /** Returns why the leader will never take this process, if it has said so. */
    public Optional<String> misfit() {
        return uplink.misfit();
    }

    /** Whether the node neither drives, coordinates nor explores anything. Any thread may ask. */
    public boolean idle() {
        return namesOfWork.isEmpty() && !engine.explores() && engine.usedMemoryBytes() == 0;
    }

    /** Any thread may ask. */
    public boolean hearsLeader() {
        return hearsLeader;
    }

    /** Whether it hears a leader, or has lost one so lately that a successor is to be expected. Any thread may ask. */
    public boolean expectsLeader() {
        return uplink.heardLeaderWithin(SUCCESSION_MILLIS);
    }

    /** Has other nodes take over its files. Any thread may call it. */
    public void beginToLeave() {
        leaving = true;
        engine.beginToLeave();
    }

    /** Whether it is leaving, and nothing is left here that others need. Without a leader, nobody comes for checkpoints. Any thread may ask. */
    public boolean isHandedOver() {
        boolean unwanted = idle() && !engine.holdsWantedFiles();
        if (unwanted && hearsLeader && directed) {
            checkpointsHandedOver = true;
        }
        return unwanted && (checkpointsHandedOver || engine.storedRuns().isEmpty());
    }

    /** Has this and all later leaders move its work to other nodes, and tells whether nothing is left here that others need. */
    public boolean drain() {
        if (!draining) {
            draining = true;
            beginToLeave();
            uplink.send(new Report.Draining());
        }
        return isHandedOver();
    }

    /** Has the leader or its successor told, if there ever was one, why this process ends. Any thread may call it. */
    public void sayFarewell(boolean failed, BiConsumer<Peer, Packet> post) {
        uplink.latestOffer().ifPresent(offer -> {
            if (failed && offer.leader().equals(hello.peer())) {
                uplink.members().stream()
                        .filter(member -> !member.equals(hello.peer()))
                        .forEach(member -> post.accept(member, new Packet.LeaderBrokeDown(hello.peer(), namesOfWork)));
            } else {
                post.accept(offer.leader(), new Packet.Farewell(offer.session(), failed));
            }
        });
    }

    /** Names the catalog whose leader it seeks, and adds to the members that it asks, until a leader names them all. */
    public void seekIn(String catalogId, List<Peer> members) {
        uplink.seekIn(catalogId, members);
    }

    public void receive(Packet.Referral referral) {
        uplink.receive(referral);
    }

    public void receive(Packet.NameTaken refusal) {
        uplink.receive(refusal);
    }

    public void receive(Packet.OtherRelease refusal) {
        uplink.receive(refusal);
    }

    public void receive(Packet.OtherCatalog refusal) {
        uplink.receive(refusal);
    }

    public void receive(Packet.Offer offer) {
        Optional<Peer> former = uplink.latestOffer().map(Packet.Offer::leader);
        if (uplink.accept(offer)) {
            former.filter(leader -> !leader.equals(offer.leader())).ifPresent(engine::doubt);
            directed = false;
            uplink.send(hello);
            if (offer.toNewProcess()) {
                uplink.send(new Report.StartedAnew());
            }
            if (draining) {
                uplink.send(new Report.Draining());
            }
            work.repeat();
        }
    }

    public void receive(Packet.Orders orders) {
        uplink.receive(orders).forEach(this::obey);
    }

    /** Sends the new reports, or a heartbeat if one is due. */
    public void flush() {
        hearsLeader = leader().isPresent();
        namesOfWork = work.names();
        if (environment.nowMillis() >= holdingAtMillis && leader().isPresent()) {
            holdingAtMillis = environment.nowMillis() + HOLDING_MILLIS;
            work.reportFiles();
        }
        work.reportSightings();
        uplink.flush(work.reportingMillis(), this::vitals);
    }

    private void obey(LeaderOrder order) {
        switch (order) {
            case LeaderOrder.Directory directory -> {
                uplink.learnMembers(directory.catalog());
                engine.useNodes(directory.unpackStore(), directory.spared());
                if (leaving && !directed && !checkpointsHandedOver) {
                    // This leader's keepers of checkpoints get their time too.
                    engine.beginToLeave();
                }
                directed = true;
            }
            case LeaderOrder.Drive(DriverId driver, JobSpec spec, long ageMillis, long spentMillis, var shown) ->
                work.drive(
                        driver,
                        shown,
                        requests -> engine.drive(
                                spec, Duration.ofMillis(ageMillis), Duration.ofMillis(spentMillis), requests));
            case LeaderOrder.OnWork onWork -> work.obey(onWork);
        }
    }

    private Vitals vitals() {
        return new Vitals(
                engine.usedMemoryBytes(),
                engine.freeDiskBytes(),
                environment.heapFull(),
                engine.speed(),
                work.progress());
    }
}
