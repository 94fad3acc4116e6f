package org.reachline.cluster.jobs;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Result;
import org.reachline.check.RevisionComparison;
import org.reachline.check.Undecided;
import org.reachline.cluster.protocol.JobOutline;
import org.reachline.cluster.protocol.Packed;
import org.reachline.cluster.protocol.PackedSources;
import org.reachline.model.Location;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.Sources;
import org.reachline.model.task.JudgingRules;
import org.reachline.platform.store.Cbor;

/**
 * Shows a complete result as {@link Undecided} if {@link JudgingRules} that bear on it have changed since. Its counts and
 * findings stand, and the catalog keeps it as it was written. One thread uses it.
 */
final class OutdatedPasses {
    static final String VERDICT = "verdict (by an earlier release: check again)";
    static final String COMPARISON = "comparison (by an earlier release: check again)";

    /** The leader's thread can open this much between two heartbeats. */
    private static final int PLAIN_BYTES_AT_ONCE = 4 << 20;

    private final Function<JobRecord, PackedSources> sources;
    private final Map<String, Boolean> netsByJob = new HashMap<>();
    private long openedBytes;

    OutdatedPasses(Function<JobRecord, PackedSources> sources) {
        this.sources = sources;
    }

    /** Returns an end record with the outline of {@link #amended(JobRecord, EndRecord, Packed)}. */
    EndRecord amended(JobRecord job, EndRecord end) {
        if (isCurrent(end)) {
            return end;
        }
        JobOutline outline = end.verdicts().unpack(JobOutline.class);
        List<String> added = Lists.transform(doubts(job, end, outline), Undecided::name);
        return end.withVerdicts(Packed.ofValue(new JobOutline(
                outline.verdicts(),
                outline.findings(),
                concat(outline.undecided(), added),
                amended(outline.against(), end, added),
                outline.error(),
                outline.cost())));
    }

    Packed amended(JobRecord job, EndRecord end, Packed result) {
        if (isCurrent(end)) {
            return result;
        }
        JobOutline outline = end.verdicts().unpack(JobOutline.class);
        List<Undecided> added = doubts(job, end, outline);
        if (added.isEmpty() && (outline.against() == null || !hasOldComparison(end))) {
            return result;
        }
        Result.Judged old = decode(result);
        return Packed.ofCargo(old.with(
                old.properties(),
                concat(old.undecided(), added),
                amended(old.against(), end, Lists.transform(added, Undecided::name))));
    }

    /** Returns a test that is true once one reply has had its share of this work, counted from now. */
    BooleanSupplier allowance() {
        long mostBytes = openedBytes + PLAIN_BYTES_AT_ONCE;
        return () -> openedBytes >= mostBytes;
    }

    void forget(JobRecord job) {
        netsByJob.remove(job.id());
    }

    private List<Undecided> doubts(JobRecord job, EndRecord end, JobOutline outline) {
        Location model = new Location(job.model(), 1, 1);
        if (end.rules().engines() < JudgingRules.CURRENT.engines()) {
            return List.of(doubt(model, "checks models"));
        }
        // A net has one configuration, so the files of most jobs need not be opened.
        return end.rules().pnmlReader() < JudgingRules.CURRENT.pnmlReader()
                        && outline.verdicts().size() == 1
                        && netsByJob.computeIfAbsent(job.id(), _ -> isNet(job))
                ? List.of(doubt(model, "reads PNML"))
                : List.of();
    }

    private boolean isNet(JobRecord job) {
        Sources files = sources.apply(job).unpack();
        openedBytes +=
                files.files().values().stream().mapToLong(file -> file.length).sum();
        return ModelReader.isNet(files);
    }

    private Result.Judged decode(Packed result) {
        openedBytes += Math.max(result.size(), result.plainSize());
        try (InputStream encoded = result.open()) {
            return (Result.Judged) Cbor.readSharingTexts(encoded, Result.class);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static boolean isCurrent(EndRecord end) {
        return !end.status().hasVerdicts() || end.rules().equals(JudgingRules.CURRENT);
    }

    private static boolean hasOldComparison(EndRecord end) {
        return end.rules().comparison() < JudgingRules.CURRENT.comparison();
    }

    private static @Nullable RevisionComparison amended(
            @Nullable RevisionComparison against, EndRecord end, List<String> doubts) {
        List<String> added = doubts.isEmpty() && hasOldComparison(end) ? List.of(COMPARISON) : doubts;
        return against == null ? null : against.withUndecided(concat(against.undecided(), added));
    }

    private static Undecided doubt(Location model, String work) {
        return new Undecided(
                VERDICT,
                null,
                model,
                "Reachline has since mended how it " + work
                        + "; check the model again, and give it a new key if it had one");
    }

    private static <T> List<T> concat(List<T> some, List<T> more) {
        return Stream.concat(some.stream(), more.stream()).toList();
    }
}
