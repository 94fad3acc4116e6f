package org.reachline.explore.coordinator;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.Assignment;
import org.reachline.explore.group.Actor;
import org.reachline.explore.group.FileFinder;
import org.reachline.explore.group.SearchSession;
import org.reachline.explore.message.Note;
import org.reachline.explore.message.ReaderPatience;
import org.reachline.explore.message.StoredFile;
import org.reachline.platform.transport.Peer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the checkpoint to resume, and remembers what turned out to be lost. Used by the coordinator's thread. */
final class CheckpointChooser {
    private static final Logger LOG = LoggerFactory.getLogger(CheckpointChooser.class);

    /** Between these, a silent node is waited for about as long as it would take to redo the work. */
    private static final long LEAST_PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(30);

    private static final long MOST_PATIENCE_NANOS = TimeUnit.MINUTES.toNanos(2);

    private final SearchSession session;
    private final Actor coordinator;
    private final Checkpoints checkpoints;
    private final Supplier<List<Assignment.Member>> members;
    private final Set<Pointer> unusable = new HashSet<>();
    private final Set<String> lostFiles = new HashSet<>();
    private final Set<Peer> givenUp = new LinkedHashSet<>();
    private Map<String, Long> absentMillis;
    private long patienceNanos;
    private @Nullable FileFinder finder;

    /** That of a start without a checkpoint, unless the space chooses it. */
    private Optional<byte[]> firstEncoding = Optional.empty();

    CheckpointChooser(
            SearchSession session,
            Actor coordinator,
            Checkpoints checkpoints,
            Supplier<List<Assignment.Member>> members,
            Map<String, Long> absentMillis) {
        this.absentMillis = absentMillis;
        this.session = session;
        this.coordinator = coordinator;
        this.checkpoints = checkpoints;
        this.members = members;
    }

    /** Gives the newest checkpoint that is not known to be damaged, or the empty one. */
    void findNewest(Consumer<Manifest> then) {

        checkpoints.committed().stream()
                .filter(pointer -> !unusable.contains(pointer))
                .findFirst()
                .ifPresentOrElse(pointer -> read(pointer, then), () -> {
                    noteBasis("nothing");
                    then.accept(Manifest.empty(
                            firstEncoding.orElseGet(() -> session.space().chooseEncoding())));
                });
    }

    /** Notes that the search starts again under an encoding, since the earlier ones do not fit. It then returns to none of their checkpoints. */
    void startAfresh(byte[] encoding) {
        unusable.addAll(checkpoints.committed());
        firstEncoding = Optional.of(encoding);
    }

    /** Gives the best use of the mustered workers, or nothing if that is to dismiss them. */
    void planRepair(Muster muster, Consumer<Optional<RepairPlan>> then) {
        ReaderPatience none = new ReaderPatience(0, List.of(), absentMillis);
        Consumer<Optional<Checkpoints.Saved>> choose = newest -> {
            Optional<RepairPlan> plan = new RepairChoice(session.space(), muster, newest, patience()).choose();
            plan.flatMap(RepairPlan::checkpoint)
                    .ifPresent(saved -> noteBasis(saved.pointer().id().manifest()));
            then.accept(plan);
        };
        if (checkpoints.committed().isEmpty() || muster.reports().isEmpty()) {
            choose.accept(Optional.empty());
            return;
        }
        Pointer pointer = checkpoints.committed().getFirst();
        choosePatienceFor(pointer);
        finder = new FileFinder(
                session,
                coordinator,
                none,
                members.get().stream().map(Assignment.Member::peer).toList());
        finder.find(
                pointer.manifest(),
                bytes -> {
                    Manifest manifest = Manifest.read(bytes);
                    checkpoints.learn(pointer, manifest);
                    // Its lost copies are then made again, whether or not the repair uses it.
                    checkpoints.resume(pointer, manifest);
                    choose.accept(checkpoints.basis());
                },
                () -> choose.accept(Optional.empty()));
    }

    /** Gives a stranded checkpoint whose holders are back, if it is whole. */
    void returnTo(Pointer pointer, Consumer<Manifest> then) {
        lostFiles.clear();
        givenUp.clear();
        absentMillis = Map.of();
        read(pointer, then);
    }

    /** Returns the patience for the files of the checkpoint that was found last. */
    ReaderPatience patience() {
        return new ReaderPatience(patienceNanos, List.copyOf(givenUp), absentMillis);
    }

    void record(Note.Lost lost) {
        lostFiles.add(lost.file());
        givenUp.addAll(lost.silent());
    }

    void advance() {
        if (finder != null) {
            finder.advance();
        }
    }

    /** The audit compares this line with those of the checkpoints that were saved. */
    private void noteBasis(String basis) {
        LOG.debug("Run {} in attempt {} starts from {}", session.run(), session.attempt(), basis);
    }

    private void choosePatienceFor(Pointer pointer) {
        int threads =
                members.get().stream().mapToInt(Assignment.Member::threads).sum();
        patienceNanos =
                Math.clamp(pointer.busyNanos() / Math.max(1, threads), LEAST_PATIENCE_NANOS, MOST_PATIENCE_NANOS);
    }

    private void read(Pointer pointer, Consumer<Manifest> then) {
        List<Assignment.Member> group = members.get();
        choosePatienceFor(pointer);
        FileFinder reading = new FileFinder(
                session,
                coordinator,
                patience(),
                group.stream().map(Assignment.Member::peer).toList());
        Consumer<StoredFile> tryOlder = missing -> {
            givenUp.addAll(reading.givenUp());
            List<String> silent = missing.holders().stream()
                    .map(Peer::name)
                    .filter(name ->
                            givenUp.stream().anyMatch(peer -> peer.name().equals(name)))
                    .toList();
            if (silent.isEmpty()) {
                LOG.warn("checkpoint {} is damaged or lost", pointer.id().manifest());
                checkpoints.writeOff(pointer);
            } else {
                LOG.warn(
                        "checkpoint {} is set aside while {} do not answer",
                        pointer.id().manifest(),
                        silent);
                checkpoints.strand(pointer, missing);
            }
            unusable.add(pointer);
            findNewest(then);
        };
        finder = reading;
        reading.find(
                pointer.manifest(),
                bytes -> {
                    Manifest manifest = Manifest.read(bytes);
                    checkpoints.learn(pointer, manifest);
                    Optional<StoredFile> missing = manifest.files().stream()
                            .filter(file -> lostFiles.contains(file.name()))
                            .findFirst();
                    if (missing.isPresent()) {
                        tryOlder.accept(missing.orElseThrow());
                    } else {
                        noteBasis(pointer.id().manifest());
                        checkpoints.resume(pointer, manifest);
                        then.accept(manifest);
                    }
                },
                () -> tryOlder.accept(pointer.manifest()));
    }
}
