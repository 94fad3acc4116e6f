package org.reachline.check.plan;

import static java.util.Objects.requireNonNull;

import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Answer;
import org.reachline.check.Failures;
import org.reachline.check.RunRole;
import org.reachline.check.Source;
import org.reachline.check.TaskRun;
import org.reachline.compose.Budget;
import org.reachline.compose.ComposedGraph;
import org.reachline.explore.Assignment.Member;
import org.reachline.explore.Exploration;
import org.reachline.explore.shard.Sighting;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Progress;
import org.reachline.model.task.Task;
import org.reachline.model.task.TraceAllowance;
import org.reachline.model.task.Verdict;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.platform.concurrent.StopSignal;
import org.reachline.semantics.step.Nets;
import org.reachline.states.markings.MarkingDiagram;
import org.reachline.states.part.GraphManifest;
import org.reachline.states.symbolic.ClockSetKind;

/**
 * The planner's work on one task by one method, as others see it. It keeps a search on the run's group. Thread-safe, but only the
 * planning thread starts the search or composes.
 */
final class PlannedRun implements TaskRun {
    /** A group of so many cores keeps one of its first node out of the search, to seek paths meanwhile. */
    private static final int LEAST_CORES_TO_SPARE_ONE = 12;

    /** A larger task keeps its composed verdicts without their paths, since exploring it might take hours. */
    static final long MOST_STATES_EXPLORED_FOR_PATHS = 1_000_000_000;

    final RunRole role;
    final SharedVerdicts shared;
    volatile boolean lackedRoomForPaths;

    private final AtomicReference<@Nullable Answer> interim = new AtomicReference<>();
    private final CompletableFuture<Answer> answer = new CompletableFuture<>();
    private final CheckOptions options;

    private final Function<List<Member>, Exploration> explorer;
    private final AtomicLong planningReports = new AtomicLong();
    private final UnreportedWork unreportedPlanning = new UnreportedWork(this::planningNanos);
    private final UnreportedWork unreportedSearch = new UnreportedWork(this::searchNanos);
    private volatile Consumer<GraphManifest> publisher = _ -> {};
    private volatile @Nullable Thread planningThread;
    private volatile List<Member> members;
    private volatile @Nullable Exploration exploration;
    private volatile @Nullable ComposingBudget composition;
    private final StopSignal signal = new StopSignal();
    private volatile boolean suspending;
    private volatile @Nullable Progress tracing;
    private volatile List<Sighting> queried = List.of();
    private @Nullable ComposedGraph composedGraph;
    private boolean graphWanted;

    PlannedRun(
            Supplier<Task> task,
            CheckOptions options,
            RunRole role,
            List<Member> members,
            Function<List<Member>, Exploration> explorer) {
        this.options = options;
        this.role = role;
        this.members = members;
        this.explorer = explorer;
        shared = new SharedVerdicts(role, task);
        // Others may hold the run for long after its end.
        var _ = answer.whenComplete((_, _) -> composedGraph = null);
    }

    @Override
    public CompletableFuture<Answer> answer() {
        return answer;
    }

    @Override
    public void takeVerdicts(List<Verdict> verdicts) {
        shared.offer(verdicts);
    }

    @Override
    public boolean leavesPathsToRival() {
        Answer given = answer.resultNow();
        return lackedRoomForPaths
                && !given.outcome().definitive()
                && !(role.composes() && given.states() > MOST_STATES_EXPLORED_FOR_PATHS);
    }

    /** One piece of work can take longer than a run may go without progress. A restore has none that may. */
    @Override
    public Progress progress() {
        ComposingBudget composing = composition;
        if (composing != null) {
            return composing.progress();
        }
        Exploration started = exploration;
        Progress search = started == null ? Progress.NONE : started.progress();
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
        return search.withUsefulCores(search.phase() == Progress.Phase.TRACING ? 1 : Math.max(1, search.usefulCores()));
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

    /** Takes its method's answer so far, or that of a kept graph. */
    void showInterim(Answer own) {
        Answer shown = own.withOutcome(shared.addedTo(own.outcome()));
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
            started.offerSpareCore(sparesCore());
        }
    }

    @Override
    public Optional<StopSignal> stopSignal() {
        return role.composes() ? Optional.of(signal) : Optional.empty();
    }

    @Override
    public void cancel() {
        signal.cancel();
        stopExploring();
    }

    @Override
    public void suspendComposing() {
        suspending = true;
    }

    boolean isSuspending() {
        return suspending;
    }

    /** Does some of the run's work, which is interrupted when the run is cancelled. */
    <T> T unlessCancelled(Supplier<T> work) {
        try {
            return Interruption.call(signal::stopsHere, work);
        } catch (CancellationException interrupted) {
            throwIfCancelled();
            throw interrupted;
        }
    }

    void throwIfCancelled() {
        if (signal.stopsHere()) {
            throw Failures.cancelled();
        }
    }

    /** Starts the search, and waits for its answer. */
    Answer explore() {
        throwIfCancelled();
        Exploration started = explorer.apply(searchGroup());
        started.shareClaims(shared);
        if (graphWanted) {
            started.wantMarkings();
        }
        synchronized (this) {
            exploration = started;
            resize(members);
        }
        throwIfCancelled();
        // The graph does not wait for the claims, which may never be judged.
        var _ = CompletableFuture.anyOf(started.counted(), started.outcome())
                .exceptionally(_ -> true)
                .join();
        started.keptGraph().ifPresent(publisher);
        return new Answer(shared.addedTo(started.outcome().join()), Source.EXPLORED, List.of());
    }

    /** Says that the calling thread composes from now on. */
    Budget beginComposing(Task task, CountCheckpoints checkpoints, TraceAllowance traces) {
        ComposingBudget budget = new ComposingBudget(this, options, traces);
        if (options.method() == CheckOptions.Method.AUTO && ClockSetKind.hasLongTimers(new Nets(task))) {
            budget.showOnlyFirstState();
        }
        budget.saveTo(checkpoints);
        composition = budget;
        return budget;
    }

    /** Says, before the search starts, that the graph is to be kept whatever that costs. */
    void wantGraph() {
        graphWanted = true;
    }

    /** Takes the graph of a composition that has answered. */
    void composed(ComposedGraph graph) {
        composedGraph = graph;
    }

    /** Returns the markings of whichever method has answered. */
    Supplier<List<MarkingDiagram>> markings() {
        return composedGraph != null ? composedGraph::markings : requireNonNull(exploration)::markings;
    }

    /** Says, before the search starts, who is to get the graph that it stores. */
    void publishGraphTo(Consumer<GraphManifest> taker) {
        publisher = taker;
    }

    void stopExploring() {
        Exploration started = exploration;
        if (started != null && !started.outcome().isDone()) {
            started.cancel();
        }
    }

    /** A search that the user has spread or forced uses all its cores, and one on a single node lends one by itself. */
    private synchronized boolean sparesCore() {
        return Planner.mayShareResults(options)
                && members.size() > 1
                && members.stream().mapToInt(Member::threads).sum() >= LEAST_CORES_TO_SPARE_ONE;
    }

    private synchronized List<Member> searchGroup() {
        if (!sparesCore()) {
            return members;
        }
        List<Member> group = new ArrayList<>(members);
        group.set(
                0,
                new Member(group.getFirst().peer(), Math.max(0, group.getFirst().threads() - 1)));
        return group;
    }
}
