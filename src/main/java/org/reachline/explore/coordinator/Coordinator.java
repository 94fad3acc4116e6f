package org.reachline.explore.coordinator;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.Assignment;
import org.reachline.explore.CheckpointLog;
import org.reachline.explore.Exploration;
import org.reachline.explore.InterruptedAttemptException;
import org.reachline.explore.group.Actor;
import org.reachline.explore.group.SearchSession;
import org.reachline.explore.message.CheckpointId;
import org.reachline.explore.message.Note;
import org.reachline.explore.message.SearchMessage;
import org.reachline.explore.message.SearchParty;
import org.reachline.explore.message.WaveReport;
import org.reachline.explore.shard.Sighting;
import org.reachline.model.State;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.FailureWithWitnesses;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Progress;
import org.reachline.model.task.Share;
import org.reachline.model.task.TraceAllowance;
import org.reachline.model.task.Witness;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.transport.Peer;
import org.slf4j.LoggerFactory;

/**
 * Leads one attempt. It goes on with the tables of the {@link SurvivingOwners} of a fault, or starts workers from the newest usable checkpoint, and new ones from an older checkpoint if files
 * turn out to be lost, or from the beginning if the encoding is outgrown. It also starts new ones if {@link Scouting} finds a better encoding, or the {@link StrandedWatch} a further checkpoint. A {@link SearchController}
 * takes them to the counts, and {@link AfterCount} on
 * from there. It then dismisses them, and finds the paths that are still missing to what they sighted, also if they ended without a
 * verdict. With a core to spare, it begins on those paths during the search.
 */
public final class Coordinator extends Actor {
    /** A search that is over by then was bounded. */
    private static final long PROOF_AFTER_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** To mend a checkpoint takes the time of the holders that a load waits for, and a newer one mostly follows that at once. */
    private static final long LOAD_BEFORE_MENDING_NANOS = TimeUnit.SECONDS.toNanos(15);

    /** The effort for the paths of a search that has no verdict, or has spent its {@link TraceAllowance}. */
    private static final long MOST_VISITS_AFTER_FAILURE = 2_000_000;

    private final SearchSession session;
    private final CheckOptions options;
    private final Waves waves;
    private final WorkerRoster roster;
    private final Checkpoints checkpoints;
    private final CheckpointChooser recovery;
    private final CheckpointMender mender;
    private final StrandedWatch stranded;
    private final SpillPolicy spill;
    private final SearchTotals ledger = new SearchTotals();
    private final SearchControl handle;
    private final Scouting scouting;
    private final EncodingContest contest;
    private final KeptStart kept;
    private final SearchStarts starts;
    private final RoomRemedies remedies;
    private final AttemptOutcome result;
    private final long startNanos;
    private long heardNanos;
    private boolean proofTried;
    private boolean searching = true;

    private @Nullable Runnable restart;
    private @Nullable AfterCount afterCount;

    private @Nullable Paths paths;
    private @Nullable Tracing tracing;

    private @Nullable NoVerdictException noVerdict;

    /** {@code then} gets the witnesses, with the traces that {@code mostVisits} were enough for. */
    private record Tracing(List<Sighting> goals, long mostVisits, Consumer<List<Witness>> then) {}

    private final class AfterSearch implements SearchController.Finish {
        @Override
        public void counted(CountedOwners owners) {
            if (!owners.searchBackward()) {
                paths().fallBackOn(goals -> session.space()
                        .frugalPaths(
                                ledger.encoding(),
                                goals,
                                session.environment().memory(),
                                session.files()
                                        .spillFiles(
                                                CheckpointId.spillPrefix(session.attempt(), SearchParty.COORDINATOR))));
            }
            afterCount = new AfterCount(
                    session, ledger, owners, paths(), result::showInterim, handle, found -> finish(true, found));
            afterCount.start();
        }

        @Override
        public void stopped() {
            finish(false, AfterCount.Findings.NONE);
        }

        @Override
        public void spoilt() {
            restart = () -> recovery.findNewest(starts::startFrom);
        }
    }

    /** The outcome is held back until {@code freed} completes. */
    public Coordinator(SearchSession session, Assignment assignment, CheckpointLog log, CompletableFuture<Void> freed) {
        this.session = session;
        options = assignment.options();
        handle = new SearchControl(this, assignment.members(), freed);
        handle.checkpointEvery(options.checkpointMillis());
        waves = new Waves(session, this, this::record);
        roster = new WorkerRoster(session, waves);
        checkpoints = new Checkpoints(session, this, log, roster::ready);
        mender = new CheckpointMender(session, this, checkpoints, roster::ready);
        stranded = new StrandedWatch(session, this, checkpoints);
        spill = new SpillPolicy(session, assignment.maySpill());
        recovery = new CheckpointChooser(
                session, this, checkpoints, handle::members, assignment.faults().absentMillis());
        scouting = new Scouting(session, ledger, handle);
        contest = new EncodingContest(session, ledger, handle, options);
        kept = new KeptStart(session, waves, handle);
        SearchController.Parts parts =
                new SearchController.Parts(waves, roster, checkpoints, ledger, handle, spill, kept, new AfterSearch());
        starts = new SearchStarts(session, this, options, parts, recovery, scouting, contest, () -> searching);
        remedies = new RoomRemedies(parts, scouting, starts, assignment.faults().lastTry());
        result = new AttemptOutcome(session, parts, this::paths);
        startNanos = session.nanoTime();
        if (!checkpoints.committed().isEmpty()) {
            handle.show(ledger.progress(Progress.Phase.RESTORING, 1));
        }
        execute(assignment.faults().endedAnAttempt() ? starts::afterFault : starts::startWithoutTables);
    }

    public Exploration exploration() {
        return handle;
    }

    /** Every wave passes through the ready workers, so none would be answered while one of them is on a lost node. */
    void lose(Peer node) {
        if (SearchParty.nodesOf(roster.ready()).contains(node) || waves.awaits(node)) {
            receive(SearchMessage.Failure.interrupted("node " + node.name() + " was lost while it left"));
        }
    }

    private void record(WaveReport status) {
        heardNanos = session.nanoTime();
        ledger.record(status);
        checkpoints.record(status);
        contest.record(status);
        if (afterCount != null) {
            afterCount.record(status);
        }
        for (Note note : status.notes()) {
            if (note instanceof Note.Lost lost) {
                recovery.record(lost);
                restart = () -> recovery.findNewest(starts::startFrom);
            } else if (note instanceof Note.PartLost) {
                kept.losePart();
                restart = () -> recovery.findNewest(starts::startFrom);
            } else if (note instanceof Note.Outgrown(State source)) {
                restart = () -> starts.startFrom(Manifest.empty(session.space().widen(ledger.encoding(), source)));
            }
        }
    }

    @Override
    protected void receive(SearchMessage message) {
        switch (message) {
            case SearchMessage.Report report -> waves.accept(report);
            case SearchMessage.Busy busy -> {
                waves.excuseDelay(busy);
                if (busy.computing()) {
                    handle.showBusyWorker();
                }
            }
            // A worker that has had no wave from a coordinator with time to read this is no longer wanted.
            case SearchMessage.Probe _ -> {}
            case SearchMessage.Failure failure -> {
                if (roster.isFormer(failure.sender())) {
                    failure.sightings().forEach(ledger::add);
                } else if (searching || failure.reason() == NoVerdictException.Reason.CANCELLED) {
                    fail(failure);
                }
            }
            default -> giveUp(SearchMessage.Failure.interrupted("aborted").toException());
        }
    }

    @Override
    protected long advance() {
        if (ledger.sighted() > handle.sightings().size()) {
            handle.showSightings(ledger.sightings());
        }
        result.refresh();
        Progress.Phase phase = handle.progress().phase();
        boolean loads = phase == Progress.Phase.PREPARING || phase == Progress.Phase.RESTORING;
        if (!loads || session.nanoTime() - startNanos > LOAD_BEFORE_MENDING_NANOS) {
            mender.advance();
        }
        if (tracing != null) {
            traceSome(tracing);
            return 0;
        }
        recovery.advance();
        if (searching && (phase == Progress.Phase.COUNTING || phase == Progress.Phase.JUDGING)) {
            // A worker answers no poll while it counts one large set.
            handle.show(ledger.unanswered(
                    phase,
                    Math.max(0, waves.workedUntilNanos() - heardNanos),
                    handle.progress().usefulCores()));
        }
        if (searching
                && handle.suspending()
                && (phase == Progress.Phase.RESTORING
                        || (afterCount != null && afterCount.judgesClaims() && !checkpoints.busy()))) {
            throw new InterruptedAttemptException("suspended");
        }
        if (searching && restart != null) {
            restartWith(restart);
        } else if (searching && !proofTried && session.nanoTime() - startNanos > PROOF_AFTER_NANOS) {
            proofTried = true;
            session.space().refuseIfUnbounded();
        }
        stranded.advance();
        if (phase == Progress.Phase.SEARCHING && !roster.ready().isEmpty()) {
            stranded.takeFurtherThan(ledger.heldStates())
                    .ifPresent(further -> restartWith(() -> recovery.returnTo(further, starts::startFrom)));
        }
        long restNanos = waves.advance();
        if (afterCount != null && result.tracesAreOverdue()) {
            afterCount.end();
            return 0;
        }
        if (afterCount != null && afterCount.advance()) {
            return 0;
        }
        boolean trying = contest.advance();
        contest.newStart().ifPresent(start -> restartWith(() -> starts.startFrom(start)));
        if (trying || scouting.advance()) {
            return 0;
        }
        scouting.betterEncoding().ifPresent(this::changeTo);
        return searching && ledger.sighted() > 0 && traceBesideSearch() ? 0 : restNanos;
    }

    /** Returns whether more can be done now. */
    private boolean traceBesideSearch() {
        BooleanSupplier trace = () -> paths().advanceBesideSearch(handle.sightings());
        return (handle.hasSpareCore() || roster.sparesThread(handle.members()))
                ? trace.getAsBoolean()
                : starts.controller()
                        .filter(running -> running.onCoreOfTeam(trace))
                        .isPresent();
    }

    /** A search that has come far saves a checkpoint, and goes on from that. If that fails, an older one will do. */
    private void changeTo(byte[] better) {
        if (scouting.mayStartAfresh()) {
            restartWith(() -> starts.startFrom(ledger.newStart(better)));
        } else if (scouting.suitsCheckpoints()
                && starts.controller().filter(SearchController::saveOutOfTurn).isPresent()
                && !checkpoints.committed().isEmpty()) {
            restartWith(() -> recovery.findNewest(saved -> starts.startFrom(
                    Arrays.equals(saved.encoding(), ledger.encoding())
                            ? ledger.goOnFrom(saved, better)
                            : ledger.newStart(better))));
        }
    }

    private Paths paths() {
        if (paths == null) {
            paths = new Paths(session.space().task(), session.environment().memory());
        }
        return paths;
    }

    private void restartWith(Runnable afterDismissal) {
        restart = null;
        result.reset();
        scouting.stop();
        contest.stop();
        endAfterCount();
        checkpoints.abandonDraft();
        roster.dismissAll(() -> {
            // What the workers noted as they left is of no concern to the new ones.
            restart = null;
            checkpoints.onceCommitHasEnded(afterDismissal);
        });
    }

    /** No worker is needed for the paths, so none is waited for, and no fault of theirs matters any more. */
    private void finish(boolean complete, AfterCount.Findings found) {
        searching = false;
        if (!complete) {
            paths().close();
        }
        List<Share> shares = complete ? ledger.shares(session.space().task().model()) : List.of();
        List<Sighting> goals = complete
                ? ledger.sightings()
                : ledger.faults(options.passedOver()).subList(0, 1);
        boolean ownersSeekPaths = complete && session.space().searchesBackward();
        Optional<Crowding> roomier = remedies.roomOnOtherNodes();
        trace(goals, Long.MAX_VALUE, witnesses -> {
            Outcome outcome = result.outcome(shares, witnesses, found);
            if (complete && remedies.lackOfClaim().isPresent()) {
                handle.showInterim(outcome);
                giveUp(remedies.lackOfClaim().orElseThrow());
            } else if (ownersSeekPaths && result.lacksPaths(outcome) && !result.tracesAreOverdue()) {
                seekPathsAgain(outcome, roomier);
            } else {
                leave();
                handle.complete(
                        outcome,
                        complete ? ledger.markingLists() : List.of(),
                        complete ? ledger.keptGraph(session.space().task().model()) : Optional.empty());
            }
        });
    }

    /**
     * Gives the owners more memory, or the disk, for the paths that are missing. Once this attempt has no more, it fails: only the
     * scheduler knows of other nodes, and of other tasks that hold memory. The job takes the interim outcome if no attempt follows.
     */
    private void seekPathsAgain(Outcome lacking, Optional<Crowding> roomier) {
        handle.showInterim(lacking);
        if (roomier.isPresent() || spill.ranOutOfMemoryAfterCount()) {
            starts.crowding = roomier.orElse(starts.crowding);
            searching = true;
            tracing = null;
            restartWith(() -> recovery.findNewest(starts::startFrom));
        } else {
            giveUp(new FailureWithWitnesses(
                    NoVerdictException.Reason.OUT_OF_MEMORY,
                    "out of memory in the search for traces",
                    lacking.witnesses()));
        }
    }

    @Override
    protected void fail(SearchMessage.Failure failure) {
        if (startsLeaner(failure) || (afterCount != null && afterCount.endsAt(failure))) {
            return;
        }
        RuntimeException cause = failure.toException();
        if (!searching
                || !(cause instanceof NoVerdictException limit)
                || limit.reason() == NoVerdictException.Reason.CANCELLED) {
            giveUp(noVerdict == null ? cause : noVerdict);
            return;
        }
        failure.sightings().forEach(ledger::add);
        session.space().lastResort(ledger.encoding()).ifPresent(spill::fallBackOn);
        if (failure.sender() != SearchParty.COORDINATOR && remedies.goesOnAfter(limit, afterCount)) {
            LoggerFactory.getLogger(Coordinator.class)
                    .debug("going back to the checkpoint for more room: {}", limit.getMessage());
            List<Peer> nodes = SearchParty.nodesOf(roster.ready());
            restartWith(() -> checkpoints.onceRoomIsMade(nodes, () -> {
                if (checkpoints.forgone() && checkpoints.committed().isEmpty()) {
                    recovery.startAfresh(ledger.encoding());
                    starts.startFrom(ledger.newStart(ledger.encoding()));
                } else {
                    recovery.findNewest(starts::startFrom);
                }
            }));
            return;
        }
        Optional<byte[]> other = afterCount == null ? spill.takeLastResort(limit.reason()) : Optional.empty();
        if (other.isPresent()) {
            recovery.startAfresh(other.orElseThrow());
            restartWith(() -> starts.startFrom(ledger.newStart(other.orElseThrow())));
            return;
        }
        searching = false;
        NoVerdictException explained =
                WidestRanges.explain(limit, session.space().task());
        noVerdict = explained;
        paths().close();
        trace(
                ledger.sightings(),
                MOST_VISITS_AFTER_FAILURE,
                witnesses -> giveUp(FailureWithWitnesses.of(explained, witnesses)));
    }

    /** Starts again under a leaner encoding if a worker has run out of memory and there is one, and tells whether it does. */
    private boolean startsLeaner(SearchMessage.Failure failure) {
        if (!searching
                || failure.reason() != NoVerdictException.Reason.OUT_OF_MEMORY
                || failure.sender() == SearchParty.COORDINATOR) {
            return false;
        }
        Optional<byte[]> leaner = session.space().leanerThan(ledger.encoding());
        leaner.ifPresent(encoding -> {
            failure.sightings().forEach(ledger::add);
            restartWith(() -> starts.startFrom(ledger.newStart(encoding)));
        });
        return leaner.isPresent();
    }

    /** Waits briefly for the workers to leave, since those on this node hold the memory that the paths need. */
    private void trace(List<Sighting> goals, long mostVisits, Consumer<List<Witness>> then) {
        scouting.stop();
        contest.stop();
        endAfterCount();
        handle.show(ledger.traced(0));
        Runnable begin = () -> {
            waves.cancelAll();
            tracing = new Tracing(goals, mostVisits, then);
        };
        roster.dismissAll(begin);
        if (tracing == null) {
            waves.after(goals.isEmpty() ? 0 : TimeUnit.SECONDS.toNanos(1), begin);
        }
    }

    private void traceSome(Tracing current) {
        long beforeNanos = session.nanoTime();
        boolean unfinished = paths().advanceAfterSearch(current.goals());
        handle.show(ledger.traced(session.nanoTime() - beforeNanos));
        if (!unfinished
                || paths().visits() > (result.tracesAreOverdue() ? MOST_VISITS_AFTER_FAILURE : current.mostVisits())) {
            current.then().accept(paths().witnesses(current.goals()));
        }
    }

    private void giveUp(RuntimeException cause) {
        List<Witness> found = tracing == null ? List.of() : paths().witnesses(tracing.goals());
        if (cause instanceof InterruptedAttemptException) {
            session.noteInterrupted();
        }
        leave();
        handle.fail(cause instanceof NoVerdictException limit ? FailureWithWitnesses.of(limit, found) : cause);
    }

    private void endAfterCount() {
        if (afterCount != null) {
            afterCount.close();
            afterCount = null;
        }
    }

    private void leave() {
        scouting.stop();
        contest.stop();
        endAfterCount();
        searching = false;
        // After a fault or a suspension, the workers wait to hear whether another attempt wants their tables.
        if (!session.isInterrupted()) {
            roster.dismissAll(() -> {});
        }
        if (paths != null) {
            paths.close();
        }
        end();
    }
}
