package org.reachline.cluster.jobs;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.catalog.Catalog;
import org.reachline.check.ShownVerdicts;
import org.reachline.check.VerdictLog;
import org.reachline.cluster.JobCost;
import org.reachline.cluster.protocol.DriverId;
import org.reachline.cluster.protocol.LeaderOrder;
import org.reachline.cluster.protocol.Packed;
import org.reachline.cluster.protocol.Protocols;
import org.reachline.cluster.protocol.Report;
import org.reachline.model.task.JudgingRules;
import org.reachline.model.task.VerdictsSoFar;
import org.reachline.platform.failure.OptionalWork;
import org.reachline.platform.store.Cbor;

/**
 * What a later leader should know of the unfinished jobs: when each began, what it has cost, whose checkpoints it waits for, the answers
 * that it could not find in the store, and the rulings behind the verdicts that it has shown. One thread uses it.
 *
 * <p>Writes apply in order. Only a verdict waits for one, and any other note that is lost costs only time.
 */
public final class JobNotes {
    private static final String PREFIX = "notes/";
    private static final String BEGUN = "begun";
    private static final String LAST_RESORT = "last-resort";

    /** The verdicts that a job's progress shows. */
    private static final String SHOWN = "shown";

    private static final String COST = "cost";

    /** The driver's number and the part's follow it. */
    private static final String RULINGS = "rulings-";

    /** Verdicts outlast an upgrade that changes only the messages. Raise the first number when they or their rulings change their form. */
    private static final String VERDICTS_VERSION =
            "verdicts 1.%d.%d".formatted(JudgingRules.CURRENT.engines(), JudgingRules.CURRENT.pnmlReader());

    /** An answer up to this size takes no more room than a few checkpoints' entries, and like them may use the disks' reserve. */
    private static final int SMALL_ANSWER_BYTES = 8 << 10;

    /**
     * One note, which is filed under {@link #BEGUN}, {@link #LAST_RESORT}, {@link #SHOWN}, {@link #COST}, {@link #RULINGS} or the name of a run.
     *
     * @param release an answer is used only under these {@link Protocols}, and verdicts under this {@link #VERDICTS_VERSION}. Releases up to 0.6.0 stored their build here.
     * @param answer packed rulings or verdicts, a cost, a {@link LeaderOrder.Reply}, or null while the job waits for the run
     */
    record Note(long begunAtAgeMillis, String release, byte @Nullable [] answer) {}

    /** What is held of a note in memory. Answers may be large, so they are read when they are asked for. */
    private record Brief(long begunAtAgeMillis, boolean answered) {
        static Brief of(Note note) {
            return new Brief(note.begunAtAgeMillis(), note.answer() != null);
        }
    }

    private final Catalog.Lead lead;
    private final Table<String, String, Brief> notes = TreeBasedTable.create();
    private final Set<String> spentEarlier;
    private final Map<String, JobCost> unwrittenCosts = new HashMap<>();

    /** The runs whose answers are not yet durable. The catalog's thread takes them out. */
    private final Multiset<String> beingAnswered = ConcurrentHashMultiset.create();

    public JobNotes(Catalog.Lead lead) {
        this.lead = lead;
        for (String key : lead.sizes(PREFIX).keySet()) {
            int slash = key.lastIndexOf('/');
            read(key)
                    .ifPresent(note ->
                            notes.put(key.substring(PREFIX.length(), slash), key.substring(slash + 1), Brief.of(note)));
        }
        spentEarlier = new HashSet<>(notes.column(LAST_RESORT).keySet());
    }

    /** Returns the jobs that have notes. */
    public List<String> jobs() {
        return List.copyOf(notes.rowKeySet());
    }

    /** Notes that a job's model has been read, unless it was before. */
    public void begin(String job, long ageMillis) {
        putIfAbsent(job, BEGUN, ageMillis);
    }

    /** Returns how long ago a job of this age began, or 0. */
    public long spentMillis(String job, long ageMillis) {
        Brief begun = notes.get(job, BEGUN);
        return begun == null ? 0 : Math.max(0, ageMillis - begun.begunAtAgeMillis());
    }

    /** Notes that a job which may be what ends its nodes can now run on the leader. Returns false if an earlier leader has noted it. */
    public boolean spendLastResort(String job) {
        putIfAbsent(job, LAST_RESORT, 0);
        return !spentEarlier.contains(job);
    }

    /** It goes with the next write of the {@link UptimeClock}, so that a night's costs hold up no checkpoint and no result. */
    public void keepCost(String job, JobCost cost) {
        unwrittenCosts.put(job, cost);
    }

    /** Returns the entries of the costs that are to be written. */
    Map<String, byte[]> takeCosts() {
        Map<String, byte[]> puts = new HashMap<>();
        unwrittenCosts.forEach((job, cost) -> {
            Note note = new Note(0, Protocols.VERSION, Cbor.write(cost));
            notes.put(job, COST, Brief.of(note));
            puts.put(keyOf(job, COST), Records.write(note));
        });
        unwrittenCosts.clear();
        return puts;
    }

    public Optional<JobCost> cost(String job) {
        return readAnswer(job, COST, Protocols.VERSION).map(bytes -> Cbor.read(bytes, JobCost.class));
    }

    /** Notes that a job waits for a run that has checkpoints. */
    public void claim(String job, String run) {
        putIfAbsent(job, run, 0);
    }

    public boolean claims(String job, String run) {
        return notes.contains(job, run);
    }

    public void withdraw(String job, String run) {
        if (notes.remove(job, run) != null) {
            var _ = lead.write(Map.of(), Set.of(keyOf(job, run)));
        }
    }

    /** Returns the runs whose checkpoints some job waits for. */
    public Set<String> claimedRuns() {
        return notes.rowMap().values().stream()
                .flatMap(ofJob -> ofJob.entrySet().stream())
                .filter(note -> !note.getValue().answered())
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }

    /**
     * Keeps an answer in place of the job's claim, if it has one. Returns false if the members' disks have no room for it. The claim
     * then stands.
     */
    public boolean replaceClaim(LeaderOrder.Reply reply) {
        if (!claims(reply.job(), reply.run())) {
            return true;
        }
        boolean fits = hasRoomFor(reply.cargoBytes());
        if (fits) {
            beingAnswered.add(reply.run());
            var _ = put(reply.job(), reply.run(), new Note(0, Protocols.VERSION, Cbor.write(reply)))
                    .thenRun(() -> beingAnswered.remove(reply.run()));
        }
        return fits;
    }

    private boolean hasRoomFor(int bytes) {
        return bytes <= SMALL_ANSWER_BYTES || lead.freeBytes() >= Catalog.RESERVED_DISK_BYTES + bytes;
    }

    /** Keeps the parts of a report that are new, and then its verdicts, unless any part of its driver is missing. Completes once those are durable, and fails if the members' disks have no room. */
    public CompletableFuture<Void> keepRulings(Report.VerdictsKnown report) {
        String job = report.driver().job();
        List<CompletableFuture<Void>> writes = new ArrayList<>();
        int number = report.firstPart();
        for (Packed part : report.rulings()) {
            String name = prefixOfRulings(report.driver()) + number++;
            if (!notes.contains(job, name)) {
                writes.add(
                        hasRoomFor(part.size())
                                ? put(job, name, new Note(0, VERDICTS_VERSION, part.bytes()))
                                : CompletableFuture.failedFuture(new IOException("no room for a job's rulings")));
            }
        }
        if (IntStream.range(0, number).allMatch(part -> notes.contains(job, prefixOfRulings(report.driver()) + part))) {
            writes.add(put(
                    job,
                    SHOWN,
                    new Note(
                            0,
                            VERDICTS_VERSION,
                            Packed.ofValue(report.verdicts()).bytes())));
        }
        return CompletableFuture.allOf(writes.toArray(CompletableFuture<?>[]::new));
    }

    /** Returns the durable rulings of a job's drivers. */
    public List<Packed> shownRulings(String job) {
        return namesOfRulings(job)
                .flatMap(name -> readAnswer(job, name, VERDICTS_VERSION).stream())
                .map(Packed::new)
                .toList();
    }

    /** Returns the durable verdicts that a job's last driver has reported. */
    public Optional<VerdictsSoFar> verdicts(String job) {
        return OptionalWork.attempt(
                "a job's shown verdicts",
                () -> readAnswer(job, SHOWN, VERDICTS_VERSION)
                        .map(bytes -> new Packed(bytes).unpack(VerdictsSoFar.class)));
    }

    /** Returns them with the counterexamples of all its drivers. */
    Optional<ShownVerdicts> shown(String job) {
        return verdicts(job)
                .map(known -> new ShownVerdicts(
                        known,
                        shownRulings(job).stream()
                                .flatMap(part -> part.unpack(VerdictLog.News.class).found().stream())
                                .toList()));
    }

    public boolean hasRulings(String job) {
        return namesOfRulings(job).findAny().isPresent();
    }

    /** Counts the parts of rulings that the job's other drivers have reported. An earlier one may have gone on after this one began. */
    public long partsOfOtherDrivers(DriverId driver) {
        return namesOfRulings(driver.job())
                .filter(name -> !name.startsWith(prefixOfRulings(driver)))
                .count();
    }

    private static String prefixOfRulings(DriverId driver) {
        return RULINGS + driver.number() + "-";
    }

    private Stream<String> namesOfRulings(String job) {
        return notes.row(job).keySet().stream().filter(name -> name.startsWith(RULINGS));
    }

    /** Tells whether the next leader may still find a claim to a run, where this one has put an answer. */
    public boolean isBeingAnswered(String run) {
        return beingAnswered.contains(run);
    }

    /** Returns the durable answer that a job was given. */
    public Optional<LeaderOrder.Reply> answer(String job, String run) {
        return readAnswer(job, run, Protocols.VERSION).map(bytes -> Cbor.read(bytes, LeaderOrder.Reply.class));
    }

    private Optional<byte[]> readAnswer(String job, String name, String version) {
        return Optional.ofNullable(notes.get(job, name))
                .filter(Brief::answered)
                .flatMap(_ -> read(keyOf(job, name)))
                .filter(note -> note.release().equals(version))
                .map(Note::answer);
    }

    public void forget(String job) {
        unwrittenCosts.remove(job);
        Set<String> keys =
                notes.row(job).keySet().stream().map(name -> keyOf(job, name)).collect(Collectors.toSet());
        if (!keys.isEmpty()) {
            notes.row(job).clear();
            spentEarlier.remove(job);
            var _ = lead.write(Map.of(), keys);
        }
    }

    private void putIfAbsent(String job, String name, long ageMillis) {
        Brief known = notes.get(job, name);
        if (known == null || known.answered()) {
            var _ = put(job, name, new Note(ageMillis, Protocols.VERSION, null));
        }
    }

    private CompletableFuture<Void> put(String job, String name, Note note) {
        notes.put(job, name, Brief.of(note));
        return lead.write(Map.of(keyOf(job, name), Records.write(note)), Set.of());
    }

    private Optional<Note> read(String key) {
        return lead.get(key).map(bytes -> Records.read(bytes, Note.class));
    }

    private static String keyOf(String job, String name) {
        return PREFIX + job + "/" + name;
    }
}
