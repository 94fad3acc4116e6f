package org.reachline.cluster.jobs;

import com.google.common.collect.Lists;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;
import org.reachline.catalog.Catalog;
import org.reachline.check.Result;
import org.reachline.cluster.protocol.JobEnding;
import org.reachline.cluster.protocol.Packed;
import org.reachline.cluster.protocol.PackedSources;
import org.reachline.model.task.JudgingRules;

/** Writes, reads and deletes how jobs have ended. One thread uses it. */
public final class JobEndings {
    private final Catalog.Lead lead;
    private final UptimeClock uptime;
    private final OtherEndings others;
    private final OutdatedPasses outdated;

    JobEndings(
            Catalog.Lead lead,
            UptimeClock uptime,
            CatalogFootprint footprint,
            Function<JobRecord, PackedSources> sources) {
        this.lead = lead;
        this.uptime = uptime;
        others = new OtherEndings(lead, footprint);
        outdated = new OutdatedPasses(sources);
    }

    /** Reads how a job has ended. */
    public EndRecord endRecord(JobRecord job) {
        return outdated.amended(job, stored(job.id()));
    }

    /** Reads the {@link Result} of a job that has ended. */
    public Packed result(JobRecord job) {
        return shownResult(job, stored(job.id()), JobKeys.RESULT + job.id());
    }

    /** Reads how a job has ended in other copies of the catalog, by date. */
    public List<EndRecord> otherEndRecords(JobRecord job) {
        return Lists.transform(others.of(job.id()), OtherEndings.Stored::end);
    }

    /** Reads the {@link Result} of one of the {@link #otherEndRecords}. */
    public Optional<Packed> otherResult(JobRecord job, int index) {
        return others.of(job.id()).stream()
                .skip(index)
                .findFirst()
                .map(other -> shownResult(job, other.end(), other.resultKey()));
    }

    /** Returns a test that is true once a reply that begins now should read no more jobs, since they have been slow to read. */
    public BooleanSupplier readingAllowance() {
        return outdated.allowance();
    }

    /** Reads an ending that an earlier lead stored. */
    EndRecord.Brief inherit(String id) {
        EndRecord.Brief end = LedgerPosition.applied(stored(id).brief(), lead.get(JobKeys.PLACED_END + id));
        uptime.notBefore(end.endedUptimeMillis());
        return end;
    }

    /** Adds a job's ending to a write. */
    EndRecord.Brief add(String id, JobEnding ending, long dateMillis, Map<String, byte[]> puts) {
        EndRecord end = new EndRecord(
                ending.status(),
                dateMillis,
                uptime.nowMillis(),
                ending.verdicts(),
                ending.size(),
                JudgingRules.CURRENT);
        puts.put(JobKeys.END + id, Records.write(end));
        puts.put(JobKeys.RESULT + id, Records.write(ending.result()));
        return end.brief();
    }

    /** Adds a leftover's ending to a write, as the job's own. */
    EndRecord.Brief adopt(String id, LeftoverJob.Ending ending, Map<String, byte[]> puts) {
        // The endings that the job has here already may be younger.
        long endedUptimeMillis = uptime.nowMillis() - (others.areKeptFor(id) ? 0 : ending.ageMillis());
        puts.put(JobKeys.PLACED_END + id, Records.write(endedUptimeMillis));
        puts.put(JobKeys.END + id, ending.end());
        puts.put(JobKeys.RESULT + id, ending.result());
        return ending.brief().endedAt(endedUptimeMillis);
    }

    /** Adds a leftover's ending to a write beside the job's own, unless the job has it already. */
    void adoptAsOther(String id, LeftoverJob.Ending ending, Map<String, byte[]> puts) {
        String key = JobKeys.END + id;
        if (!Arrays.equals(ending.end(), puts.getOrDefault(key, lead.get(key).orElse(null)))) {
            others.add(id, ending.end(), ending.result(), puts);
        }
    }

    void forget(JobRecord job, Set<String> deletes) {
        others.forget(job.id(), deletes);
        outdated.forget(job);
        Stream.of(JobKeys.END, JobKeys.PLACED_END, JobKeys.RESULT).forEach(prefix -> deletes.add(prefix + job.id()));
    }

    private EndRecord stored(String id) {
        return EndRecord.read(Records.get(lead, JobKeys.END + id));
    }

    private Packed shownResult(JobRecord job, EndRecord end, String key) {
        return outdated.amended(job, end, Records.read(Records.get(lead, key), Packed.class));
    }
}
