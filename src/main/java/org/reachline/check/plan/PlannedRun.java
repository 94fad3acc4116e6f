package org.reachline.check.plan;

import static java.util.Objects.requireNonNull;

import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Answer;
import org.reachline.check.Failures;
import org.reachline.check.Source;
import org.reachline.check.TaskRun;
import org.reachline.compose.ComponentUse;
import org.reachline.compose.ComposedGraph;
import org.reachline.explore.Assignment.Member;
import org.reachline.explore.Exploration;
import org.reachline.explore.shard.Sighting;
import org.reachline.model.task.ClaimAtHand;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Progress;
import org.reachline.model.task.Work;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.states.markings.MarkingDiagram;
import org.reachline.states.part.GraphManifest;

/**
 * The planner's work on one task, as others see it. It starts at most one search, and keeps that on the run's group.
 * Thread-safe, but only the planning thread starts and steers the search.
 */
final class PlannedRun implements TaskRun {

    private final AtomicReference<@Nullable Answer> interim = new AtomicReference<>();
    private final CompletableFuture<Answer> answer = new CompletableFuture<>();
    private final CompletableFuture<Throwable> outOfRoom = new CompletableFuture<>();
    private final Function<List<Member>, Exploration> explorer;
    private final AtomicLong planningReports = new AtomicLong();
    private final UnreportedWork unreportedPlanning = new UnreportedWork(this::planningNanos);
    private final UnreportedWork unreportedSearch = new UnreportedWork(this::searchNanos);
    private volatile @Nullable Thread planningThread;
    private volatile List<Member> members;
    private volatile @Nullable Exploration exploration;
    private volatile boolean cancelled;
    private final AtomicLong composedNanos = new AtomicLong();
    private final Map<String, ComponentUse> components = new LinkedHashMap<>();
    private volatile boolean composingAlone;
    private volatile @Nullable ClaimAtHand composedClaim;
    private volatile boolean paused;
    private volatile @Nullable Progress tracing;
    private volatile List<Sighting> queried = List.of();
    private volatile int expectedCores = 1;
    private @Nullable ComposedGraph composedGraph;
    private boolean graphWanted;
    private SpareCore spareCore = SpareCore.NONE;

    /** What a core of the first member is kept for, and from which size of the group on. */
    enum SpareCore {
        NONE(Integer.MAX_VALUE),
        FOR_COMPOSITION(2),
        /** To take a core and give it back costs two moves, so a large group keeps it between compositions too. */
        FOR_PATHS(12);

        private final int leastCores;

        SpareCore(int leastCores) {
            this.leastCores = leastCores;
        }
    }

    PlannedRun(List<Member> members, Function<List<Member>, Exploration> explorer) {
        this.members = members;
        this.explorer = explorer;
        // Others may hold the run for long after its end.
        var _ = answer.whenComplete((_, _) -> composedGraph = null);
    }

    @Override
    public CompletableFuture<Answer> answer() {
        return answer;
    }

    @Override
    public CompletableFuture<Throwable> outOfRoom() {
        return outOfRoom;
    }

    /** One piece of work can take longer than a run may go without progress. A restore has none that may. */
    @Override
    public Progress progress() {
        Progress search = searchProgress();
        long searchMillis = unreportedSearch.millisSince(search);
        return reportedProgress(search)
                .plusCpuMillis(unreportedPlanning.millisSince(planningReports.get())
                        + (search.phase() == Progress.Phase.RESTORING ? 0 : searchMillis));
    }

    /** Says that the calling thread does the run's work until it is answered. */
    void planOnThisThread() {
        planningThread = Thread.currentThread();
    }

    private long planningNanos() {
        Thread thread = planningThread;
        return thread == null || answer.isDone()
                ? 0
                : ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId());
    }

    private long searchNanos() {
        Exploration started = exploration;
        return started == null ? 0 : started.workClockNanos();
    }

    private Progress reportedProgress(Progress search) {
        Progress shown = tracing;
        if (shown != null) {
            return shown;
        }
        boolean composing = composingAlone || paused || (exploration == null && composedMillis() > 0);
        int usefulCores = search.phase() == Progress.Phase.TRACING ? 1 : Math.max(expectedCores, search.usefulCores());
        return new Progress(
                search.states(),
                search.frontier(),
                composing ? Progress.Phase.COMPOSING : search.phase(),
                search.cpuMillis() + composedMillis(),
                composingAlone ? 1 : Math.max(composing ? 2 : 1, usefulCores),
                search.memoryBytes(),
                search.time(),
                composing ? composedClaim : search.judging());
    }

    @Override
    public List<Sighting> sightings() {
        Exploration started = exploration;
        return started == null ? queried : started.sightings();
    }

    /** It is the very same answer until a fuller one is known. */
    @Override
    public Optional<Answer> interim() {
        Optional.ofNullable(exploration)
                .flatMap(Exploration::interim)
                .ifPresent(outcome -> showInterim(new Answer(outcome, Source.EXPLORED, List.of())));
        return Optional.ofNullable(interim.get());
    }

    /** Takes one method's answer so far. */
    void showInterim(Answer shown) {
        interim.updateAndGet(held -> held == null ? shown : held.orFuller(shown));
    }

    /** Drops the answer so far, which may be that of a method with a defect. */
    void forgetInterim() {
        interim.set(null);
    }

    /** Takes the goals that a kept graph meets. */
    void showSightings(List<Sighting> found) {
        queried = found;
    }

    Progress searchProgress() {
        Exploration started = exploration;
        return started == null ? Progress.NONE : started.progress();
    }

    /** Says whether the run has no use for more cores than the one that composes. */
    void showComposingAlone(boolean alone) {
        planningReports.incrementAndGet();
        composingAlone = alone;
    }

    void addComposedNanos(long nanos) {
        composedNanos.addAndGet(nanos);
    }

    long composedMillis() {
        return TimeUnit.NANOSECONDS.toMillis(composedNanos.get());
    }

    synchronized void noteComponent(ComponentUse use) {
        components.putIfAbsent(use.instance(), use);
    }

    void showComposedClaim(@Nullable ClaimAtHand claim) {
        composedClaim = claim;
    }

    /** Says that the search will soon have use for this many cores, however narrow it is now. */
    void expectCores(int cores) {
        expectedCores = cores;
    }

    /** Says that the run only looks for paths, and has taken this long over it. */
    void showTracing(long millis) {
        planningReports.incrementAndGet();
        tracing = new Progress(0, 0, Progress.Phase.TRACING, millis, 1, 0);
    }

    void endTracing() {
        tracing = null;
    }

    @Override
    public synchronized void resize(List<Member> group) {
        members = group;
        Exploration started = exploration;
        if (started != null) {
            started.resize(searchGroup());
            started.offerSpareCore(spareCore == SpareCore.FOR_PATHS && cores() >= spareCore.leastCores);
        }
    }

    synchronized void spare(SpareCore use) {
        if (spareCore != use) {
            spareCore = use;
            resize(members);
        }
    }

    int cores() {
        return members.stream().mapToInt(Member::threads).sum();
    }

    @Override
    public void cancel() {
        cancelled = true;
        stopExploring();
    }

    /** Does some of the run's work, which is interrupted when the run is cancelled. */
    <T> T unlessCancelled(Supplier<T> work) {
        try {
            return Interruption.call(() -> cancelled, work);
        } catch (CancellationException interrupted) {
            throwIfCancelled();
            throw interrupted;
        }
    }

    void throwIfCancelled() {
        if (cancelled) {
            throw Failures.cancelled();
        }
    }

    boolean exploring() {
        return exploration != null;
    }

    /** Returns the search, which starts now if it has not. */
    Exploration explore() {
        throwIfCancelled();
        Exploration started = exploration;
        if (started == null) {
            started = explorer.apply(searchGroup());
            if (graphWanted) {
                started.wantMarkings();
            }
            synchronized (this) {
                exploration = started;
                resize(members);
            }
            throwIfCancelled();
        }
        return started;
    }

    void pauseSearch(boolean pause) {
        if (paused != pause) {
            paused = pause;
            explore().pause(pause);
        }
    }

    /** The spaces that a losing composition got to were still built or reused, and tell which modules changed. */
    Answer awaitExploration() {
        Outcome outcome = explore().outcome().join();
        List<ComponentUse> used;
        synchronized (this) {
            used = List.copyOf(components.values());
        }
        long built = used.stream().filter(ComponentUse::built).count();
        Work work = outcome.work().plus(new Work(0, built, used.size() - built, 0, 0, 0));
        return new Answer(outcome.withWork(work), Source.EXPLORED, used);
    }

    /** Says, before the search starts, that the graph is to be kept whatever that costs. */
    void wantGraph() {
        graphWanted = true;
    }

    /** Takes the graph of a composition that has answered. */
    void composed(ComposedGraph graph) {
        composedGraph = graph;
    }

    Optional<ComposedGraph> composedGraph() {
        return Optional.ofNullable(composedGraph);
    }

    /** Returns the markings of whichever method has answered. */
    Supplier<List<MarkingDiagram>> markings() {
        return composedGraph != null ? composedGraph::markings : requireNonNull(exploration)::markings;
    }

    /** Returns the graph that its search has stored. */
    Optional<GraphManifest> keptGraph() {
        return Optional.ofNullable(exploration).flatMap(Exploration::keptGraph);
    }

    void stopExploring() {
        Exploration started = exploration;
        if (started != null && !started.outcome().isDone()) {
            started.cancel();
        }
    }

    private synchronized List<Member> searchGroup() {
        if (cores() < spareCore.leastCores) {
            return members;
        }
        List<Member> group = new ArrayList<>(members);
        group.set(
                0,
                new Member(group.getFirst().peer(), Math.max(0, group.getFirst().threads() - 1)));
        return group;
    }
}
