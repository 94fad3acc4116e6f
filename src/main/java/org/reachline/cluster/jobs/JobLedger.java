package org.reachline.cluster.jobs;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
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
import java.util.TreeMap;
import java.util.stream.Stream;
import org.reachline.catalog.Catalog;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.cluster.ConflictException;
import org.reachline.cluster.RefusedException;
import org.reachline.cluster.protocol.Environment;
import org.reachline.cluster.protocol.JobEnding;
import org.reachline.cluster.protocol.JobSpec;
import org.reachline.cluster.protocol.Packed;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The jobs in the catalog, during one lead. One thread uses it.
 *
 * <p>A job and a result show only once they are durable, and a job gets one result. A failed write ends the lead, and
 * this ledger with it: the futures that waited for the write then never complete.
 */
public final class JobLedger {
    private static final Logger LOG = LoggerFactory.getLogger(JobLedger.class);
    private static final String JOB = "job/";
    private static final String END = "end/";
    private static final String RESULT = "result/";

    /** A result stays at least this long, so that its owner can fetch it however full the catalog is. */
    private static final Duration LEAST_RETENTION = Duration.ofMinutes(10);

    private static final int MOST_FORGOTTEN_AT_ONCE = 200;

    private final Catalog.Lead lead;
    private final Environment environment;
    private final LedgerLimits limits;
    private final SourceFiles files;
    private final LinkedHashMap<String, LedgerEntry> entries = new LinkedHashMap<>();
    private final Deque<LedgerEntry> ended = new ArrayDeque<>();
    private final Multiset<String> openByOwner = HashMultiset.create();
    private long resultBytes;
    private long nextSequence;

    public JobLedger(Catalog.Lead lead, Environment environment, LedgerLimits limits) {
        this.lead = lead;
        this.environment = environment;
        this.limits = limits;
        this.files = new SourceFiles(lead);
        lead.scan(JOB).values().stream()
                .map(value -> Records.read(value, JobRecord.class))
                .sorted(Comparator.comparingLong(JobRecord::sequence))
                .forEach(job -> enter(job).accepted().complete(null));
        lead.scan(END).entrySet().stream()
                .map(end -> Map.entry(
                        entry(end.getKey().substring(END.length())), Records.read(end.getValue(), EndRecord.class)))
                .sorted(Comparator.comparingLong(end -> end.getValue().endedMillis()))
                .forEach(end -> close(end.getKey(), end.getValue()));
    }

    /** Records a job, or finds that it is recorded. Throws {@link RefusedException} if there is no room for it. */
    public LedgerEntry submit(JobSpec spec) {
        Map<String, String> digests = new TreeMap<>(Maps.transformValues(spec.files(), SourceFiles::digest));
        LedgerEntry known = entries.get(spec.id());
        if (known != null) {
            JobRecord job = known.job();
            if (!job.files().equals(digests)
                    || !job.main().equals(spec.main())
                    || !job.options().equals(spec.options())) {
                throw new ConflictException("this key was already used for a different job, " + job.id());
            }
            return known;
        }
        requireRoom(spec);
        JobRecord job = new JobRecord(
                spec.id(),
                spec.key(),
                spec.owner(),
                spec.model(),
                spec.options(),
                spec.main(),
                digests,
                spec.links(),
                nextSequence,
                environment.wallMillis());
        Map<String, byte[]> puts = new HashMap<>();
        spec.files().forEach((name, file) -> files.store(requireNonNull(digests.get(name)), file, puts));
        puts.put(JOB + job.id(), Records.write(job));
        LedgerEntry entry = enter(job);
        write(puts, Set.of(), () -> entry.accepted().complete(null));
        return entry;
    }

    /** Gives a job its result, unless it has one. */
    public void end(LedgerEntry entry, JobEnding ending) {
        if (entry.claimEnding()) {
            String id = entry.job().id();
            EndRecord end = new EndRecord(ending.status(), environment.wallMillis(), ending.verdicts(), ending.size());
            Map<String, byte[]> puts =
                    Map.of(END + id, Records.write(end), RESULT + id, Records.write(ending.result()));
            write(puts, Set.of(), () -> close(entry, end));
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

    public JobSpec spec(JobRecord job) {
        Map<String, Packed> contents = new TreeMap<>(Maps.transformValues(job.files(), files::read));
        return new JobSpec(
                job.id(), job.key(), job.owner(), job.model(), job.options(), job.main(), contents, job.links());
    }

    /** Returns the {@link Result} of a job that has ended. */
    public Packed result(JobRecord job) {
        return Records.read(lead.get(RESULT + job.id()).orElseThrow(), Packed.class);
    }

    /**
     * Forgets the jobs that are past their retention, and as many more as it takes to keep a quarter of the room free.
     */
    public void forgetOldJobs() {
        Set<String> deletes = new HashSet<>();
        for (int count = 0; count < MOST_FORGOTTEN_AT_ONCE && !ended.isEmpty() && expired(ended.getFirst()); count++) {
            LedgerEntry entry = ended.removeFirst();
            String id = entry.job().id();
            entries.remove(id);
            resultBytes -= entry.ended().join().bytes();
            files.release(entry.job(), deletes);
            deletes.addAll(List.of(JOB + id, END + id, RESULT + id));
        }
        if (!deletes.isEmpty()) {
            write(Map.of(), deletes, () -> {});
        }
    }

    private boolean expired(LedgerEntry entry) {
        long ageMillis = environment.wallMillis() - entry.ended().join().endedMillis();
        boolean crowded = ended.size() > limits.endedJobs() || bytes() > limits.bytes() / 4 * 3;
        return ageMillis > limits.retention().toMillis() || (crowded && ageMillis > LEAST_RETENTION.toMillis());
    }

    private void requireRoom(JobSpec spec) {
        if (openByOwner.count(spec.owner()) >= limits.openJobsOfOneOwner()) {
            throw overloaded(spec.owner() + " already has " + limits.openJobsOfOneOwner() + " unfinished jobs");
        }
        if (openByOwner.size() >= limits.openJobs()) {
            throw overloaded("it already has " + limits.openJobs() + " unfinished jobs");
        }
        if (bytes() + spec.size() > limits.bytes()) {
            throw overloaded(
                    "unfinished and recent jobs fill its " + (limits.bytes() >> 20) + " MiB for models and results");
        }
    }

    private static RefusedException overloaded(String cause) {
        return new RefusedException("the cluster is overloaded: " + cause + "; submit again later");
    }

    private long bytes() {
        return files.bytes() + resultBytes;
    }

    private LedgerEntry entry(String id) {
        return requireNonNull(entries.get(id));
    }

    private LedgerEntry enter(JobRecord job) {
        LedgerEntry entry = new LedgerEntry(job);
        entries.put(job.id(), entry);
        files.retain(job);
        openByOwner.add(job.owner());
        nextSequence = job.sequence() + 1;
        return entry;
    }

    private void close(LedgerEntry entry, EndRecord end) {
        var _ = entry.claimEnding();
        ended.addLast(entry);
        resultBytes += end.bytes();
        openByOwner.remove(entry.job().owner());
        entry.ended().complete(end);
    }

    private void write(Map<String, byte[]> puts, Set<String> deletes, Runnable whenDurable) {
        environment.when(
                lead.write(puts, deletes),
                _ -> whenDurable.run(),
                failure -> LOG.debug("A write of jobs failed", failure));
    }
}
