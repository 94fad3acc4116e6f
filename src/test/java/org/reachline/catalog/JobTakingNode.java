package org.reachline.catalog;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.reachline.catalog.disk.MemoryFolder;
import org.reachline.catalog.leftover.LeftoverExchange;
import org.reachline.catalog.protocol.Listing;
import org.reachline.check.Status;
import org.reachline.cluster.RefusedException;
import org.reachline.cluster.Submission;
import org.reachline.cluster.jobs.JobLedger;
import org.reachline.cluster.jobs.LedgerEntry;
import org.reachline.cluster.jobs.LedgerLimits;
import org.reachline.cluster.jobs.Ledgers;
import org.reachline.cluster.jobs.LeftoverImporter;
import org.reachline.cluster.protocol.ClusterEnvironment;
import org.reachline.cluster.protocol.JobSpec;
import org.reachline.cluster.protocol.Packet;
import org.reachline.model.language.Sources;
import org.reachline.model.task.CheckOptions;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Transport;

/**
 * A node with the real catalog, ledger and merging, but no scheduler. While it leads, it takes jobs and ends older ones
 * as a client would have it do, and notes all that it acknowledges.
 */
final class JobTakingNode implements ClusterEnvironment, AutoCloseable {
    private static final long TICK_MILLIS = 50;

    /** What the clients of all nodes have been told. Thread-safe. */
    static final class Clients {
        final Set<String> acknowledged = ConcurrentHashMap.newKeySet();

        /** What a confirmed leader did not show, though it was acknowledged before that one began to serve. */
        final Set<String> denied = ConcurrentHashMap.newKeySet();

        final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
        final AtomicInteger serial = new AtomicInteger();
        volatile boolean active = true;
    }

    private record Serving(Catalog.Lead lead, JobLedger jobs, CompletableFuture<Void> merged) {}

    final Transport transport;

    private final CatalogMember member;
    private final Peer self;
    private final Clients clients;
    private final LeftoverExchange leftovers;
    private final ScheduledThreadPoolExecutor thread =
            new ScheduledThreadPoolExecutor(1, new ThreadPoolExecutor.DiscardPolicy());
    private volatile Serving serving;
    private CompletableFuture<?> lastJob = CompletableFuture.completedFuture(null);

    JobTakingNode(Transport transport, Path folder, Listing listing, Optional<MemoryFolder> memory, Clients clients)
            throws IOException {
        this.clients = clients;
        this.transport = transport;
        self = transport.self();
        member = CatalogMember.start(transport, folder, listing, TestGroup.QUICK, memory);
        leftovers = LeftoverExchange.start(
                transport,
                member.leftovers(),
                () -> member.leader()
                        .filter(leader -> !leader.name().equals(self.name()))
                        .isPresent());
        var _ = thread.scheduleWithFixedDelay(() -> execute(this::tick), 0, TICK_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Returns its lead, if it serves and a majority confirms that. */
    Optional<Catalog.Lead> confirmedLead() {
        return Optional.ofNullable(serving)
                .filter(term -> term.merged().isDone())
                .map(Serving::lead)
                .filter(lead -> TestGroup.succeeds(lead.confirm().orTimeout(2, TimeUnit.SECONDS)));
    }

    @Override
    public void execute(Runnable action) {
        thread.execute(() -> {
            try {
                action.run();
            } catch (UnreadableException _) {
                // The lead has ended.
            } catch (RuntimeException e) {
                clients.failures.add(e);
            }
        });
    }

    @Override
    public long nowMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }

    @Override
    public long wallMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public void send(Peer to, Packet packet) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Boolean> isListening(Peer node) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void close() {
        thread.shutdown();
        leftovers.close();
        member.close();
    }

    private void tick() {
        if (serving == null || serving.lead().ended().isDone()) {
            serving = null;
            member.lead().ifPresent(this::begin);
        } else if (serving.merged().isDone() && lastJob.isDone() && clients.active) {
            work(serving);
        }
    }

    private void begin(Catalog.Lead lead) {
        Set<String> before = Set.copyOf(clients.acknowledged);
        Ledgers ledgers = Ledgers.open(lead, self, this, LedgerLimits.DEFAULT);
        CompletableFuture<Void> merged =
                leftovers.collect(new LeftoverImporter(lead, ledgers, this), member.members(), lead.ended());
        serving = new Serving(lead, ledgers.jobs(), merged);
        lastJob = merged.thenCompose(_ -> lead.confirm())
                .thenRun(() -> clients.denied.addAll(Sets.difference(before, JobFacts.shownBy(lead))));
    }

    /** Leaves a few jobs open, so that two catalogs come to end the same one. */
    private void work(Serving term) {
        int serial = clients.serial.incrementAndGet();
        term.jobs()
                .newest()
                .filter(entry -> !entry.ended().isDone())
                .skip(3)
                .findFirst()
                .ifPresent(entry -> {
                    String job = entry.job().id();
                    term.jobs()
                            .abandon(
                                    entry,
                                    serial % 2 == 0 ? Status.FAILED : Status.CANCELLED,
                                    "ending " + serial,
                                    null);
                    var _ = entry.ended()
                            .thenRun(() -> clients.acknowledged.add(JobFacts.ofEnding(
                                    job, term.lead().get("end/" + job).orElseThrow())));
                });
        byte[] model = new byte[2_000];
        new Random(serial).nextBytes(model);
        Sources sources = new Sources("main", Map.of("main", model));
        try {
            LedgerEntry entry = term.jobs()
                    .submit(JobSpec.of(new Submission("key-" + serial, "ada", "main", sources, CheckOptions.DEFAULT)));
            lastJob = entry.accepted()
                    .thenRun(() -> clients.acknowledged.add(entry.job().id()));
        } catch (RefusedException _) {
            // The leader has not heard yet how much room the members have.
        }
    }
}
