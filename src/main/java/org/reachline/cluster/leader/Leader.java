package org.reachline.cluster.leader;

import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import org.reachline.catalog.Catalog;
import org.reachline.catalog.leftover.Leftover;
import org.reachline.cluster.jobs.CheckpointLedger;
import org.reachline.cluster.jobs.LeadNumbering;
import org.reachline.cluster.jobs.Ledgers;
import org.reachline.cluster.jobs.NodeLedger;
import org.reachline.cluster.jobs.RetentionLedger;
import org.reachline.cluster.protocol.ClusterEnvironment;
import org.reachline.cluster.protocol.Packet;
import org.reachline.cluster.protocol.Sender;
import org.reachline.cluster.schedule.Lead;
import org.reachline.cluster.schedule.Scheduler;
import org.reachline.platform.transport.Peer;

/**
 * One term of leadership. It runs on its environment's thread, is deterministic, and is dropped when the term ends.
 *
 * <p>Call {@link #flush} after each batch of events, and {@link #tick} about ten times a second.
 */
public final class Leader {

    private static final long HOUSEKEEPING_MILLIS = 500;

    private static final Duration FOR_EVER = Duration.ofMillis(Long.MAX_VALUE);

    private final Lead lead;
    private final Catalog.Lead catalog;
    private final RetentionLedger retention;
    private final Scheduler scheduler;
    private final LostNodes lost;
    private final WorkerSessions sessions;
    private final ClientRequestHandler desk;
    private final MemberClocks clocks;
    private final TokenRequestHandler tokens;
    private final Metrics metrics;
    private long housekeepingAtMillis;
    private boolean changed;

    public Leader(
            Peer self,
            String release,
            Catalog.Lead catalog,
            Supplier<List<Peer>> catalogMembers,
            ClusterEnvironment environment,
            Ledgers ledgers,
            Supplier<List<Leftover>> leftovers,
            MeterRegistry meters) {
        this.catalog = catalog;
        CheckpointLedger checkpoints = new CheckpointLedger(catalog);
        this.lead = new Lead(
                self,
                new LeadNumbering(catalog, environment, checkpoints),
                catalogMembers,
                environment,
                ledgers.jobs(),
                checkpoints,
                meters);

        NodeLedger nodes = new NodeLedger(catalog);
        this.scheduler = new Scheduler(lead, nodes.read());
        this.lost = new LostNodes(environment, nodes);
        this.retention = ledgers.retention();
        this.sessions = new WorkerSessions(lead, release, scheduler, lost, retention);
        this.desk = new ClientRequestHandler(lead, catalog, scheduler, lost, leftovers, () -> changed = true);
        this.clocks = new MemberClocks(self, catalogMembers, environment);
        this.tokens = new TokenRequestHandler(ledgers.tokens(), catalog, clocks, environment);
        this.housekeepingAtMillis = environment.nowMillis();
        this.metrics = Metrics.register(scheduler, meters);
    }

    public ClientRequestHandler desk() {
        return desk;
    }

    public int nodes() {
        return sessions.count();
    }

    public boolean hasNodesBack() {
        return scheduler.hasNodesBack();
    }

    public TokenRequestHandler tokens() {
        return tokens;
    }

    public void receive(Packet.Seek seek, Sender sender) {
        sessions.offer(seek, sender);
    }

    public void receive(Packet.Reports reports, Sender sender) {
        changed |= sessions.receive(reports, sender);
        sessions.nodeOf(reports).ifPresent(node -> clocks.hear(node, reports.wallMillis()));
    }

    public void receive(Packet.LeaderBrokeDown lastWords) {
        scheduler.hear(lastWords);
    }

    public void receive(Packet.Farewell farewell) {
        sessions.receive(farewell);
    }

    /** Starts what the latest events allow, and sends the orders. */
    public void flush() {
        changed = changed && !scheduler.dispatch();
        sessions.flush();
    }

    public void tick() {
        sessions.tick();
        scheduler.review();
        changed = true;
        long nowMillis = lead.environment().nowMillis();
        if (nowMillis >= housekeepingAtMillis) {
            housekeepingAtMillis = nowMillis + HOUSEKEEPING_MILLIS;
            metrics.review();
            catalog.noteWorkers(scheduler.workers());
            // A stand-in has no say, and the member that it stands for keeps its own.
            List<Peer> named = catalog.named(lead.catalogMembers().get());
            lead.jobs().forgetOldJobs(retention.review(named).orElse(FOR_EVER));
            if (scheduler.settled()) {
                lost.review();
            }
            // Store nodes that were chosen from the first workers to return would hold little of the store.
            if (scheduler.settled() || sessions.metNewProcess()) {
                sessions.publish(
                        lead.catalogMembers().get(),
                        scheduler.backgroundNodes().stream()
                                .sorted(Comparator.comparing(Peer::name))
                                .toList(),
                        scheduler.sparedNodes());
            }
        }
    }
}
