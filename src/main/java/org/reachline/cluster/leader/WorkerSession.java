package org.reachline.cluster.leader;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.reachline.cluster.protocol.Channel;
import org.reachline.cluster.protocol.ClusterEnvironment;
import org.reachline.cluster.protocol.Heartbeats;
import org.reachline.cluster.protocol.LeaderOrder;
import org.reachline.cluster.protocol.Packet;
import org.reachline.cluster.protocol.Report;
import org.reachline.cluster.protocol.Sender;
import org.reachline.cluster.protocol.SessionFrame;
import org.reachline.platform.transport.Peer;

/** The leader's end of one worker's session. It speaks by the way that it last heard the worker. One thread uses it. */
final class WorkerSession {
    /** A machine may fail while its process stands still, so its port is asked again after this time. */
    private static final long PROBE_MILLIS = 2_000;

    private final Peer peer;
    private final Channel<LeaderOrder> channel;
    private Sender sender;
    private long heardMillis;

    /** The last question in its present silence whether its port is open, and when that was asked. */
    private Optional<CompletableFuture<Boolean>> probe = Optional.empty();

    private long probedMillis;

    /** The last answer in that silence. */
    private boolean listening;

    /** The pace that the worker was last told, and so expects. */
    private Heartbeats told = Heartbeats.BRISK;

    WorkerSession(Peer peer, long number, Sender sender, ClusterEnvironment environment) {
        this.peer = peer;
        this.channel = new Channel<>(number, environment.windowMessages());
        this.sender = sender;
        this.heardMillis = environment.nowMillis();
    }

    Peer peer() {
        return peer;
    }

    long number() {
        return channel.session();
    }

    long silenceMillis(long nowMillis) {
        return nowMillis - heardMillis;
    }

    /** Takes some time off the worker's silence. */
    void excuse(long millis, long nowMillis) {
        heardMillis = Math.min(nowMillis, heardMillis + millis);
    }

    /** Tells whether a silent worker's process is known to be there still. The first call begins to find out. */
    boolean standsStill(ClusterEnvironment environment) {
        long nowMillis = environment.nowMillis();
        if (probe.isEmpty()
                || (listening && probe.orElseThrow().isDone() && nowMillis - probedMillis >= PROBE_MILLIS)) {
            probe = Optional.of(environment.isListening(peer));
            probedMillis = nowMillis;
        }
        listening = probe.orElseThrow().getNow(listening);
        return listening;
    }

    /** Tells whether the link that the worker last spoke on is closed. */
    boolean broken() {
        return sender.broken();
    }

    void reachBy(Sender latest) {
        sender = latest;
    }

    /** Takes a frame, and returns the reports that are new. */
    List<Report> receive(SessionFrame<Report> frame, long nowMillis) {
        heardMillis = nowMillis;
        probe = Optional.empty();
        listening = false;
        return channel.receive(frame, nowMillis);
    }

    /** Queues an order for the next {@link #flush}. */
    void send(LeaderOrder order) {
        channel.send(order);
    }

    long heldCargoBytes() {
        return channel.heldCargoBytes();
    }

    void flush(Heartbeats pace, long nowMillis) {
        channel.flush(nowMillis, told.leaderMillis(), frame -> {
            told = pace;
            sender.answer(new Packet.Orders(frame, pace));
        });
    }
}
