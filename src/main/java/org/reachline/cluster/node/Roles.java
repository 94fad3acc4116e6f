package org.reachline.cluster.node;

import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.reachline.catalog.Catalog;
import org.reachline.catalog.UnreadableException;
import org.reachline.catalog.leftover.Leftovers;
import org.reachline.cluster.jobs.LedgerLimits;
import org.reachline.cluster.jobs.Ledgers;
import org.reachline.cluster.jobs.LeftoverImporter;
import org.reachline.cluster.leader.Leader;
import org.reachline.cluster.protocol.ClusterEnvironment;
import org.reachline.cluster.protocol.Packet;
import org.reachline.cluster.protocol.Sender;
import org.reachline.platform.transport.Peer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's two roles: always a worker, and the leader for as long as it leads the catalog. It runs on its environment's
 * thread and is deterministic.
 */
final class Roles implements EventLoop.Handler {
    private static final Logger LOG = LoggerFactory.getLogger(Roles.class);
    private static final int NODES_PER_MILLI_OF_REST = 128;

    /** A lead that begins this soon after a leader broke down follows that one's. */
    private static final long SUCCESSION_MILLIS = 60_000;

    /** The present term of leadership. */
    record Term(Catalog.Lead lead, Leader leader, PrometheusMeterRegistry meters) {}

    /**
     * A lead that serves nobody yet. Leftover copies may hold jobs that it would deny or run again, and the last writes that it inherits are
     * durable only once it has been confirmed.
     */
    private record Opening(Catalog.Lead lead, Ledgers ledgers, CompletableFuture<Void> ready) {}

    private final Peer self;
    private final Catalog catalog;
    private final Leftovers leftovers;
    private final Worker worker;
    private final ClusterEnvironment environment;
    private final LedgerLimits limits;
    private final Standbys standbys = new Standbys();
    private final ElectionPause pause;
    private Optional<Opening> opening = Optional.empty();
    private Optional<Term> term = Optional.empty();
    private Optional<Packet.LeaderBrokeDown> lastWords = Optional.empty();
    private long lastWordsUntilMillis;

    Roles(
            Peer self,
            Catalog catalog,
            Leftovers leftovers,
            Worker worker,
            ClusterEnvironment environment,
            LedgerLimits limits) {
        this.self = self;
        this.catalog = catalog;
        this.leftovers = leftovers;
        this.worker = worker;
        this.environment = environment;
        this.limits = limits;
        pause = new ElectionPause(worker::pauseChecks);
        worker.seekIn(catalog.id(), List.of());
    }

    Optional<Term> term() {
        return term;
    }

    /** Returns the leader that this node's worker is in session with. */
    Optional<Peer> leader() {
        return worker.leader();
    }

    /** Returns why the leader will never take this node's worker, if it has said so. */
    Optional<String> misfit() {
        return worker.misfit();
    }

    /** See {@link Worker#drain}. */
    boolean drain() {
        return worker.drain();
    }

    @Override
    public void receive(Packet packet, Sender sender) {
        switch (packet) {
            case Packet.Standby(String name) -> standbys.note(name, sender);
            case Packet.Seek seek ->
                term.ifPresentOrElse(held -> admit(seek, sender, held.leader()), () -> refer(seek, sender));
            case Packet.Reports reports ->
                asLeader(() -> term.ifPresent(held -> held.leader().receive(reports, sender)));
            case Packet.Farewell farewell ->
                term.ifPresent(held -> held.leader().receive(farewell));
            case Packet.LeaderBrokeDown words -> {
                lastWords = Optional.of(words);
                lastWordsUntilMillis = environment.nowMillis() + SUCCESSION_MILLIS;
            }
            case Packet.Referral _,
                    Packet.NameTaken _,
                    Packet.OtherRelease _,
                    Packet.OtherCatalog _,
                    Packet.Offer _,
                    Packet.Orders _ -> worker.receive(packet);
        }
    }

    @Override
    public void tick() {
        pause.review(
                catalog.leader(),
                worker.leader(),
                term.stream().allMatch(held -> held.leader().hasNodesBack()));
        if (term.filter(held -> held.lead().ended().isDone()).isPresent()) {
            LOG.warn("No longer leading");
            term = Optional.empty();
        }
        asLeader(() -> {
            opening = opening.filter(begun -> !begun.lead().ended().isDone());
            if (term.isEmpty() && opening.isEmpty()) {
                opening = catalog.lead().filter(lead -> !lead.ended().isDone()).map(this::open);
            }
            serveIfReady();
            term.ifPresent(held -> held.leader().tick());
        });
        if (worker.leader().isEmpty()) {
            // After a recovery or a replacement, the worker may know none of the members.
            worker.seekIn(catalog.id(), catalog.listedMembers());
            catalog.leader().ifPresent(leader -> worker.receive(new Packet.Referral(leader)));
        }
    }

    @Override
    public void flush() {
        asLeader(() -> term.ifPresent(held -> held.leader().flush()));
        worker.flush();
    }

    @Override
    public long restMillis() {
        return term.map(held -> held.leader().nodes()).orElse(0) / NODES_PER_MILLI_OF_REST;
    }

    /** A disk that fails the leader ends its term, and not the node, which gets a new copy from the other members. */
    private void asLeader(Runnable work) {
        try {
            work.run();
        } catch (UnreadableException e) {
            LOG.warn("No longer leading: {}", String.valueOf(e.getCause()));
            term = Optional.empty();
        }
    }

    private Opening open(Catalog.Lead lead) {
        Ledgers ledgers = Ledgers.open(lead, self, environment, limits);
        CompletableFuture<Void> merged =
                leftovers.collect(new LeftoverImporter(lead, ledgers, environment), catalog.members(), lead.ended());
        CompletableFuture<Void> ready = CompletableFuture.allOf(merged, lead.confirm());
        if (!ready.isDone()) {
            var _ = ready.thenRun(() -> environment.execute(() -> asLeader(this::serveIfReady)));
        }
        return new Opening(lead, ledgers, ready);
    }

    private void serveIfReady() {
        opening.filter(begun -> begun.ready().state() == Future.State.SUCCESS).ifPresent(begun -> {
            opening = Optional.empty();
            term = Optional.of(begin(begun.lead(), begun.ledgers()));
        });
    }

    private Term begin(Catalog.Lead lead, Ledgers ledgers) {
        LOG.info("Leading in term {}", lead.term());
        standbys.tellAll(new Packet.Referral(self));
        PrometheusMeterRegistry meters = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        Leader leader = new Leader(
                self, worker.release(), lead, catalog::members, environment, ledgers, leftovers::known, meters);
        lastWords.filter(_ -> environment.nowMillis() < lastWordsUntilMillis).ifPresent(leader::receive);
        return new Term(lead, leader, meters);
    }

    private void admit(Packet.Seek seek, Sender sender, Leader leader) {
        if (catalog.isInCatalog(seek.catalogId())) {
            leader.receive(seek, sender);
        } else {
            sender.answer(new Packet.OtherCatalog(self));
        }
    }

    private void refer(Packet.Seek seek, Sender sender) {
        standbys.note(seek.worker().name(), sender);
        catalog.leader()
                .or(worker::leader)
                .filter(leader -> !leader.name().equals(self.name()))
                .ifPresent(leader -> sender.answer(new Packet.Referral(leader)));
    }
}
