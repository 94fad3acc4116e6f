package org.reachline.cluster.jobs;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.core.JsonParser;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import org.reachline.check.Result;
import org.reachline.check.RevisionComparison;
import org.reachline.check.Undecided;
import org.reachline.cluster.protocol.JobOutline;
import org.reachline.cluster.protocol.Packed;
import org.reachline.model.Location;
import org.reachline.model.Property;
import org.reachline.model.language.text.Allowance;
import org.reachline.platform.store.Cbor;
import org.reachline.semantics.warning.Warning;

/**
 * Adds to the complete results of earlier releases what they left {@link Undecided} without saying so: a time lock, a
 * denied cycle that was sought in a sample, and the properties whose place a query took. The catalog keeps them as they
 * were written, and a lead looks through each once. One thread uses it.
 */
final class ReleasedResults {
    /** Earlier records are of releases without properties, and later ones say what is undecided. */
    static final int VERSION = 3;

    /** The leader's thread can open this much between two heartbeats. */
    private static final int PLAIN_BYTES_AT_ONCE = 4 << 20;

    private final Function<JobRecord, Packed> stored;
    private final Predicate<JobRecord> isQuery;
    private final Map<String, List<Undecided>> undecidedByJob = new HashMap<>();
    private long openedBytes;

    /** The few fields of a result that matter here. All others are skipped without being kept. */
    @JsonIgnoreProperties(ignoreUnknown = true)
    private record Gist(List<Judged> properties, List<Warning> warnings) {
        @JsonCreator
        Gist {
            properties = Objects.requireNonNullElse(properties, List.of());
        }

        boolean judges(String property) {
            return properties.stream().map(Judged::name).anyMatch(property::equals);
        }
    }

    @JsonIgnoreProperties(ignoreUnknown = true)
    private record Judged(String name, boolean holds) {}

    ReleasedResults(Function<JobRecord, Packed> stored, Predicate<JobRecord> isQuery) {
        this.stored = stored;
        this.isQuery = isQuery;
    }

    EndRecord amended(JobRecord job, EndRecord end) {
        List<String> names = names(undecided(job));
        if (names.isEmpty()) {
            return end;
        }
        JobOutline outline = end.verdicts().unpack(JobOutline.class);
        RevisionComparison against = outline.against();
        Packed verdicts = Packed.ofValue(new JobOutline(
                outline.verdicts(),
                outline.findings(),
                names,
                against == null ? null : against.withUndecided(names),
                outline.error()));
        return new EndRecord(end.status(), end.endedMillis(), end.endedUptimeMillis(), verdicts, end.bytes());
    }

    Packed amended(JobRecord job, Packed result) {
        List<Undecided> undecided = undecided(job);
        if (undecided.isEmpty()) {
            return result;
        }
        Result.Complete old;
        try (InputStream encoded = open(result)) {
            old = Cbor.readSharingTexts(encoded, Result.Complete.class);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        List<String> names = names(undecided);
        RevisionComparison against = old.against();
        return Packed.ofCargo(new Result.Complete(
                old.model(),
                old.job(),
                old.states(),
                old.edges(),
                old.deadlock(),
                old.configurations(),
                old.properties().stream()
                        .filter(property -> !property.holds() || !names.contains(property.name()))
                        .toList(),
                undecided,
                old.warnings(),
                old.work(),
                against == null ? null : against.withUndecided(names)));
    }

    /** Returns a test that is true once one reply has had its share of this work, counted from now. */
    BooleanSupplier allowance() {
        long mostBytes = openedBytes + PLAIN_BYTES_AT_ONCE;
        return () -> openedBytes >= mostBytes;
    }

    void forget(JobRecord job) {
        undecidedByJob.remove(job.id());
    }

    private List<Undecided> undecided(JobRecord job) {
        return undecidedByJob.computeIfAbsent(job.id(), _ -> undecidedIn(gist(stored.apply(job)), job));
    }

    private List<Undecided> undecidedIn(Gist gist, JobRecord job) {
        List<Undecided> undecided = new ArrayList<>();
        // A model's own property may have that name too, so only the job's sources can tell.
        if (gist.judges(Property.QUERY) && isQuery.test(job)) {
            undecided.add(Undecided.ofQuery(new Location(Property.QUERY, 1, 1)));
        }
        // A model that allows the warning has none, and one that denies it has a finding.
        if (!gist.judges(Allowance.TIME_LOCK_UNDECIDED.word())) {
            gist.warnings().stream()
                    .filter(warning -> warning.kind() == Warning.Kind.TIME_LOCK_UNDECIDED)
                    .forEach(
                            warning -> warning.subjects()
                                    .forEach(
                                            subject -> undecided.add(
                                                    new Undecided(
                                                            Allowance.NO_TIME_LOCK.word(),
                                                            subject.configuration(),
                                                            warning.location(),
                                                            "an earlier release has searched only a sample of the states; check the model again"))));
        }
        if (gist.properties().contains(new Judged(Allowance.ZERO_TIME_CYCLE.word(), true))) {
            undecided.add(new Undecided(
                    Allowance.ZERO_TIME_CYCLE.word(),
                    null,
                    new Location(job.model(), 1, 1),
                    "an earlier release has not searched for all such cycles; check the model again"));
        }
        return List.copyOf(undecided);
    }

    private Gist gist(Packed result) {
        try (InputStream encoded = open(result);
                JsonParser parser = Cbor.parser(encoded)) {
            return parser.readValueAs(Gist.class);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private InputStream open(Packed result) throws IOException {
        openedBytes += Math.max(result.size(), result.plainSize());
        return result.open();
    }

    private static List<String> names(List<Undecided> undecided) {
        return undecided.stream().map(open -> open.asFinding().name()).toList();
    }
}
