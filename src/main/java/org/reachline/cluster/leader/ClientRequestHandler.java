package org.reachline.cluster.leader;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.reachline.catalog.Catalog;
import org.reachline.catalog.HistoryGaps;
import org.reachline.catalog.leftover.Leftover;
import org.reachline.catalog.protocol.Group;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.cluster.ClusterStatus;
import org.reachline.cluster.ConflictException;
import org.reachline.cluster.ForbiddenException;
import org.reachline.cluster.JobQuery;
import org.reachline.cluster.JobSummary;
import org.reachline.cluster.OwnerNames;
import org.reachline.cluster.RefusedException;
import org.reachline.cluster.UnavailableException;
import org.reachline.cluster.UnknownJobException;
import org.reachline.cluster.jobs.EndRecord;
import org.reachline.cluster.jobs.JobLedger;
import org.reachline.cluster.jobs.JobRecord;
import org.reachline.cluster.jobs.LedgerEntry;
import org.reachline.cluster.jobs.RetentionLedger;
import org.reachline.cluster.protocol.JobSpec;
import org.reachline.cluster.protocol.JobUpdates;
import org.reachline.cluster.protocol.Packed;
import org.reachline.cluster.schedule.Lead;
import org.reachline.cluster.schedule.Scheduler;
import org.reachline.model.task.Progress;
import org.reachline.platform.transport.Peer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers clients for the leader, on its thread. An answer that can go out of date is given only after a majority has
 * confirmed the lead. A future may never complete if the lead ends.
 */
public final class ClientRequestHandler {
    private static final Logger LOG = LoggerFactory.getLogger(ClientRequestHandler.class);

    private static final Duration REBOOT = Duration.ofMinutes(5);

    /** A member whose worker has joined is not called down sooner. */
    private static final Duration OPENING_A_COPY = Duration.ofSeconds(10);

    /** One reply takes no further result once it holds this much. */
    private static final int RESULT_BYTES_AT_ONCE = 2 << 20;

    private final Lead lead;
    private final JobLedger ledger;
    private final Catalog.Lead catalog;

    private final Scheduler scheduler;
    private final LostNodes lost;
    private final Supplier<List<Leftover>> leftovers;

    /** A leader that takes over does not know which nodes were lost before, and may be about to return. */
    private final long knowsAllNodesAtMillis;

    private final Runnable onAdmission;

    /** The clients that wait for any of some jobs to end. */
    private final Map<CompletableFuture<Void>, Set<String>> waiting = new LinkedHashMap<>();

    ClientRequestHandler(
            Lead lead,
            Catalog.Lead catalog,
            Scheduler scheduler,
            LostNodes lost,
            Supplier<List<Leftover>> leftovers,
            Runnable onAdmission) {
        this.lead = lead;
        this.ledger = lead.jobs();
        this.catalog = catalog;

        this.scheduler = scheduler;
        this.lost = lost;
        this.leftovers = leftovers;
        knowsAllNodesAtMillis =
                lead.environment().nowMillis() + (ledger.newest().findAny().isPresent() ? REBOOT.toMillis() : 0);
        this.onAdmission = onAdmission;
        ledger.whenAnyEnds(this::wake);
        ledger.whenAnyIsAdopted(this::admit);
        ledger.newest().filter(entry -> !entry.ended().isDone()).forEach(this::recordWhenEnded);
    }

    /** Completes with the job's id once it is durable. */
    public CompletableFuture<String> submit(JobSpec spec) {
        if (!ledger.knowsKey(spec)) {
            requireNodes(spec.options().spread());
        }
        LedgerEntry entry = ledger.submit(spec);
        return entry.accepted().thenApply(_ -> {
            admit(entry);
            return entry.job().id();
        });
    }

    public boolean hasEnded(String job) {
        return ledger.find(job).filter(entry -> entry.ended().isDone()).isPresent();
    }

    /** Completes when one of these jobs has ended or is not known. The caller completes it when it stops waiting. */
    public CompletableFuture<Void> anyEnded(List<String> jobs) {
        waiting.keySet().removeIf(CompletableFuture::isDone);
        if (!jobs.stream()
                .allMatch(job -> ledger.find(job)
                        .filter(entry -> !entry.ended().isDone())
                        .isPresent())) {
            return CompletableFuture.completedFuture(null);
        }
        CompletableFuture<Void> end = new CompletableFuture<>();
        waiting.put(end, Set.copyOf(jobs));
        return end;
    }

    /** Results need no confirmation, since they never change. */
    public CompletableFuture<JobUpdates> updates(List<String> jobs, boolean withProgress) {
        JobUpdates updates = collectUpdates(jobs, withProgress);
        return updates.ended().isEmpty()
                ? confirmed(() -> collectUpdates(jobs, withProgress))
                : CompletableFuture.completedFuture(new JobUpdates(updates.ended(), List.of(), updates.progress()));
    }

    /** Completes with a packed {@link Result}. */
    public CompletableFuture<Packed> result(String job) {
        Optional<LedgerEntry> ended =
                ledger.find(job).filter(entry -> entry.ended().isDone());
        return ended.isPresent()
                ? CompletableFuture.completedFuture(result(ended.get()))
                : confirmed(() -> result(entry(job)));
    }

    /** Completes with the packed {@link Result} of one of a job's other endings, which count from 1. */
    public CompletableFuture<Packed> otherResult(String job, int number) {
        return confirmed(() -> ledger.endings()
                .otherResult(entry(job).job(), number - 1)
                .orElseThrow(() -> new ConflictException("job " + job + " has no other ending " + number)));
    }

    /** Completes with the packed {@link Result} that the job ended with. The holder of a token is null for the operator. */
    public CompletableFuture<Packed> cancel(String job, @Nullable String holder) {
        return confirmed(() -> entry(job)).thenCompose(entry -> {
            String owner = entry.job().owner();
            if (holder != null && !OwnerNames.areSame(holder, owner)) {
                throw new ForbiddenException(
                        "job %s belongs to %s, and a token of %s cannot cancel it".formatted(job, owner, holder));
            }
            ledger.abandon(
                    entry,
                    Status.CANCELLED,
                    "cancelled by " + Objects.requireNonNullElse(holder, "the operator"),
                    scheduler.cost(job).orElse(null));
            return entry.ended().thenApply(_ -> result(entry));
        });
    }

    public CompletableFuture<JobListing> jobs(JobQuery query) {
        return confirmed(() -> JobListing.of(
                ledger.newest(), query, this::view, ledger.endings().readingAllowance()));
    }

    public CompletableFuture<JobSpec> spec(String job) {
        return confirmed(() -> ledger.spec(entry(job).job()));
    }

    public CompletableFuture<ClusterStatus> status() {
        return confirmed(() -> new ClusterStatus(
                lead.self().name(),
                members(_ -> true),
                members(this::isDown),
                members(member -> isDown(member) && hasSession(member)),
                scheduler.nodes(),
                lost.list(),
                scheduler.backlog(),
                scheduler.progress(),
                leftovers.get()));
    }

    /** A node is released once the leader has no work on it, and the catalog can do without it. */
    public record NodeToDrain(Peer peer, boolean isReleased) {}

    /** Fails unless the node is up, and another would be left to take work. It counts as drained at once, since the next request may come before its own word. */
    public CompletableFuture<NodeToDrain> nodeToDrain(String name) {
        return confirmed(() -> {
            List<ClusterStatus.NodeStatus> nodes = scheduler.nodes();
            ClusterStatus.NodeStatus node = nodes.stream()
                    .filter(one -> one.peer().name().equals(name))
                    .findFirst()
                    .orElse(null);
            if (node != null && !ClusterStatus.worksOnlyOn(List.of(name), nodes)) {
                scheduler.drain(name);
                return new NodeToDrain(node.peer(), node.draining() && node.busyThreads() == 0 && !catalog.needs(name));
            }
            requireSettled();
            throw new ConflictException(
                    node == null
                            ? "no node of that name is up; 'status' lists the nodes"
                            : name + " is the last node that takes work, so it is not drained");
        });
    }

    private void requireSettled() {
        if (!scheduler.settled()) {
            throw new UnavailableException("the nodes are still joining a new leader");
        }
    }

    private void admit(LedgerEntry entry) {
        if (scheduler.admit(entry)) {
            onAdmission.run();
            lead.meters().counter("reachline.jobs.submitted").increment();
            recordWhenEnded(entry);
        }
    }

    private List<String> members(Predicate<Peer> wanted) {
        return lead.catalogMembers().get().stream()
                .filter(wanted)
                .map(Peer::name)
                .toList();
    }

    private boolean isDown(Peer member) {
        return !catalog.hears(member.name())
                && (!hasSession(member) || catalog.outage(member.name()).compareTo(OPENING_A_COPY) > 0);
    }

    private boolean hasSession(Peer member) {
        return scheduler.nodes().stream()
                .anyMatch(node -> Group.addressOf(node.peer()).equals(Group.addressOf(member)));
    }

    private void wake(String job) {
        waiting.forEach((end, jobs) -> {
            if (jobs.contains(job)) {
                end.complete(null);
            }
        });
    }

    private JobUpdates collectUpdates(List<String> jobs, boolean withProgress) {
        Map<String, Packed> ended = new LinkedHashMap<>();
        List<String> unknown = new ArrayList<>();
        Map<String, Progress> progress = new LinkedHashMap<>();
        long bytes = 0;
        BooleanSupplier readEnough = ledger.endings().readingAllowance();
        for (String job : jobs) {
            LedgerEntry entry = ledger.find(job).orElse(null);
            if (entry == null) {
                unknown.add(job);
            } else if (entry.ended().isDone() && bytes < RESULT_BYTES_AT_ONCE && !readEnough.getAsBoolean()) {
                Packed result = ledger.endings().result(entry.job());
                ended.put(job, result);
                bytes += result.size();
            } else if (withProgress) {
                scheduler.progress(job).ifPresent(running -> progress.put(job, running));
            }
        }
        return new JobUpdates(ended, unknown, progress);
    }

    private void requireNodes(int spread) {
        long nodes = spread == 0
                ? 0
                : scheduler.nodes().stream().filter(node -> !node.draining()).count();
        if (spread > nodes) {
            requireSettled();
            String cause = "--spread " + spread + " needs that many nodes, and " + nodes + " are up";
            boolean mayComeBack =
                    spread <= scheduler.nodes().size() + lost.list().size()
                            || lead.environment().nowMillis() < knowsAllNodesAtMillis;
            throw mayComeBack ? new RefusedException(cause) : new ConflictException(cause);
        }
    }

    private void recordWhenEnded(LedgerEntry entry) {
        var _ = entry.ended().thenAccept(end -> recordEnd(entry.job(), end));
    }

    private void recordEnd(JobRecord job, EndRecord.Brief end) {
        Duration took = Duration.ofMillis(end.endedUptimeMillis() - job.submittedUptimeMillis());
        lead.meters()
                .timer("reachline.jobs.ended", "status", end.status().word())
                .record(took);
        LOG.info("Job {} is {} after {} ms", job.id(), end.status().word(), took.toMillis());
    }

    private LedgerEntry entry(String job) {
        return ledger.find(job)
                .orElseThrow(() -> new UnknownJobException(
                        job,
                        HistoryGaps.olderDisk(catalog),
                        catalog.get(RetentionLedger.KEY)
                                .map(RetentionLedger::keptIn)
                                .map(ledger::leastAgeOfExpired)
                                .orElse(Duration.ZERO)));
    }

    private Packed result(LedgerEntry entry) {
        if (entry.ended().isDone()) {
            return ledger.endings().result(entry.job());
        }
        JobView view = view(entry);
        return Packed.ofValue(new Result.Pending(view.model(), view.id(), view.status(), view.progress()));
    }

    private JobView view(LedgerEntry entry) {
        JobRecord job = entry.job();
        EndRecord end = entry.ended().isDone() ? ledger.endings().endRecord(job) : null;
        Optional<Progress> progress = scheduler.progress(job.id());
        Status open = progress.isPresent() ? Status.RUNNING : Status.QUEUED;
        return new JobView(
                job.id(),
                job.model(),
                job.owner(),
                job.submittedMillis(),
                ledger.isQuery(job),
                ledger.contents(job).orElse(null),
                ledger.oldContents(job).orElse(null),
                end == null ? open : end.status(),
                progress.orElseGet(() -> scheduler.progressInQueue(job.id())),
                end,
                ledger.endings().otherEndRecords(job).stream()
                        .map(other -> new JobSummary.OtherEnding(other.status(), other.endedMillis()))
                        .toList(),
                scheduler.cost(job.id()).orElse(null),
                scheduler.activity(job.id()).orElse(null));
    }

    private <T> CompletableFuture<T> confirmed(Supplier<T> read) {
        return catalog.confirm().thenApplyAsync(_ -> read.get(), lead.environment());
    }
}
