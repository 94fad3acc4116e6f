package org.reachline.explore.coordinator;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.Assignment;
import org.reachline.explore.Exploration;
import org.reachline.explore.group.Silence;
import org.reachline.explore.message.SearchMessage;
import org.reachline.explore.shard.Sighting;
import org.reachline.model.task.ClaimAtHand;
import org.reachline.model.task.ClaimSharing;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Progress;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.transport.Peer;
import org.reachline.states.markings.MarkingDiagram;
import org.reachline.states.part.GraphManifest;

/** All that passes between a coordinator and whoever started it. Thread-safe. */
final class SearchControl implements Exploration {
    private final Coordinator coordinator;
    private final CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    private final CompletableFuture<Outcome> published;
    private final AtomicLong busyWorkerNanos = new AtomicLong();
    private volatile Progress progress = Progress.NONE;
    private volatile @Nullable ClaimAtHand judging;
    private volatile List<Assignment.Member> members;
    private volatile List<Sighting> sightings = List.of();
    private volatile Optional<Outcome> interim = Optional.empty();
    private volatile boolean suspending;
    private volatile boolean faultsExpected;
    private volatile long checkpointMillis;
    private volatile ClaimSharing sharing = ClaimSharing.ALONE;
    private volatile boolean spareCore;
    private volatile boolean markingsWanted;
    private final CompletableFuture<Void> counted = new CompletableFuture<>();
    private volatile Optional<GraphManifest> keptGraph = Optional.empty();
    private volatile List<MarkingDiagram> markings = List.of();

    /** The outcome is held back until {@code freed} completes. */
    SearchControl(Coordinator coordinator, List<Assignment.Member> members, CompletableFuture<Void> freed) {
        this.coordinator = coordinator;
        this.members = members;
        published = freed.thenCompose(_ -> outcome);
    }

    @Override
    public CompletableFuture<Outcome> outcome() {
        return published;
    }

    @Override
    public Progress progress() {
        Progress shown = progress;
        return shown.phase() == Progress.Phase.JUDGING ? shown.withJudging(judging) : shown;
    }

    @Override
    public long workClockNanos() {
        return coordinator.processorNanos() + busyWorkerNanos.get();
    }

    @Override
    public List<Sighting> sightings() {
        return sightings;
    }

    @Override
    public Optional<Outcome> interim() {
        return interim;
    }

    @Override
    public List<MarkingDiagram> markings() {
        return markings;
    }

    @Override
    public Optional<GraphManifest> keptGraph() {
        return keptGraph;
    }

    @Override
    public CompletableFuture<?> counted() {
        return counted;
    }

    void showCounted(Optional<GraphManifest> kept) {
        keptGraph = kept;
        counted.complete(null);
    }

    @Override
    public void wantMarkings() {
        markingsWanted = true;
    }

    @Override
    public void resize(List<Assignment.Member> wanted) {
        members = List.copyOf(wanted);
    }

    @Override
    public void lose(Peer leaver) {
        coordinator.execute(() -> coordinator.lose(leaver));
    }

    @Override
    public void shareClaims(ClaimSharing shared) {
        sharing = shared;
    }

    @Override
    public void offerSpareCore(boolean offered) {
        spareCore = offered;
    }

    @Override
    public void checkpointEvery(long millis) {
        checkpointMillis = millis;
    }

    @Override
    public void expectFaults() {
        faultsExpected = true;
    }

    @Override
    public void suspend() {
        suspending = true;
    }

    @Override
    public void cancel() {
        coordinator.post(SearchMessage.Failure.noVerdict(NoVerdictException.Reason.CANCELLED, "cancelled"));
    }

    List<Assignment.Member> members() {
        return members;
    }

    ClaimSharing sharing() {
        return sharing;
    }

    boolean hasSpareCore() {
        return spareCore;
    }

    boolean wantsMarkings() {
        return markingsWanted;
    }

    long checkpointNanos() {
        return TimeUnit.MILLISECONDS.toNanos(checkpointMillis);
    }

    boolean expectsFaults() {
        return faultsExpected;
    }

    boolean suspending() {
        return suspending;
    }

    void show(Progress shown) {
        progress = shown;
    }

    void showJudging(@Nullable ClaimAtHand claim) {
        judging = claim;
    }

    /** Notes that a worker has computed from one probe to the next. */
    void showBusyWorker() {
        busyWorkerNanos.addAndGet(Silence.PROBE_PAUSE_NANOS);
    }

    void showSightings(List<Sighting> shown) {
        sightings = shown;
    }

    /** Owners that judge anew with more room take no verdicts away meanwhile. */
    void showInterim(Outcome shown) {
        Outcome known = interim.orElse(shown);
        interim = Optional.of(
                known.undecidedClaims() < shown.undecidedClaims()
                        ? known.withVerdictsOf(shown)
                        : shown.withVerdictsOf(known));
    }

    void complete(Outcome answer, List<MarkingDiagram> lists, Optional<GraphManifest> kept) {
        keptGraph = kept;
        markings = lists;
        outcome.complete(answer);
    }

    void fail(RuntimeException failure) {
        outcome.completeExceptionally(failure);
    }
}
