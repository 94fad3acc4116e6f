package org.reachline.cluster.jobs;

import static java.util.Objects.requireNonNull;
import static org.reachline.cluster.jobs.JobKeys.END;
import static org.reachline.cluster.jobs.JobKeys.JOB;
import static org.reachline.cluster.jobs.JobKeys.PLACED_JOB;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Multimap;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.catalog.Catalog;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.cluster.ConflictException;
import org.reachline.cluster.JobCost;
import org.reachline.cluster.MissingPartsException;
import org.reachline.cluster.RefusedException;
import org.reachline.cluster.protocol.ClusterEnvironment;
import org.reachline.cluster.protocol.JobEnding;
import org.reachline.cluster.protocol.JobSpec;
import org.reachline.cluster.protocol.Packed;
import org.reachline.cluster.protocol.PackedSources;
import org.reachline.platform.failure.OptionalWork;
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
    private static final String FORGOTTEN_KEY = "clock/forgotten";

    private static final Logger LOG = LoggerFactory.getLogger(JobLedger.class);
    private static final int MOST_FORGOTTEN_AT_ONCE = 100;

    private record OwnersKey(String owner, String key) {}

    private final Catalog.Lead lead;
    private final ClusterEnvironment environment;
    private final CatalogFootprint footprint = new CatalogFootprint();
    private final JobAdmission admission;
    private final SourceParts parts;
    private final UptimeClock uptime;
    private final Map<String, LedgerEntry> entries = new HashMap<>();
    private final JobOrder order = new JobOrder();

    /** A key has several jobs only if one was imported from another catalog. */
    private final Multimap<OwnersKey, LedgerEntry> byKey = ArrayListMultimap.create(0, 1);

    private final Expiries ended = new Expiries();
    private final JobEndings endings;
    private final JobNotes notes;

    /** By the {@link UptimeClock}, no job that has ended later has expired. It is null until one has. */
    private @Nullable Long forgottenMillis;

    private Consumer<String> onEnd = _ -> {};
    private Consumer<LedgerEntry> onAdoption = _ -> {};
    private long nextSequence;

    public JobLedger(Catalog.Lead lead, ClusterEnvironment environment, LedgerLimits limits) {
        this.lead = lead;
        this.environment = environment;
        admission = new JobAdmission(lead, limits, footprint);
        parts = new SourceParts(lead, footprint);
        notes = new JobNotes(lead);
        forgottenMillis = lead.get(FORGOTTEN_KEY)
                .map(value -> Records.read(value, Long.class))
                .orElse(null);
        uptime = new UptimeClock(lead, environment);
        endings = new JobEndings(lead, uptime, footprint, job -> spec(job).sources());

        Set<String> merged = lead.sizes(PLACED_JOB).keySet();
        lead.sizes(JOB).keySet().stream()
                .map(key -> inherit(Records.get(lead, key)))
                .sorted(Comparator.comparingLong(JobRecord::sequence))
                .forEach(job -> enter(job, merged.contains(PLACED_JOB + job.id()))
                        .accepted()
                        .complete(null));
        for (String key : lead.sizes(END).keySet()) {
            String id = JobKeys.jobOf(key);
            close(requireNonNull(entries.get(id)), endings.inherit(id));
        }
    }

    /**
     * Records a job, or finds the one with its owner and key, whose id may be another. Throws {@link RefusedException} if
     * there is no room for it, and {@link MissingPartsException} if it leaves out a part that is not stored.
     */
    public LedgerEntry submit(JobSpec spec) {
        Collection<LedgerEntry> known = byKey.get(new OwnersKey(spec.owner(), spec.key()));
        if (!known.isEmpty()) {
            return Optional.ofNullable(entries.get(spec.id()))
                    .or(() -> known.stream()
                            .filter(entry -> repeats(spec, entry.job()))
                            .findFirst())
                    .orElseThrow(() -> new ConflictException("this key was already used for a different job, "
                            + known.iterator().next().job().id()));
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
        LedgerEntry entry = enter(job, false);
        write(puts, Set.of(), () -> entry.accepted().complete(null));
        return entry;
    }

    /**
     * Inserts what a leftover copy adds to a job, in one write and past all limits. It replaces and deletes nothing, so it never changes a
     * final result, and never reopens or cancels a job. An open job takes only the answer to its own submission. Every other ending is
     * kept among its {@link OtherEndings}.
     *
     * <p>Throws {@link MissingPartsException}, or {@link ConflictException} if the id is another check's, and then changes nothing.
     *
     * @return false if it must be called again once the writes so far are durable
     */
    boolean adopt(LeftoverJob found) {
        String id = found.stored().job().id();
        boolean isNew = !entries.containsKey(id);
        if (!isNew && requireSameCheck(found).isEnding()) {
            return false;
        }
        Map<String, byte[]> puts = new HashMap<>();
        LedgerEntry entry = isNew ? enter(found, puts) : requireNonNull(entries.get(id));
        Optional<EndRecord.Brief> taken = found.ending()
                .filter(_ -> (isNew || found.answers(entry.job())) && entry.claimEnding())
                .map(ending -> endings.adopt(id, ending, puts));
        for (LeftoverJob.Ending other : taken.isPresent() ? found.otherEndings() : found.allEndings()) {
            endings.adoptAsOther(id, other, puts);
        }
        if (entry.ended().isDone() && (!puts.isEmpty() || found.isOpenAndNot(entry.job()))) {
            keepAsLongAs(entry, found, puts);
        }
        if (!puts.isEmpty()) {
            write(puts, Set.of(), () -> {
                entry.accepted().complete(null);
                taken.ifPresent(end -> close(entry, end));
                if (isNew) {
                    onAdoption.accept(entry);
                }
            });
        }
        return true;
    }

    /** Sets who is told of each job of a leftover copy that has become durable here. */
    public void whenAnyIsAdopted(Consumer<LedgerEntry> listener) {
        onAdoption = listener;
    }

    /** Tells whether a submission's owner has used its key. */
    public boolean knowsKey(JobSpec spec) {
        return byKey.containsKey(new OwnersKey(spec.owner(), spec.key()));
    }

    /** Sets who is told the id of each job whose result has become durable. */
    public void whenAnyEnds(Consumer<String> listener) {
        onEnd = listener;
    }

    /** Gives a job its result, unless it has one. That keeps the verdicts that the job has shown. */
    public void end(LedgerEntry entry, JobEnding ending) {
        if (entry.claimEnding()) {
            Map<String, byte[]> puts = new HashMap<>();
            JobEnding whole = ending.status().hasVerdicts()
                    ? ending
                    : OptionalWork.attempt(
                                    "a job's shown verdicts",
                                    () -> notes.shown(entry.job().id()).map(ending::keeping))
                            .orElse(ending);
            EndRecord.Brief end = endings.add(entry.job().id(), whole, environment.wallMillis(), puts);
            write(puts, Set.of(), () -> close(entry, end));
        }
    }

    /** Ends a job with no verdict, unless it has ended. */
    public void abandon(LedgerEntry entry, Status status, String error, @Nullable JobCost cost) {
        JobRecord job = entry.job();
        boolean compared = status == Status.FAILED && spec(job).sources().holdOldModel();
        end(entry, JobEnding.unanswered(new Result.Unanswered(job.model(), job.id(), status, error), compared, cost));
    }

    public Optional<LedgerEntry> find(String id) {
        return Optional.ofNullable(entries.get(id))
                .filter(entry -> entry.accepted().isDone());
    }

    /** Returns the durable jobs, newest first. */
    public Stream<LedgerEntry> newest() {
        return order.newestFirst().filter(entry -> entry.accepted().isDone());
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

    /** Returns the first part of a job's sources, for {@link PackedSources#questionsIn}. */
    public Optional<Packed> contents(JobRecord job) {
        return StoredJob.read(Records.get(lead, JOB + job.id())).contents(parts::read);
    }

    /** Returns the same of its old model, for {@link PackedSources#mainIn}. */
    public Optional<Packed> oldContents(JobRecord job) {
        return StoredJob.read(Records.get(lead, JOB + job.id())).oldContents(parts::read);
    }

    /** Tells whether a job is a query, and so no check of its model. */
    public boolean isQuery(JobRecord job) {
        return job.query() || StoredJob.isUnmarkedQuery(Records.get(lead, JOB + job.id()), parts::read);
    }

    public JobNotes notes() {
        return notes;
    }

    public JobEndings endings() {
        return endings;
    }

    /** Lets time pass, and forgets the jobs that are past a retention. Is to be called about twice a second. */
    public void forgetOldJobs(Duration retention) {
        uptime.advance();
        if (!entries.isEmpty()) {
            uptime.store(ended.size() < entries.size(), retention, notes::takeCosts);
        }
        Set<String> deletes = new HashSet<>();
        long beforeMillis = uptime.nowMillis() - retention.toMillis();
        for (LedgerEntry entry : ended.keptFromBefore(beforeMillis, MOST_FORGOTTEN_AT_ONCE)) {
            endings.forget(entry.job(), deletes);
            deletes.addAll(lead.sizes(JobKeys.MERGED_SUBMISSION + entry.job().id() + "/")
                    .keySet());
            remove(entry, deletes);
        }
        if (!deletes.isEmpty()) {
            forgottenMillis = Math.max(beforeMillis, Objects.requireNonNullElse(forgottenMillis, beforeMillis));
            write(Map.of(FORGOTTEN_KEY, Records.write(forgottenMillis)), deletes, () -> {});
        }
    }

    /** Returns an age below which no job has expired. It is less than the retention for a while after that has been raised. */
    public Duration leastAgeOfExpired(Duration retention) {
        return forgottenMillis == null
                ? retention
                : Duration.ofMillis(Math.clamp(uptime.nowMillis() - forgottenMillis, 0, retention.toMillis()));
    }

    private void keepAsLongAs(LedgerEntry entry, LeftoverJob found, Map<String, byte[]> puts) {
        long sinceMillis = uptime.nowMillis()
                - found.ending().map(LeftoverJob.Ending::ageMillis).orElse(0L);
        if (ended.keepFrom(entry, sinceMillis)) {
            puts.put(JobKeys.PLACED_END + entry.job().id(), Records.write(sinceMillis));
        }
    }

    private void remove(LedgerEntry entry, Set<String> deletes) {
        JobRecord job = entry.job();
        byte[] record = Records.get(lead, JOB + job.id());
        entries.remove(job.id(), entry);
        order.remove(entry);
        ended.remove(entry);
        byKey.remove(new OwnersKey(job.owner(), job.key()), entry);

        footprint.removeJob(job, (long) record.length + entry.ended().join().bytes());
        parts.release(StoredJob.read(record).digests(), deletes);
        deletes.addAll(List.of(JOB + job.id(), PLACED_JOB + job.id()));
    }

    private JobRecord inherit(byte[] record) {
        StoredJob stored = StoredJob.read(record);
        JobRecord job = LedgerPosition.applied(
                stored.job(), lead.get(PLACED_JOB + stored.job().id()));
        parts.retain(stored.digests());
        footprint.addJob(job, record.length);
        uptime.notBefore(job.submittedUptimeMillis());
        return job;
    }

    private boolean repeats(JobSpec spec, JobRecord job) {
        String fingerprint = job.fingerprint().isEmpty() ? spec(job).sources().fingerprint() : job.fingerprint();
        return fingerprint.equals(spec.sources().fingerprint()) && job.options().equals(spec.options());
    }

    private LedgerEntry requireSameCheck(LeftoverJob found) {
        String id = found.stored().job().id();
        if (lead.get(JOB + id)
                .filter(own -> !StoredJob.read(own).checksSameAs(found.stored()))
                .isPresent()) {
            throw new ConflictException("the catalog has a job of other files under this id");
        }
        return requireNonNull(entries.get(id));
    }

    private LedgerEntry enter(LeftoverJob found, Map<String, byte[]> puts) {
        parts.adopt(found.stored().digests(), found.parts(), puts);
        LedgerPosition place = new LedgerPosition(nextSequence, uptime.nowMillis() - found.ageMillis());
        JobRecord job = found.stored().job().placed(place);
        puts.put(JOB + job.id(), found.record());
        puts.put(PLACED_JOB + job.id(), Records.write(place));
        footprint.addJob(job, found.record().length);
        return enter(job, true);
    }

    private LedgerEntry enter(JobRecord job, boolean merged) {
        LedgerEntry entry = order.enter(job, merged);
        entries.put(job.id(), entry);
        byKey.put(new OwnersKey(job.owner(), job.key()), entry);
        admission.opened(job);
        nextSequence = job.sequence() + 1;
        return entry;
    }

    private void close(LedgerEntry entry, EndRecord.Brief end) {
        var _ = entry.claimEnding();
        footprint.addResult(end.bytes());
        admission.closed(entry.job());
        entry.ended().complete(end);
        var _ = ended.keepFrom(entry, end.endedUptimeMillis());
        onEnd.accept(entry.job().id());
    }

    private void write(Map<String, byte[]> puts, Set<String> deletes, Runnable whenDurable) {
        environment.when(
                lead.write(puts, deletes),
                _ -> whenDurable.run(),
                failure -> LOG.debug("A write of jobs failed", failure));
    }
}
