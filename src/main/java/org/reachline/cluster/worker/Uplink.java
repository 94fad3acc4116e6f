package org.reachline.cluster.worker;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.cluster.protocol.Channel;
import org.reachline.cluster.protocol.Environment;
import org.reachline.cluster.protocol.Frame;
import org.reachline.cluster.protocol.Heartbeats;
import org.reachline.cluster.protocol.Order;
import org.reachline.cluster.protocol.Packet;
import org.reachline.cluster.protocol.Report;
import org.reachline.cluster.protocol.Vitals;
import org.reachline.transport.Peer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A worker's session with whichever member leads. One thread uses it.
 *
 * <p>A worker that does not hear the leader stops speaking in its session, so that a link that works only one way
 * looks dead from both ends. It then asks one catalog member after another for the leader.
 */
final class Uplink {
    private static final Logger LOG = LoggerFactory.getLogger(Uplink.class);
    private static final long SEEK_MILLIS = 300;

    private final Peer self;
    private final Environment environment;
    private final List<Peer> firstMembers;
    private List<Peer> members;
    private Channel<Report> channel;
    private @Nullable Peer leader;
    private long heardMillis;
    private long seekAtMillis = Long.MIN_VALUE;
    private int turn;

    /**
     * The nonce is negative and differs at each start, so that no offer to an earlier process is taken for one to this.
     */
    Uplink(Peer self, List<Peer> members, long nonce, Environment environment) {
        this.self = self;
        this.environment = environment;
        this.firstMembers = List.copyOf(members);
        this.members = firstMembers;
        this.channel = new Channel<>(nonce, Heartbeats.WORKER_MILLIS);
        this.turn = Long.hashCode(nonce);
    }

    /** Returns the leader that it hears, if any. */
    Optional<Peer> leader() {
        return Optional.ofNullable(leader)
                .filter(_ -> environment.nowMillis() - heardMillis < Heartbeats.LEADERLESS_MILLIS);
    }

    void learnMembers(List<Peer> current) {
        members = Stream.concat(current.stream(), firstMembers.stream())
                .distinct()
                .toList();
    }

    /** Starts the offered session, if it replaces the present one. What was not delivered in that one is dropped. */
    boolean accept(Packet.Offer offer) {
        if (offer.replaces() != channel.session()) {
            return false;
        }
        LOG.info("Following the leader {}", offer.leader().name());
        channel = new Channel<>(offer.session(), Heartbeats.WORKER_MILLIS);
        leader = offer.leader();
        heardMillis = environment.nowMillis();
        return true;
    }

    List<Order> receive(Frame<Order> frame) {
        if (frame.session() != channel.session()) {
            return List.of();
        }
        heardMillis = environment.nowMillis();
        return channel.receive(frame, heardMillis);
    }

    void send(Report report) {
        channel.send(report);
    }

    void flush(Supplier<Vitals> vitals) {
        long nowMillis = environment.nowMillis();
        Optional<Peer> heard = leader();
        if (heard.isPresent()) {
            channel.flush(nowMillis, frame -> environment.send(heard.get(), new Packet.Reports(frame, vitals.get())));
        } else if (nowMillis >= seekAtMillis) {
            seekAtMillis = nowMillis + SEEK_MILLIS;
            environment.send(
                    members.get(Math.floorMod(turn++, members.size())),
                    new Packet.Seek(self, channel.session(), false));
        }
    }
}
