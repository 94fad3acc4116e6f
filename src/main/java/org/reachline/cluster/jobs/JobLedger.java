package org.reachline.cluster.jobs;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.reachline.catalog.Catalog;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.cluster.ConflictException;
import org.reachline.cluster.MissingPartsException;
import org.reachline.cluster.RefusedException;
import org.reachline.cluster.protocol.ClusterEnvironment;
import org.reachline.cluster.protocol.JobEnding;
import org.reachline.cluster.protocol.JobSpec;
import org.reachline.cluster.protocol.Packed;
import org.reachline.cluster.protocol.PackedSources;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The jobs in the catalog, during one lead. One thread uses it.
 *
 * <p>A job and a result show only once they are durable, and a job gets one result. A failed write ends the lead, and
 * this ledger with it: the futures that waited for the write then never complete.
 *
 * <p>A job stays for its whole retention. Its sources, verdicts and result are read from the catalog when they are needed.
 */
public final class JobLedger {
    private static final Logger LOG = LoggerFactory.getLogger(JobLedger.class);
    private static final String JOB = "job/";
    private static final String END = "end/";
    private static final String RESULT = "result/";

    private static final int MOST_FORGOTTEN_AT_ONCE = 100;

    private record OwnersKey(String owner, String key) {}

    private final Catalog.Lead lead;
    private final ClusterEnvironment environment;
    private final CatalogFootprint footprint = new CatalogFootprint();
    private final JobAdmission admission;
    private final SourceParts parts;
    private final UptimeClock uptime;
    private final LinkedHashMap<String, LedgerEntry> entries = new LinkedHashMap<>();
    private final Map<OwnersKey, LedgerEntry> byKey = new HashMap<>();
    private final Deque<LedgerEntry> ended = new ArrayDeque<>();
    private final ReleasedResults released =
            new ReleasedResults(this::storedResult, job -> spec(job).sources().holdQuery());
    private Consumer<String> onEnd = _ -> {};
    private long nextSequence;

    public JobLedger(Catalog.Lead lead, ClusterEnvironment environment, LedgerLimits limits) {
        this.lead = lead;
        this.environment = environment;
        admission = new JobAdmission(lead, limits, footprint);
        parts = new SourceParts(lead, footprint);
        uptime = new UptimeClock(lead, environment);
        lead.sizes(JOB).keySet().stream()
                .map(key -> inherit(Records.get(lead, key)))
                .sorted(Comparator.comparingLong(JobRecord::sequence))
                .forEach(job -> enter(job).accepted().complete(null));
        lead.sizes(END).keySet().stream()
                .map(key -> requireNonNull(entries.get(key.substring(END.length()))))
                .map(entry -> Map.entry(
                        entry,
                        Records.read(storedEnd(entry.job()), EndRecord.class).brief()))
                .sorted(Comparator.comparingLong(end -> end.getValue().endedUptimeMillis()))
                .forEach(end -> {
                    uptime.notBefore(end.getValue().endedUptimeMillis());
                    close(end.getKey(), end.getValue());
                });
    }

    /**
     * Records a job, or finds the one with its owner and key, whose id may be another. Throws {@link RefusedException} if
     * there is no room for it, and {@link MissingPartsException} if it leaves out a part that is not stored.
     */
    public LedgerEntry submit(JobSpec spec) {
        LedgerEntry known = byKey.get(new OwnersKey(spec.owner(), spec.key()));
        if (known != null) {
            JobRecord job = known.job();
            String fingerprint =
                    job.fingerprint().isEmpty() ? spec(job).sources().fingerprint() : job.fingerprint();
            if (!fingerprint.equals(spec.sources().fingerprint())
                    || !job.options().equals(spec.options())) {
                throw new ConflictException("this key was already used for a different job, " + job.id());
            }
            return known;
        }
        admission.requireRoom(spec);
        PackedSources.requireFits(parts.wholeSize(spec.sources().parts()));
        JobRecord job = new JobRecord(
                spec.id(),
                spec.key(),
                spec.owner(),
                spec.model(),
                spec.options(),
                spec.sources().fingerprint(),
                nextSequence,
                environment.wallMillis(),
                uptime.nowMillis(),
                spec.query());
        Map<String, byte[]> puts = new HashMap<>();
        parts.store(spec.sources().parts(), puts);
        byte[] record = Records.write(new StoredJob.Current(job, spec.sources().digests()));
        puts.put(JOB + job.id(), record);
        footprint.addJob(job, record.length);
        LedgerEntry entry = enter(job);
        write(puts, Set.of(), () -> entry.accepted().complete(null));
        return entry;
    }

    /** Tells whether a submission's owner has used its key. */
    public boolean knowsKey(JobSpec spec) {
        return byKey.containsKey(new OwnersKey(spec.owner(), spec.key()));
    }

    /** Sets who is told the id of each job whose result has become durable. */
    public void whenAnyEnds(Consumer<String> listener) {
        onEnd = listener;
    }

    /** Gives a job its result, unless it has one. */
    public void end(LedgerEntry entry, JobEnding ending) {
        if (entry.claimEnding()) {
            String id = entry.job().id();
            EndRecord end = new EndRecord(
                    ending.status(), environment.wallMillis(), uptime.nowMillis(), ending.verdicts(), ending.size());
            Map<String, byte[]> puts =
                    Map.of(END + id, Records.write(end), RESULT + id, Records.write(ending.result()));
            write(puts, Set.of(), () -> close(entry, end.brief()));
        }
    }

    /** Ends a job with no verdict, unless it has ended. */
    public void abandon(LedgerEntry entry, Status status, String error) {
        JobRecord job = entry.job();
        end(entry, JobEnding.of(new Result.Unanswered(job.model(), job.id(), status, error)));
    }

    public Optional<LedgerEntry> find(String id) {
        return Optional.ofNullable(entries.get(id))
                .filter(entry -> entry.accepted().isDone());
    }

    /** Returns the durable jobs, newest first. */
    public Stream<LedgerEntry> newest() {
        return entries.reversed().values().stream()
                .filter(entry -> entry.accepted().isDone());
    }

    public int endedJobs() {
        return ended.size();
    }

    /** Returns for how long the cluster has worked since a job was submitted, whatever the dates say. */
    public long ageMillis(JobRecord job) {
        return uptime.nowMillis() - job.submittedUptimeMillis();
    }

    public JobSpec spec(JobRecord job) {
        PackedSources sources =
                StoredJob.read(Records.get(lead, JOB + job.id())).sources(parts::read);
        return new JobSpec(job.id(), job.key(), job.owner(), job.model(), job.options(), sources, job.query());
    }

    /** Reads how a job has ended. */
    public EndRecord endRecord(JobRecord job) {
        byte[] record = storedEnd(job);
        EndRecord end = Records.read(record, EndRecord.class);
        return mayHideDoubts(job, record) ? released.amended(job, end) : end;
    }

    /** Reads the {@link Result} of a job that has ended. */
    public Packed result(JobRecord job) {
        byte[] record = Records.get(lead, RESULT + job.id());
        Packed result = Records.read(record, Packed.class);
        return mayHideDoubts(job, record) ? released.amended(job, result) : result;
    }

    /** Returns a test that is true once a reply that begins now should read no more jobs, since they have been slow to read. */
    public BooleanSupplier readingAllowance() {
        return released.allowance();
    }

    /** Lets time pass, and forgets the jobs that are past a retention. Is to be called about twice a second. */
    public void forgetOldJobs(Duration retention) {
        uptime.advance();
        if (!entries.isEmpty()) {
            uptime.store(ended.size() < entries.size(), retention);
        }
        Set<String> deletes = new HashSet<>();
        for (int count = 0;
                count < MOST_FORGOTTEN_AT_ONCE && !ended.isEmpty() && expired(ended.getFirst(), retention);
                count++) {
            forget(ended.removeFirst(), deletes);
        }
        if (!deletes.isEmpty()) {
            write(Map.of(), deletes, () -> {});
        }
    }

    private byte[] storedEnd(JobRecord job) {
        return Records.get(lead, END + job.id());
    }

    private Packed storedResult(JobRecord job) {
        return Records.read(Records.get(lead, RESULT + job.id()), Packed.class);
    }

    private boolean mayHideDoubts(JobRecord job, byte[] record) {
        return Records.version(record) == ReleasedResults.VERSION
                && requireNonNull(entries.get(job.id())).ended().join().status() == Status.COMPLETE;
    }

    private boolean expired(LedgerEntry entry, Duration retention) {
        return uptime.nowMillis() - entry.ended().join().endedUptimeMillis() > retention.toMillis();
    }

    private void forget(LedgerEntry entry, Set<String> deletes) {
        JobRecord job = entry.job();
        byte[] record = Records.get(lead, JOB + job.id());
        entries.remove(job.id());
        released.forget(job);
        byKey.remove(new OwnersKey(job.owner(), job.key()));
        footprint.removeJob(job, (long) record.length + entry.ended().join().bytes());
        parts.release(StoredJob.read(record).digests(), deletes);
        deletes.addAll(List.of(JOB + job.id(), END + job.id(), RESULT + job.id()));
    }

    private JobRecord inherit(byte[] record) {
        StoredJob stored = StoredJob.read(record);
        JobRecord job = stored.job();
        parts.retain(stored.digests());
        footprint.addJob(job, record.length);
        uptime.notBefore(job.submittedUptimeMillis());
        return job;
    }

    private LedgerEntry enter(JobRecord job) {
        LedgerEntry entry = new LedgerEntry(job);
        entries.put(job.id(), entry);
        byKey.put(new OwnersKey(job.owner(), job.key()), entry);
        admission.opened(job);
        nextSequence = job.sequence() + 1;
        return entry;
    }

    private void close(LedgerEntry entry, EndRecord.Brief end) {
        var _ = entry.claimEnding();
        ended.addLast(entry);
        footprint.addResult(end.bytes());
        admission.closed(entry.job());
        entry.ended().complete(end);
        onEnd.accept(entry.job().id());
    }

    private void write(Map<String, byte[]> puts, Set<String> deletes, Runnable whenDurable) {
        environment.when(
                lead.write(puts, deletes),
                _ -> whenDurable.run(),
                failure -> LOG.debug("A write of jobs failed", failure));
    }
}
