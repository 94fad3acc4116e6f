package org.reachline.cluster.worker;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.reachline.cluster.protocol.Channel;
import org.reachline.cluster.protocol.ClusterEnvironment;
import org.reachline.cluster.protocol.Heartbeats;
import org.reachline.cluster.protocol.LeaderOrder;
import org.reachline.cluster.protocol.Packet;
import org.reachline.cluster.protocol.Report;
import org.reachline.cluster.protocol.Vitals;
import org.reachline.platform.transport.Peer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A worker's session with whichever member leads. One thread uses it.
 *
 * <p>A worker that does not hear the leader stops speaking in its session, so that a link that works only one way
 * looks dead from both ends.
 */
final class Uplink {
    private static final Logger LOG = LoggerFactory.getLogger(Uplink.class);
    private static final long COMPLAINT_MILLIS = 30_000;

    private final ClusterEnvironment environment;
    private final String release;
    private final MemberLinks members;
    private Channel<Report> channel;
    private Heartbeats pace = Heartbeats.BRISK;
    private volatile Optional<Packet.Offer> latestOffer = Optional.empty();
    private @Nullable String misfit;
    private volatile LeaderlessTime leaderless;
    private long complainAtMillis = Long.MIN_VALUE;

    /**
     * The nonce is negative and differs at each start, so that no offer to an earlier process is taken for one to this.
     */
    Uplink(Report.Hello self, List<Peer> members, long nonce, ClusterEnvironment environment) {
        this.environment = environment;
        this.release = self.release();
        this.leaderless = new LeaderlessTime(0, environment.nowMillis(), 0);
        this.members = new MemberLinks(self, members, Long.hashCode(nonce), environment);
        this.channel = new Channel<>(nonce, environment.windowMessages());
    }

    /** Returns the leader that it hears, if any. */
    Optional<Peer> leader() {
        return latestOffer.map(Packet.Offer::leader).filter(_ -> !leaderless.isPassing(environment.nowMillis()));
    }

    /** Returns for how long it has heard no leader, in all. Any thread may ask. */
    long leaderlessMillis() {
        return leaderless.totalMillis(environment.nowMillis());
    }

    /** Any thread may ask. */
    boolean heardLeaderWithin(long millis) {
        return latestOffer.isPresent() && environment.nowMillis() - leaderless.heardMillis() < millis;
    }

    /** Returns the offer of its latest session. Any thread may ask. */
    Optional<Packet.Offer> latestOffer() {
        return latestOffer;
    }

    /** Any thread may ask. */
    List<Peer> members() {
        return members.known();
    }

    void learnMembers(List<Peer> current) {
        members.learn(current);
    }

    void seekIn(String catalogId, List<Peer> more) {
        members.seekIn(catalogId);
        members.add(more);
    }

    void receive(Packet.Referral referral) {
        members.refer(referral.leader());
    }

    void receive(Packet.NameTaken refusal) {
        Peer holder = refusal.holder();
        complain(
                "the name %s is taken by the node at %s:%d. Give this node another --name, or it waits until that one has stopped"
                        .formatted(holder.name(), holder.host(), holder.port()));
    }

    void receive(Packet.OtherRelease refusal) {
        misfit =
                "this node runs %s, and the leader %s, whose protocols differ. Stop all nodes, and start them on one release"
                        .formatted(release, refusal.leadersRelease());
        complain(misfit);
    }

    void receive(Packet.OtherCatalog refusal) {
        complain(
                "%s leads another catalog than this node's. If that is the one to go on, start this node with its connection file"
                        .formatted(refusal.leader().name()));
    }

    /** Returns why the leader will never take this process, if one has said so since its last session. */
    Optional<String> misfit() {
        return Optional.ofNullable(misfit);
    }

    /**
     * Starts the offered session, if it replaces the present one. What was not delivered in that one is dropped. A
     * leader that is heard is never left for an earlier one.
     */
    boolean accept(Packet.Offer offer) {
        if (offer.replaces() != channel.session() || (offer.session() < channel.session() && leader().isPresent())) {
            return false;
        }
        LOG.info("Following the leader {}", offer.leader().name());
        channel = new Channel<>(offer.session(), environment.windowMessages());
        latestOffer = Optional.of(offer);
        misfit = null;
        noteHeard();
        members.found();
        return true;
    }

    List<LeaderOrder> receive(Packet.Orders orders) {
        if (orders.frame().session() != channel.session()) {
            return List.of();
        }
        pace = orders.pace();
        noteHeard();
        return channel.receive(orders.frame(), environment.nowMillis());
    }

    void send(Report report) {
        channel.send(report);
    }

    /** Sends what is due, and a heartbeat after {@code mostMillis} at the latest. */
    void flush(long mostMillis, Supplier<Vitals> vitals) {
        Optional<Peer> heard = leader();
        heard.ifPresent(to -> channel.flush(
                environment.nowMillis(),
                Math.min(mostMillis, pace.workerMillis()),
                frame -> environment.send(to, new Packet.Reports(frame, vitals.get(), environment.wallMillis()))));
        members.flush(channel.session(), heard.isPresent(), pace);
    }

    private void noteHeard() {
        leaderless = leaderless.hearing(environment.nowMillis(), pace.leaderlessMillis());
    }

    private void complain(String refusal) {
        if (environment.nowMillis() >= complainAtMillis) {
            complainAtMillis = environment.nowMillis() + COMPLAINT_MILLIS;
            LOG.error("Refused: {}", refusal);
        }
    }
}
