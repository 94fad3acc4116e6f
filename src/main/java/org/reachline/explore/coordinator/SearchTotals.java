package org.reachline.explore.coordinator;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.EvictingQueue;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.reachline.explore.CheckpointLog;
import org.reachline.explore.message.CheckpointId;
import org.reachline.explore.message.Note;
import org.reachline.explore.message.SearchPast;
import org.reachline.explore.message.TimeAccount;
import org.reachline.explore.message.WaveReport;
import org.reachline.explore.shard.Sighting;
import org.reachline.explore.shard.SightingLog;
import org.reachline.model.Model;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Progress;
import org.reachline.model.task.Share;
import org.reachline.model.task.Work;
import org.reachline.states.graph.Tally;
import org.reachline.states.markings.MarkingDiagram;
import org.reachline.states.part.GraphManifest;
import org.reachline.states.part.PartName;

/** What the coordinator has heard of a run, from its checkpoint on. Used by its thread. */
final class SearchTotals {
    /** A larger count is reported as this much work, so that the work of a whole night still adds up in a long. */
    private static final BigInteger MOST_REPORTED_STATES = BigInteger.TEN.pow(15);

    private final SightingLog sightings = new SightingLog();
    private final List<List<Tally>> tallies = new ArrayList<>();
    private final List<List<MarkingDiagram>> markingLists = new ArrayList<>();
    private final List<PartName> parts = new ArrayList<>();
    private final Queue<SearchPast.Contained> contained = EvictingQueue.create(CheckpointLog.KEPT);
    private final List<String> unread = new ArrayList<>();
    private boolean countsZones;
    private Manifest base = Manifest.empty(new byte[0]);
    private WaveReport latest = WaveReport.NONE;
    private TimeAccount time = TimeAccount.NONE;
    private long heldStates;
    private long mostStates;

    /** What the search had found when it turned to zones. The progress goes on from there. */
    private long statesBeforeZones;

    private int scoutedCores;
    private int writers;
    private long writingNanos;
    private int trialCores;
    private long sentBytes;
    private long receivedBytes;
    private long busyNanos;
    private long networkBytes;

    /** Starts again from a checkpoint. What was sighted stays true. */
    void continueFrom(Manifest manifest, boolean ofZones) {
        base = manifest;
        contained.clear();
        tallies.clear();
        markingLists.clear();
        parts.clear();
        boolean turnsToZones = ofZones && !countsZones;
        countsZones = ofZones;
        statesBeforeZones = turnsToZones ? mostStates : statesBeforeZones;
        mostStates = turnsToZones ? 0 : mostStates;
        heldStates = turnsToZones && manifest.ranges().isEmpty() ? 0 : manifest.states();
        mostStates = Math.max(mostStates, heldStates);
        latest = WaveReport.NONE;
        writers = 0;
        sentBytes = 0;
        receivedBytes = 0;
        busyNanos = manifest.busyNanos();
        networkBytes = manifest.networkBytes();
        manifest.sightings().forEach(this::add);
    }

    /** Takes the answer to any wave. */
    void record(WaveReport status) {
        sentBytes += status.sentBytes();
        receivedBytes += status.receivedBytes();
        busyNanos += status.time().busyNanos();
        time = time.plus(status.time());
        networkBytes += status.networkBytes();
        status.notesOf(Note.Unread.class).forEach(note -> unread.add(note.file()));
        for (Note.Written written : status.notesOf(Note.Written.class)) {
            writers--;
            writingNanos += written.heldNanos();
        }
        status.notesOf(Note.Sighted.class).forEach(note -> add(note.sighting()));
        status.notesOf(Note.Counted.class).forEach(note -> tallies.add(note.tallies()));
        status.notesOf(Note.Listed.class).forEach(note -> markingLists.add(note.markings()));
        status.notesOf(Note.Kept.class).forEach(note -> parts.addAll(note.parts()));
    }

    /** Takes the answer to a wave that reached every owner. */
    void recordWhole(WaveReport status) {
        latest = status;
    }

    void add(Sighting sighting) {
        sightings.add(sighting);
    }

    /** So many owners begin to write a checkpoint. */
    void expectWriters(int count) {
        writers = count;
        writingNanos = 0;
    }

    /** An owner takes in no batch while it writes. */
    boolean anyWriting() {
        return writers > 0;
    }

    /** Returns for how long the last checkpoint's writers have held, added up. */
    long writingNanos() {
        return writingNanos;
    }

    byte[] encoding() {
        return base.encoding();
    }

    long sentBytes() {
        return sentBytes;
    }

    long receivedBytes() {
        return receivedBytes;
    }

    /** Workers count at different times, so this alone does not prove that nothing is in flight. */
    boolean seemsSettled() {
        return latest.unsettled() == 0 && sentBytes == receivedBytes;
    }

    long busyNanos() {
        return busyNanos;
    }

    /** Returns the first sighting of each goal. */
    List<Sighting> sightings() {
        return sightings.list();
    }

    int sighted() {
        return sightings.count();
    }

    /** Returns the sightings of deadlocks and violations, but for some. */
    List<Sighting> faults(List<Goal> passedOver) {
        return sightings.list().stream()
                .filter(sighting -> sighting.goal().kind() != Goal.Kind.EXIT && !passedOver.contains(sighting.goal()))
                .toList();
    }

    /** Returns how many states, or zones, the search has found. */
    long foundWeight() {
        return latest.totalStates();
    }

    /** Returns how many workers have counted their states. */
    int counted() {
        return tallies.size();
    }

    /** Every worker has counted. Returns their lists of markings if each has made its own, and else none. */
    List<MarkingDiagram> markingLists() {
        return markingLists.size() == tallies.size()
                ? markingLists.stream().flatMap(List::stream).toList()
                : List.of();
    }

    /** Every worker has counted. Returns the parts that they have stored, if those hold all states. */
    Optional<GraphManifest> keptGraph(Model model) {
        return Optional.of(GraphManifest.of(model, parts, tallies.size()))
                .filter(graph -> graph.states() == latest.totalStates());
    }

    /** The latest wave has counted no state twice. It may have missed some, as while spilled states are sorted. */
    void keepCount() {
        heldStates = Math.max(heldStates, latest.totalStates());
        mostStates = Math.max(mostStates, heldStates);
    }

    /** Returns the count since the last start. The progress shows the largest of all starts, and so never falls. */
    long heldStates() {
        return heldStates;
    }

    /** The search could use so many cores if it started again. */
    void expectCores(int cores) {
        scoutedCores = cores;
    }

    /** It could use so many under another encoding. */
    void expectCoresForTrial(int cores) {
        trialCores = cores;
    }

    Progress progress(Progress.Phase phase, int usefulCores) {
        return progress(
                phase, Math.max(usefulCores, Math.max(scoutedCores, trialCores)), busyNanos, latest.memoryBytes());
    }

    /** Returns the progress of workers that have been in a phase for some time since they last answered. */
    Progress unanswered(Progress.Phase phase, long unreportedNanos, int usefulCores) {
        return progress(phase, usefulCores, busyNanos + unreportedNanos, latest.memoryBytes());
    }

    private Progress progress(Progress.Phase phase, int usefulCores, long cpuNanos, long memoryBytes) {
        return new Progress(
                        countsZones ? statesBeforeZones + mostStates : mostStates,
                        latest.pendingMarkings(),
                        phase,
                        TimeUnit.NANOSECONDS.toMillis(cpuNanos),
                        usefulCores,
                        memoryBytes,
                        time.inMillis())
                .withZones(countsZones ? mostStates : 0);
    }

    /** Adds time that was spent on paths, and returns the progress. The workers have left, and hold nothing. */
    Progress traced(long nanos) {
        busyNanos += nanos;
        return progress(Progress.Phase.TRACING, 1, busyNanos, 0);
    }

    /** Returns what the owners of an epoch that begins at this consistent cut should remember. */
    SearchPast past(SearchPast.Start start) {
        return new SearchPast(start, sightings(), busyNanos, networkBytes, List.copyOf(contained));
    }

    /** The tables hold at least all states of this checkpoint. */
    void noteContained(CheckpointId checkpoint) {
        noteContained(new SearchPast.Contained(checkpoint));
    }

    void noteContained(SearchPast.Contained checkpoint) {
        contained.add(checkpoint);
    }

    /** Shards have become empty, so the tables no longer contain any checkpoint. */
    void forgetContained() {
        contained.clear();
    }

    boolean anyUnread() {
        return !unread.isEmpty();
    }

    /** Returns the files that a repair could not read since the last call. */
    List<String> takeUnread() {
        List<String> taken = List.copyOf(unread);
        unread.clear();
        return taken;
    }

    /** Returns the manifest of this consistent cut, still without its files. */
    Manifest cut(byte[] shardFunction, boolean handedOver) {
        return new Manifest(
                List.of(),
                List.of(),
                encoding(),
                shardFunction,
                latest.totalStates(),
                latest.pendingWork(),
                sightings(),
                resumedStates(),
                networkBytes,
                busyNanos,
                handedOver);
    }

    /**
     * Returns the manifest of a new start that will soon make up for what it drops. Its progress goes on from the present
     * one. The planner would otherwise take it for a search that finds nothing, and pause it.
     */
    Manifest newStart(byte[] encoding) {
        return newStart(encoding, 0);
    }

    /** Does the same for a search that will soon have this much pending work. */
    Manifest newStart(byte[] encoding, long pendingWork) {
        return new Manifest(
                List.of(),
                List.of(),
                encoding,
                new byte[0],
                latest.totalStates(),
                pendingWork,
                List.of(),
                0,
                networkBytes,
                busyNanos,
                true);
    }

    /** Returns a checkpoint of this run as one of another encoding, which divides the markings in its own way. */
    Manifest goOnFrom(Manifest saved, byte[] encoding) {
        return new Manifest(
                saved.ranges(),
                List.of(),
                encoding,
                new byte[0],
                saved.states(),
                saved.pendingWork(),
                saved.sightings(),
                Math.min(resumedStates(), saved.states()),
                networkBytes,
                busyNanos,
                true);
    }

    /** Once it is counted, that is in states. A checkpoint's zones then stand for the same share of the states as of all zones. */
    Work work() {
        BigInteger counted =
                tallies.stream().flatMap(List::stream).map(Tally::states).reduce(BigInteger.ZERO, BigInteger::add);
        long found = latest.totalStates();
        long explored = Math.max(found, counted.min(MOST_REPORTED_STATES).longValue());
        long resumed = countsZones && found > 0
                ? Math.round(explored * Math.min(1, (double) resumedStates() / found))
                : resumedStates();
        return new Work(explored, 0, 0, 0, resumed, networkBytes);
    }

    /** Returns the work of a run that has taken the states of so many configurations from a kept graph. */
    Work workOfLoading(int configurations) {
        return new Work(0, 0, 0, configurations, 0, networkBytes);
    }

    /** Every worker has counted. The states were counted twice: as they were found, and from the finished sets. */
    List<Share> shares(Model model) {
        List<Share> shares = new ArrayList<>();
        for (int index = 0; index < model.configurations().size(); index++) {
            int configuration = index;
            Tally tally = tallies.stream()
                    .map(ofWorker -> ofWorker.get(configuration))
                    .reduce(Tally::plus)
                    .orElseThrow();
            checkState(
                    tally.weight() == latest.states()[index],
                    "the counts do not add up: %s states were found, and %s counted",
                    latest.states()[index],
                    tally.weight());
            shares.add(tally.toShare(
                    model.configurations().get(index).transitions().size()));
        }
        return shares;
    }

    private long resumedStates() {
        return base.handedOver() ? base.resumedStates() : base.states();
    }
}
