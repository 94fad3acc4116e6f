package org.reachline.explore.coordinator;

import static com.google.common.base.Preconditions.checkState;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.CheckpointLog;
import org.reachline.explore.group.Actor;
import org.reachline.explore.group.CopyTargets;
import org.reachline.explore.group.RunFiles;
import org.reachline.explore.group.SearchSession;
import org.reachline.explore.message.CheckpointId;
import org.reachline.explore.message.Note;
import org.reachline.explore.message.SearchParty;
import org.reachline.explore.message.StoredFile;
import org.reachline.explore.message.Sweep;
import org.reachline.explore.message.WaveOrder;
import org.reachline.explore.message.WaveReport;
import org.reachline.explore.shard.Sample;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.transport.Peer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves a run's checkpoints. A manifest is written once all its files are durable, and committed once it is durable
 * itself. Each new checkpoint deletes all but the two before it, and the stranded ones that it has not overtaken. Used by the coordinator's thread.
 */
final class Checkpoints {
    private static final Logger LOG = LoggerFactory.getLogger(Checkpoints.class);

    private final SearchSession session;
    private final Actor coordinator;
    private final CheckpointLog log;
    private final Supplier<List<SearchParty>> workers;
    private final Deque<Pointer> committed;
    private final Map<Pointer, List<StoredFile>> filesOf = new HashMap<>();

    /** Log files that no checkpoint has, of workers that own nothing. Once they own shards again, they list them again. */
    private final Set<StoredFile> idleLogs = new LinkedHashSet<>();

    /** The prefixes of the logs that the owners have brought from earlier attempts. No committed checkpoint need have them yet. */
    private List<String> earlierLogs = List.of();

    /** The furthest first. Every new entry of the log names them, so that they outlast the attempt. */
    private final List<Pointer.Stranded> stranded = new ArrayList<>();

    /** A commit that failed may yet have taken effect, and a later attempt may be reading it. */
    private @Nullable CheckpointId inDoubt;

    /** The one that the search has last saved or resumed. */
    private @Nullable Saved basis;

    /** The deletions by which it has made room on the disks. */
    private @Nullable CompletableFuture<Void> madeRoom;

    /** The run's states need all of its room on the disks. */
    private boolean forgone;

    private boolean lostSeveral;
    private boolean deletionDue;
    private Runnable afterCommit = () -> {};
    private @Nullable Draft draft;
    private boolean announced;
    private boolean committing;
    private int lastNumber;

    /** A committed checkpoint. */
    record Saved(Pointer pointer, Manifest manifest) {}

    /** A checkpoint whose files are on their way, and those that each owner has saved so far. */
    private record Draft(
            CheckpointId id,
            Manifest manifest,
            List<SearchParty> owners,
            List<Note.Saved> parts,
            List<Sample> weights) {}

    Checkpoints(SearchSession session, Actor coordinator, CheckpointLog log, Supplier<List<SearchParty>> workers) {
        this.workers = workers;
        this.session = session;
        this.coordinator = coordinator;
        this.log = log;
        committed = new ArrayDeque<>(Pointer.readAll(log.entries()));
        if (!committed.isEmpty()) {
            stranded.addAll(committed.getFirst().stranded());
        }
    }

    List<Pointer.Stranded> stranded() {
        return List.copyOf(stranded);
    }

    /** Keeps a checkpoint whose holders may yet return. */
    void strand(Pointer pointer, StoredFile missing) {
        writeOff(pointer);
        stranded.add(pointer.strandedBy(missing));
        stranded.sort(Comparator.comparingLong(one -> -one.pointer().states()));
        if (stranded.size() > CheckpointLog.KEPT) {
            stranded.removeLast();
        }
    }

    /** Notes that a checkpoint cannot be read. */
    void writeOff(Pointer pointer) {
        stranded.removeIf(one -> one.pointer().manifest().equals(pointer.manifest()));
        if (basis != null && basis.pointer().equals(pointer)) {
            basis = null;
        }
    }

    /** Returns the checkpoints whose files are kept, newest first. */
    List<Pointer> committed() {
        return List.copyOf(committed);
    }

    /** Takes note of a committed checkpoint's files, so as to delete them in time. */
    void learn(Pointer pointer, Manifest manifest) {
        filesOf.put(pointer, manifest.files());
    }

    /** Notes that the search goes on from a checkpoint. Its files stay until a newer one is committed, however old it is. */
    void resume(Pointer pointer, Manifest manifest) {
        basis = new Saved(pointer, manifest);
    }

    /** The owners go on with these logs after a repair. */
    void keepLogs(List<String> prefixes) {
        earlierLogs = prefixes;
    }

    /** The last fault has taken more than one node. */
    void noteSeveralLost() {
        lostSeveral = true;
    }

    /** Whether that is so, or an earlier attempt has prepared for it. */
    boolean expectsSeveralLosses() {
        return lostSeveral || (basis != null && CopyCount.isMostIn(basis.manifest()));
    }

    /** Returns the checkpoint that the search stands on. */
    Optional<Saved> basis() {
        return Optional.ofNullable(basis);
    }

    /** Commits a checkpoint again, with a manifest that names other holders. */
    void recommit(Saved saved, Manifest mended, List<Peer> targets) {
        checkState(!busy(), "a checkpoint is under way");
        CheckpointId id = saved.pointer().id();
        write(id, id.manifestBy(new CheckpointId(session.attempt(), ++lastNumber)), mended, targets);
    }

    /** Whether a checkpoint is announced or begun, and neither committed nor given up. */
    boolean busy() {
        return announced || draft != null || committing;
    }

    /** Keeps all others out while the owners are brought to the cut at which a checkpoint will {@link #begin}. */
    void announce() {
        checkState(!busy(), "a checkpoint is under way");
        announced = true;
    }

    /** The workers that were to save a checkpoint are gone. */
    void abandonDraft() {
        announced = false;
        draft = null;
    }

    /** Begins a checkpoint of some owners' files, and returns their order. The manifest has all else. */
    WaveOrder.Save begin(Manifest manifest, WaveOrder.Assign assignment, int copies) {
        List<SearchParty> owners = assignment.owners();
        announced = false;
        checkState(!busy(), "a checkpoint is under way");
        CheckpointId id = new CheckpointId(session.attempt(), ++lastNumber);
        draft = new Draft(id, manifest.savedBy(id, assignment), owners, new ArrayList<>(), new ArrayList<>());
        return new WaveOrder.Save(
                id.number(), collectGarbage(id, SearchParty.nodesOf(owners), CheckpointLog.KEPT - 1), copies);
    }

    /**
     * Gives up the draft, and deletes the checkpoints before the one that the search stands on, since they take of the run's room on
     * the disks. Returns whether it has, which is once at most.
     */
    boolean makeRoom() {
        if (madeRoom != null
                || committing
                || basis == null
                || !committed.contains(basis.pointer())
                || basis.pointer().equals(committed.getLast())) {
            return false;
        }
        abandonDraft();
        sweep(SearchParty.nodesOf(workers.get()), 1);
        return true;
    }

    /** Decides to do without checkpoints for the rest of the attempt. Returns whether that may make room, which is once at most. */
    boolean forgo() {
        if (forgone || (committed.isEmpty() && lastNumber == 0)) {
            return false;
        }
        forgone = true;
        deletionDue = true;
        return true;
    }

    boolean forgone() {
        return forgone;
    }

    /** The log gives them up first. It refuses if a later attempt has begun, which may stand on one. */
    private void deleteAll(List<Peer> nodes, Runnable then) {
        committing = true;
        coordinator.await(
                log.commit(new byte[0]),
                _ -> {
                    LOG.info(
                            "Run {} gives up its checkpoints and starts over, since its states need their room",
                            session.run());
                    committing = false;
                    basis = null;
                    inDoubt = null;
                    earlierLogs = List.of();
                    stranded.clear();
                    sweep(nodes, 0);
                    onceRoomIsMade(nodes, then);
                },
                cause -> {
                    LOG.warn("the checkpoints were not given up: {}", cause.toString());
                    committing = false;
                    then.run();
                });
    }

    private void sweep(List<Peer> nodes, int mostKept) {
        Sweep sweep = collectGarbage(new CheckpointId(session.attempt(), lastNumber + 1), nodes, mostKept);
        madeRoom = CompletableFuture.allOf(
                nodes.stream().map(node -> session.files().sweep(node, sweep)).toArray(CompletableFuture<?>[]::new));
    }

    /** Runs something once what {@link #makeRoom} or {@link #forgo} have given up is deleted from some nodes, whose workers have left. */
    void onceRoomIsMade(List<Peer> nodes, Runnable then) {
        if (deletionDue && committing) {
            onceCommitHasEnded(() -> onceRoomIsMade(nodes, then));
        } else if (deletionDue) {
            deletionDue = false;
            deleteAll(nodes, then);
        } else if (madeRoom == null) {
            then.run();
        } else {
            coordinator.await(madeRoom, _ -> then.run(), _ -> then.run());
        }
    }

    /** Runs something once no checkpoint whose files are all saved is still on its way into the log. */
    void onceCommitHasEnded(Runnable then) {
        if (committing) {
            afterCommit = then;
        } else {
            then.run();
        }
    }

    /** Returns the sweep for the owners' nodes, and deals with the garbage that they would miss. */
    private Sweep collectGarbage(CheckpointId next, List<Peer> ownersNodes, int mostKept) {
        Set<StoredFile> superseded = new LinkedHashSet<>(idleLogs);
        idleLogs.clear();
        while (committed.size() > mostKept && (basis == null || !basis.pointer().equals(committed.getLast()))) {
            Pointer old = committed.removeLast();
            superseded.add(old.manifest());
            superseded.addAll(Objects.requireNonNullElse(filesOf.remove(old), List.of()));
        }
        List<Pointer> kept = Stream.concat(committed.stream(), stranded.stream().map(Pointer.Stranded::pointer))
                .toList();
        // A file that was copied again has other holders in later checkpoints.
        Set<String> needed = filesOf.values().stream()
                .flatMap(List::stream)
                .map(StoredFile::name)
                .collect(Collectors.toSet());
        superseded.removeIf(file -> needed.contains(file.name()));
        // Until a checkpoint is committed, a later attempt may go on with the tables and the logs of any earlier one.
        Stream<CheckpointId> keptIds = kept.isEmpty() && mostKept > 0
                ? Stream.of(CheckpointId.BEFORE_ALL)
                : kept.stream().map(Pointer::id);
        Sweep sweep = new Sweep(
                next,
                Stream.concat(keptIds, Stream.ofNullable(inDoubt)).toList(),
                Stream.concat(earlierLogs.stream(), kept.stream().flatMap(one -> one.earlierLogs().stream()))
                        .distinct()
                        .toList());
        Set<Peer> others = new LinkedHashSet<>(session.plan().spares());
        others.add(session.environment().self());
        List<String> liveLogs = Stream.concat(
                        earlierLogs.stream(),
                        workers.get().stream().map(seat -> CheckpointId.logPrefix(session.attempt(), seat.number())))
                .toList();
        for (StoredFile file : superseded) {
            others.addAll(file.holders());
            if (liveLogs.stream().anyMatch(file.name()::startsWith)) {
                idleLogs.add(file);
            } else if (!sweep.removes(file.name())
                    && stranded.isEmpty()
                    && filesOf.keySet().containsAll(committed)) {
                // It is from the log of a worker that has left.
                session.files().delete(file.name(), file.holders());
            }
        }
        ownersNodes.forEach(others::remove);
        for (Peer node : others) {
            // The next sweep finds what stays behind.
            var _ = session.files().sweep(node, sweep);
        }
        return sweep;
    }

    /** Takes note of the files that workers have saved. */
    void record(WaveReport status) {
        for (Note note : status.notes()) {
            Draft current = draft;
            if (current == null) {
                return;
            }
            if (note instanceof Note.NotSaved(int number, String cause)
                    && number == current.id().number()) {
                LOG.warn("a checkpoint was not saved: {}", cause);
                draft = null;
            } else if (note instanceof Note.Saved saved
                    && saved.checkpoint() == current.id().number()) {
                add(current, saved);
            } else if (note instanceof Note.Weighed(Sample weights)) {
                current.weights().add(weights);
            }
        }
    }

    private void add(Draft current, Note.Saved saved) {
        current.parts().add(saved);
        if (current.parts().size() == current.owners().size()) {
            draft = null;
            write(current);
        }
    }

    private void write(Draft whole) {
        Manifest manifest = whole.manifest().withParts(whole.parts(), whole.weights());
        write(
                whole.id(),
                whole.id().manifest(),
                manifest,
                CopyTargets.of(session.environment().self(), whole.owners(), session.plan()));
    }

    private void write(CheckpointId id, String name, Manifest manifest, List<Peer> targets) {
        committing = true;
        RunFiles files = session.files();
        int copies = CopyCount.ofManifest(workers.get(), manifest.busyNanos(), expectsSeveralLosses());
        List<Pointer.Stranded> ahead = stranded.stream()
                .filter(one -> one.pointer().states() >= manifest.states())
                .toList();
        CompletableFuture<Pointer> saved = files.write(name, manifest.toBytes())
                .thenCompose(_ -> files.secure(name, targets, List.of(), copies))
                .thenApply(holders -> new Pointer(
                        Pointer.format(),
                        id,
                        new StoredFile(name, holders),
                        manifest.busyNanos(),
                        manifest.states(),
                        ahead,
                        manifest.logsBefore(id.attempt())));
        coordinator.await(saved, pointer -> commit(pointer, manifest), this::giveUp);
    }

    private void commit(Pointer pointer, Manifest manifest) {
        inDoubt = pointer.id();
        coordinator.await(
                log.commit(Cbor.write(pointer)),
                _ -> {
                    LOG.debug(
                            "Run {} in attempt {} committed {}",
                            session.run(),
                            session.attempt(),
                            pointer.id().manifest());
                    inDoubt = null;
                    learn(pointer, manifest);
                    committed.push(pointer);
                    stranded.removeIf(one -> one.pointer().states() < pointer.states());
                    resume(pointer, manifest);
                    endCommit();
                },
                this::giveUp);
    }

    private void giveUp(Throwable cause) {
        LOG.warn("a checkpoint was not saved: {}", cause.toString());
        endCommit();
    }

    private void endCommit() {
        committing = false;
        Runnable waiting = afterCommit;
        afterCommit = () -> {};
        waiting.run();
    }
}
