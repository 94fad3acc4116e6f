package org.reachline.cluster.jobs;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import org.reachline.catalog.Catalog;
import org.reachline.catalog.CatalogMember;
import org.reachline.catalog.disk.Changes;
import org.reachline.catalog.disk.Copy;
import org.reachline.catalog.disk.Snapshots;
import org.reachline.catalog.disk.Table;
import org.reachline.catalog.leftover.LeftoverMerger;
import org.reachline.catalog.leftover.LocalPagedTable;
import org.reachline.catalog.leftover.PagedTable;
import org.reachline.catalog.protocol.GroupId;
import org.reachline.catalog.protocol.Listing;
import org.reachline.catalog.protocol.Position;
import org.reachline.catalog.raft.MemberTuning;
import org.reachline.catalog.raft.StoredCopy;
import org.reachline.check.Status;
import org.reachline.cluster.Submission;
import org.reachline.cluster.Token;
import org.reachline.cluster.protocol.ClusterEnvironment;
import org.reachline.cluster.protocol.JobSpec;
import org.reachline.cluster.protocol.Packet;
import org.reachline.platform.transport.Peer;
import org.reachline.testing.MemoryNetwork;

/** A ledger on a real catalog of one member, with clocks that the test moves. For one thread. */
final class TestLedger implements ClusterEnvironment, AutoCloseable {
    private static final Duration STEP = Duration.ofSeconds(5);

    final Catalog.Lead lead;
    JobLedger jobs;
    RetentionLedger retention;
    TokenLedger tokens;
    long monotonicMillis;
    long wallMillis = 1_800_000_000_000L;

    private final MemoryNetwork network = new MemoryNetwork();
    private final BlockingQueue<Runnable> events = new LinkedBlockingQueue<>();
    private final CatalogMember member;
    private final LedgerLimits limits;
    private final Path folder;
    final Peer self;

    /** Opens a member's copy. */
    TestLedger(Path folder, Peer self, LedgerLimits limits) throws IOException {
        this.limits = limits;
        this.folder = folder;
        this.self = self;
        member = CatalogMember.start(
                network.join(self),
                folder,
                new Listing("certificate", List.of(self)),
                MemberTuning.DEFAULT,
                Optional.empty());
        while (member.lead().isEmpty()) {
            LockSupport.parkNanos(10_000_000);
        }
        lead = member.lead().orElseThrow();
        takeOver();
    }

    static TestLedger form(Path folder, LedgerLimits limits) throws IOException {
        Peer self = MemoryNetwork.peer(folder.getFileName().toString());
        CatalogMember.form(folder, new Listing("certificate", List.of(self)));
        return new TestLedger(folder, self, limits);
    }

    /** Starts from the catalog alone, as a new leader does. */
    void takeOver() {
        lead.confirm().join();
        Ledgers ledgers = Ledgers.open(lead, self, this, limits);
        jobs = ledgers.jobs();
        retention = ledgers.retention();
        tokens = ledgers.tokens();
    }

    /** Returns this catalog as it stands, for another to merge. */
    PagedTable asLeftover() throws IOException {
        lead.confirm().join();
        Table table = new Snapshots(folder).newTable(Position.NONE, 0);
        table.apply(Changes.encode(lead.scan(""), Set.of()), 0);
        return new LocalPagedTable(table);
    }

    PagedTable contentsOf(Copy copy) throws IOException {
        return new LocalPagedTable(StoredCopy.read(copy, GroupId.NONE).table());
    }

    /** Returns why the leftover must be kept, if it must. */
    Optional<String> merge(PagedTable leftover) {
        LeftoverMerger importer = new LeftoverImporter(lead, new Ledgers(jobs, retention, tokens), this);
        CompletableFuture<Optional<String>> merged = CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return importer.merge(leftover);
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                },
                Thread::startVirtualThread);
        CompletableFuture<Void> seen = merged.handleAsync((_, _) -> null, this);
        await(seen);
        return merged.join();
    }

    /** Submits a job, and leaves it open. */
    LedgerEntry open(Submission submission) {
        LedgerEntry entry = jobs.submit(JobSpec.of(submission));
        await(entry.accepted());
        return entry;
    }

    void end(LedgerEntry entry, Status status, String error) {
        jobs.abandon(entry, status, error, null);
        await(entry.ended());
    }

    /** Submits a job and ends it, and returns its id. */
    String finish(Submission submission) {
        LedgerEntry entry = open(submission);
        end(entry, Status.FAILED, "the result of " + submission.model());
        return entry.job().id();
    }

    /** Makes a token with the default lifetime. */
    void grant(String owner, String digest) {
        tokens.add(owner, digest, Instant.ofEpochMilli(wallMillis).plus(Token.DEFAULT_LIFETIME))
                .join();
    }

    boolean admits(String digest) {
        return tokens.expiryOf(digest)
                .filter(Instant.ofEpochMilli(wallMillis)::isBefore)
                .isPresent();
    }

    boolean holds(String id) {
        return jobs.find(id).isPresent();
    }

    /** Lets time pass on both clocks. */
    void pass(Duration time) {
        for (long step = 0; step < time.dividedBy(STEP); step++) {
            monotonicMillis += STEP.toMillis();
            wallMillis += STEP.toMillis();
            jobs.forgetOldJobs(limits.retention());
        }
        lead.confirm().join();
    }

    @Override
    public long nowMillis() {
        return monotonicMillis;
    }

    @Override
    public long wallMillis() {
        return wallMillis;
    }

    @Override
    public CompletableFuture<Boolean> isListening(Peer node) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void send(Peer to, Packet packet) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void execute(Runnable action) {
        events.add(action);
    }

    @Override
    public void close() {
        member.close();
        network.close();
    }

    void await(CompletableFuture<?> future) {
        while (!future.isDone()) {
            Uninterruptibles.takeUninterruptibly(events).run();
        }
    }
}
