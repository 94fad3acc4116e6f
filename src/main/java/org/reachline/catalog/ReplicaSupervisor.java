package org.reachline.catalog;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.reachline.catalog.disk.Copy;
import org.reachline.catalog.disk.DamageException;
import org.reachline.catalog.disk.ReadFailure;
import org.reachline.catalog.disk.Table;
import org.reachline.catalog.guard.Survey;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.catalog.protocol.Departure;
import org.reachline.catalog.protocol.Generations;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.MemberStanding;
import org.reachline.catalog.protocol.Position;
import org.reachline.catalog.protocol.Roster;
import org.reachline.catalog.raft.MemberTuning;
import org.reachline.catalog.raft.Replica;
import org.reachline.catalog.raft.StoredCopy;
import org.reachline.platform.concurrent.SchedulingThread;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Transport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a {@link Replica} running for as long as this node has a copy of the catalog. Thread-safe. Only its one thread
 * touches the folder, and a node without a copy starts neither that thread nor Ratis.
 */
final class ReplicaSupervisor implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaSupervisor.class);
    private static final Duration STEP = Duration.ofMillis(100);
    private static final Duration PAUSE_AFTER_FAILURE = Duration.ofSeconds(1);
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(30);

    private record Run(Replica replica, Surveyor surveyor) {}

    private final Transport transport;
    private final LocalCopyManager custody;
    private final IdleCopy idle;
    private final Fences fences;
    private final MemberTuning tuning;
    private final Function<Replica, Surveyor> surveyors;
    private final ScheduledThreadPoolExecutor thread = new SchedulingThread("catalog-keeper");
    private final AtomicBoolean stepping = new AtomicBoolean();
    private final Set<Peer> callers = ConcurrentHashMap.newKeySet();
    private volatile @Nullable MemberStanding news;
    private volatile @Nullable Run run;
    private volatile long founding;
    private boolean pruned;
    private String lastTrouble = "";

    ReplicaSupervisor(
            Transport transport,
            LocalCopyManager custody,
            IdleCopy idle,
            Fences fences,
            MemberTuning tuning,
            Function<Replica, Surveyor> surveyors) {
        this.transport = transport;
        this.custody = custody;
        this.idle = idle;
        this.fences = fences;
        this.tuning = tuning;
        this.surveyors = surveyors;
        thread.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    }

    void start() {
        if (hasCopy()) {
            wake();
        }
    }

    boolean hasCopy() {
        return custody.hasCopy();
    }

    Optional<Replica> replica() {
        return Optional.ofNullable(run).map(Run::replica);
    }

    /** Returns where this node stands while it cannot start a run, if it can read its files. */
    Optional<MemberStanding> idleStanding() {
        return idle.standing().filter(_ -> run == null);
    }

    byte[] tailAfter(Position end) throws IOException {
        return custody.tailAfter(end);
    }

    /** Tells how many bytes this node has for a new copy, or 0 if it could not run on one. */
    CompletableFuture<Long> probe() {
        return idleStanding().isPresent() ? CompletableFuture.completedFuture(0L) : custody.probe();
    }

    StoredCopy toLend(long generation) throws IOException {
        return custody.toLend(generation);
    }

    /** Keeps this node from acknowledging anything that a new generation would supersede. Waits for no disk. */
    void fence(CatalogRequest.Fence fence) {
        if (hasCopy()) {
            fences.add(fence);
            replica().ifPresent(this::fenceIfCovered);
        }
    }

    /** Tells whether this node is making a generation, or has come as far. */
    boolean founds(long generation) throws IOException {
        return founding == generation || !Generations.isLater(generation, custody.latestGeneration());
    }

    /** Tells where this node stands, also between two runs. The next recovery must rank above one that it waits for. */
    CatalogRequest.Look.Reply look() throws IOException {
        CatalogRequest.Look.Reply reply = lookAtCopy();
        MemberStanding own = reply.standing();
        return own == null
                ? reply
                : new CatalogRequest.Look.Reply(
                        own.notBefore(fences.latestOver(own.roster())), reply.damaged(), reply.callers());
    }

    private CatalogRequest.Look.Reply lookAtCopy() throws IOException {
        Optional<Replica> running =
                replica().filter(replica -> replica.failure().isEmpty());
        if (running.isPresent() || !hasCopy()) {
            Optional<MemberStanding> own = running.map(Replica::syncedStanding);
            Optional<MemberStanding> earlier =
                    own.filter(MemberStanding::holdsLog).isPresent() ? Optional.empty() : superseded();
            return new CatalogRequest.Look.Reply(
                    earlier.or(() -> own).orElse(null),
                    earlier.isPresent(),
                    earlier.isPresent() || own.isEmpty() ? Set.copyOf(callers) : Set.of());
        }
        return idle.look(custody.current());
    }

    /** Takes note of a caller. A later generation than this node's copy supersedes that, and may name the node. */
    void hearOf(MemberStanding caller) {
        Group group = caller.invited();
        idle.hearOf(group);
        if (group.generation() > Group.FIRST_GENERATION) {
            callers.addAll(group.members());
        } else if (caller.holdsLog() && !hasCopy()) {
            callers.add(caller.member());
        }
        boolean matters = replica()
                .map(Replica::roster)
                .map(own -> group.isLaterThan(own.group()) && own.sharesCatalogWith(caller.roster()))
                .orElse(hasCopy() || group.contains(transport.self()));
        if (matters) {
            news = caller;
            wake();
        }
    }

    /** Starts a new generation from all that a copy holds, and tells when that last changed, once it runs. */
    CompletableFuture<Long> restart(CatalogRequest.Restart request) {
        return CompletableFuture.supplyAsync(
                () -> {
                    founding = request.successors().generation();
                    try {
                        return startGeneration(request);
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    } finally {
                        founding = 0;
                    }
                },
                thread);
    }

    @Override
    public void close() {
        thread.shutdown();
        if (!Uninterruptibles.awaitTerminationUninterruptibly(thread, CLOSE_TIMEOUT)) {
            LOG.warn("The catalog is closing in the middle of a step");
        }
        stop();
    }

    private void wake() {
        if (stepping.compareAndSet(false, true)) {
            schedule(Duration.ZERO);
        }
    }

    private void schedule(Duration delay) {
        try {
            var _ = thread.schedule(this::stepAndRepeat, delay.toMillis(), TimeUnit.MILLISECONDS);
        } catch (RejectedExecutionException e) {
            LOG.debug("The catalog is closed", e);
        }
    }

    private void stepAndRepeat() {
        Duration pause = STEP;
        try {
            step();
            if (!hasCopy()) {
                fences.clear();
            }
        } catch (IOException | RuntimeException | OutOfMemoryError e) {
            pause = PAUSE_AFTER_FAILURE;
            if (!lastTrouble.equals(e.toString())) {
                lastTrouble = e.toString();
                LOG.warn("This catalog member is in trouble, and keeps trying: {}", lastTrouble);
            }
        }
        if (hasCopy()) {
            schedule(pause);
        } else {
            stepping.set(false);
        }
    }

    private void step() throws IOException {
        MemberStanding caller = news;
        news = null;
        if (caller != null && custody.isBehind(caller)) {
            stop();
            idle.forget();
            custody.follow(caller);
        }
        Run current = run;
        if (current == null) {
            startRun();
            return;
        }
        Optional<String> failure = current.replica().failure();
        if (failure.isEmpty()) {
            maintain(current);
            return;
        }
        stop();
        if (!current.replica().hasDiverged()) {
            throw new IOException("it starts again from its disk, since " + failure.get());
        }
        custody.noteLostWrites();
        custody.setAside(failure.get());
    }

    private void fenceIfCovered(Replica replica) {
        if (fences.cover(replica.roster())) {
            replica.guard().fence();
        }
    }

    private void maintain(Run current) throws IOException {
        Roster own = current.replica().roster();
        fences.maintain(own);
        if (current.replica().guard().isFenced() && !fences.cover(own)) {
            LOG.info("The recovery that this catalog member waited for was given up");
            stop();
            return;
        }
        Optional<Survey> survey = current.surveyor().survey();
        Optional<Departure> departure = survey.flatMap(Survey::departure);
        Optional<Roster> replacement = survey.flatMap(Survey::replacement);
        Optional<byte[]> tail = survey.flatMap(current.surveyor()::fetchTail);
        if (departure.isPresent()) {
            stop();
            custody.depart(departure.get(), survey.orElseThrow().roster());
        } else if (replacement.isPresent()) {
            stop();
            custody.replace(replacement.get());
        } else if (tail.isPresent()) {
            stop();
            custody.extendLog(survey.orElseThrow().own().last(), tail.get());
        } else {
            current.replica().maintain();
            if (!pruned && current.replica().hasCaughtUp()) {
                pruned = true;
                custody.prune();
            }
        }
    }

    private void startRun() throws IOException {
        Optional<Copy> copy = custody.open();
        if (copy.isEmpty()) {
            idle.forget();
            return;
        }
        fences.load();
        try {
            callers.addAll(custody.giveWayIfMistaken(copy.get()));
            if (!hasCopy()) {
                idle.forget();
                return;
            }
            Replica replica = new Replica(transport, copy.get(), custody.listing(), tuning);
            idle.forget();
            pruned = false;
            run = new Run(replica, surveyors.apply(replica));
            fenceIfCovered(replica);
        } catch (IOException e) {
            idle.noteFailedStart(copy.get(), e);
            if (!idle.canBeReplaced(copy.get())) {
                throw idle.isUnusable()
                        ? new IOException("its copy is damaged, and no better one has answered: " + e.getMessage(), e)
                        : e;
            }
            custody.setAside(String.valueOf(e.getMessage()));
            idle.forget();
        }
    }

    private long startGeneration(CatalogRequest.Restart request) throws IOException {
        Optional<Replica> replica = replica();
        checkState(
                replica.isPresent() || !hasCopy() || idle.isUnusable() || request.lender() != null,
                "this member cannot start on its copy: %s",
                lastTrouble);
        checkState(
                replica.stream().allMatch(old -> request.successors().isLaterThan(old.group())),
                "the catalog has been recovered since");
        MemberStanding own = look().standing();
        checkState(own == null || !request.isOvertakenBy(own), LocalCopyManager.OVERTAKEN);
        MemberStanding lender = request.lender();
        long changedAtMillis = lender == null ? seedFromOwnCopy(request) : seedFrom(lender, request);
        idle.forget();
        wake();
        try {
            startRun();
        } catch (IOException e) {
            LOG.debug("The next step starts the recovered copy again", e);
        }
        return changedAtMillis;
    }

    private long seedFrom(MemberStanding lender, CatalogRequest.Restart request) throws IOException {
        stop();
        return custody.seedFrom(lender, request);
    }

    private long seedFromOwnCopy(CatalogRequest.Restart request) throws IOException {
        Optional<Replica> replica = replica();
        Table table = replica.isPresent()
                ? replica.get().stopWithWholeLog()
                : idle.salvage().orElseGet(custody::emptyTable);
        stop();
        if (table.position().equals(Position.NONE) && superseded().isPresent()) {
            table = custody.superseded().orElseThrow().salvage();
        }
        custody.seed(request, table);
        return table.changedAtMillis();
    }

    /** Returns where a superseded copy stands, if it can be read and holds anything. */
    private Optional<MemberStanding> superseded() throws IOException {
        try {
            Optional<StoredCopy> stored = custody.superseded();
            if (stored.isEmpty()) {
                return Optional.empty();
            }
            // The next recovery must supersede the last one too.
            return Optional.of(stored.get().standing().notBefore(custody.latestGeneration()))
                    .filter(MemberStanding::holdsLog);
        } catch (DamageException | ReadFailure _) {
            return Optional.empty();
        }
    }

    private void stop() {
        Run current = run;
        run = null;
        if (current != null) {
            current.replica().close();
        }
    }
}
