package org.reachline.cluster.leader;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.reachline.cluster.jobs.RetentionLedger;
import org.reachline.cluster.protocol.ClusterEnvironment;
import org.reachline.cluster.protocol.Heartbeats;
import org.reachline.cluster.protocol.LeaderOrder;
import org.reachline.cluster.protocol.Packet;
import org.reachline.cluster.protocol.Protocols;
import org.reachline.cluster.protocol.Report;
import org.reachline.cluster.protocol.Sender;
import org.reachline.cluster.protocol.SessionFrame;
import org.reachline.cluster.schedule.Lead;
import org.reachline.cluster.schedule.Scheduler;
import org.reachline.platform.transport.Peer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's sessions with its workers, at most one for each node. One thread uses it.
 *
 * <p>A session that has ended is never heard again, so a node that was given up must start a new one and say what it
 * holds before anything that it reports counts.
 */
final class WorkerSessions {
    private static final Logger LOG = LoggerFactory.getLogger(WorkerSessions.class);

    /** A longer gap between two looks means that the leader itself stood still, which is held against no worker. */
    private static final long STALL_MILLIS = 500;

    private final Lead lead;
    private final ClusterEnvironment environment;
    private final Scheduler scheduler;
    private final String release;
    private final LostNodes lost;
    private final RetentionLedger retention;
    private final Map<Long, WorkerSession> byNumber = new LinkedHashMap<>();
    private final Map<String, Long> latestByNode = new HashMap<>();
    private final Set<WorkerSession> withNews = new LinkedHashSet<>();
    private final SilenceAllowance patience = new SilenceAllowance();
    private Optional<LeaderOrder.Directory> directory = Optional.empty();
    private List<List<Peer>> published = List.of();
    private boolean metNewProcess;
    private long lastNumber;
    private long lookedMillis;

    WorkerSessions(Lead lead, String release, Scheduler scheduler, LostNodes lost, RetentionLedger retention) {
        this.release = release;
        this.retention = retention;
        this.lost = lost;
        this.lead = lead;
        this.environment = lead.environment();
        this.scheduler = scheduler;
        this.lookedMillis = environment.nowMillis();
    }

    /** A new process gets its offer at the address that it gives, so that a node that nobody can reach never joins. */
    void offer(Packet.Seek seek, Sender sender) {
        WorkerSession held = byNumber.get(seek.session());
        if (held != null) {
            held.reachBy(sender);
            return;
        }
        if (!seek.protocols().equals(Protocols.VERSION)) {
            sender.answer(new Packet.OtherRelease(release));
            return;
        }
        Optional<Peer> namesake = namesake(seek.worker());
        if (namesake.isPresent()) {
            sender.answer(new Packet.NameTaken(namesake.get()));
            return;
        }
        if (!lead.numbering().catchUpWith(seek.session())) {
            return;
        }
        lastNumber = lead.numbering().next();
        Packet offer = new Packet.Offer(lead.self(), seek.session(), lastNumber);
        if (seek.fromNewProcess()) {
            metNewProcess = true;
            environment.send(seek.worker(), offer);
        } else {
            sender.answer(offer);
        }
    }

    /** Takes a worker's frame, and tells whether it held anything new. */
    boolean receive(Packet.Reports reports, Sender sender) {
        SessionFrame<Report> frame = reports.frame();
        if (!frame.messages().isEmpty() && frame.messages().getFirst() instanceof Report.Hello hello) {
            open(frame.session(), hello, sender);
        }
        WorkerSession session = byNumber.get(frame.session());
        if (session == null) {
            sender.answer(new Packet.Referral(lead.self()));
            return false;
        }
        long nowMillis = environment.nowMillis();
        patience.heardAfter(session.silenceMillis(nowMillis) - pace().slackMillis(), nowMillis);
        session.reachBy(sender);

        List<Report> news = session.receive(frame, nowMillis);
        scheduler.hear(session.peer().name(), reports.vitals(), news);
        return !news.isEmpty();
    }

    /** Returns the name of the worker that has sent a frame, unless its session has ended. */
    Optional<String> nodeOf(Packet.Reports reports) {
        return Optional.ofNullable(byNumber.get(reports.frame().session()))
                .map(session -> session.peer().name());
    }

    /** Notes why a worker is about to be lost. */
    void receive(Packet.Farewell farewell) {
        WorkerSession session = byNumber.get(farewell.session());
        if (session != null && scheduler.hear(session.peer().name(), farewell)) {
            LOG.info("Node {} {}", session.peer().name(), farewell.failed() ? "has broken down" : "is being stopped");
        }
    }

    int count() {
        return byNumber.size();
    }

    /** Tells whether some worker has no directory from an earlier leader to go by. */
    boolean metNewProcess() {
        return metNewProcess;
    }

    /** Tells every worker, and each that joins later, unless they know. */
    void publish(List<Peer> catalog, List<Peer> store, List<Peer> spared) {
        if (!published.equals(List.of(catalog, store, spared))) {
            published = List.of(catalog, store, spared);
            LeaderOrder.Directory latest = LeaderOrder.Directory.of(catalog, store, spared);
            directory = Optional.of(latest);
            byNumber.values().forEach(session -> send(session, latest));
        }
    }

    /** Sends the new orders. */
    void flush() {
        withNews.stream()
                .filter(session -> byNumber.containsKey(session.number()))
                .forEach(session -> session.flush(pace(), environment.nowMillis()));
        withNews.clear();
    }

    /** Gives up the workers that are silent or have hung up, and sends the others their heartbeats and what they have not acknowledged. */
    void tick() {
        long nowMillis = environment.nowMillis();
        long gapMillis = nowMillis - lookedMillis;
        lookedMillis = nowMillis;
        if (gapMillis > STALL_MILLIS) {
            byNumber.values().forEach(session -> session.excuse(gapMillis, nowMillis));
        }
        byNumber.values().stream()
                .filter(WorkerSession::broken)
                .toList()
                .forEach(session -> close(session, "its link broke"));
        Heartbeats pace = pace();
        List<WorkerSession> quiet = silentFor(pace.quietMillis());
        int nodes = byNumber.size();
        for (WorkerSession session : quiet) {
            long silenceMillis = session.silenceMillis(nowMillis);
            if (silenceMillis
                    >= patience.millis(session.standsStill(environment), quiet.size(), nodes) + pace.slackMillis()) {
                close(session, "silent for " + silenceMillis + " ms");
            }
        }
        byNumber.values().forEach(session -> session.flush(pace, nowMillis));
    }

    private void send(WorkerSession session, LeaderOrder order) {
        session.send(order);
        withNews.add(session);
    }

    private Heartbeats pace() {
        return Heartbeats.of(byNumber.size());
    }

    /** Returns the node that is in session under this one's name but at another address. */
    private Optional<Peer> namesake(Peer worker) {
        return Optional.ofNullable(latestByNode.get(worker.name()))
                .map(byNumber::get)
                .map(WorkerSession::peer)
                .filter(holder -> !holder.host().equals(worker.host()) || holder.port() != worker.port());
    }

    private List<WorkerSession> silentFor(long millis) {
        long nowMillis = environment.nowMillis();
        return byNumber.values().stream()
                .filter(session -> session.silenceMillis(nowMillis) >= millis)
                .toList();
    }

    private void open(long number, Report.Hello hello, Sender sender) {
        String node = hello.peer().name();
        long latest = latestByNode.getOrDefault(node, lead.numbering().first());
        if (number <= latest || number > lastNumber || namesake(hello.peer()).isPresent()) {
            return;
        }
        Optional.ofNullable(byNumber.get(latest)).ifPresent(session -> close(session, "it has started anew"));
        WorkerSession session = new WorkerSession(hello.peer(), number, sender, environment);
        lost.joined(hello.peer());
        retention.hear(hello.peer(), hello.retentionMillis());
        latestByNode.put(node, number);
        byNumber.put(number, session);
        directory.ifPresent(known -> send(session, known));
        scheduler.join(hello, order -> send(session, order), session::heldCargoBytes);
        LOG.info("Node {} joined (threads: {}, memory: {} MiB)", node, hello.threads(), hello.memoryBytes() >> 20);
    }

    private void close(WorkerSession session, String cause) {
        if (scheduler.isDrained(session.peer().name())) {
            LOG.info("Node {} was drained, and has left", session.peer().name());
            lost.forget(session.peer());
        } else if (scheduler.isStopping(session.peer().name())) {
            LOG.info("Node {} was stopped, and has left", session.peer().name());
            lost.add(session.peer(), true);
        } else {
            LOG.warn("Node {} is lost: {}", session.peer().name(), cause);
            lead.meters().counter("reachline.nodes.lost").increment();
            lost.add(session.peer(), false);
        }
        byNumber.remove(session.number());
        scheduler.leave(session.peer().name());
    }
}
