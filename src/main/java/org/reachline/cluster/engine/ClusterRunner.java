package org.reachline.cluster.engine;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.reachline.check.Answer;
import org.reachline.check.CoveringTask;
import org.reachline.check.Result;
import org.reachline.check.TaskRun;
import org.reachline.check.TaskRunner;
import org.reachline.check.VerdictLog;
import org.reachline.check.deciding.ModelBytes;
import org.reachline.check.deciding.QuickCounts;
import org.reachline.check.deciding.WalkOrder;
import org.reachline.check.plan.AssembledRun;
import org.reachline.check.plan.PlannedRace;
import org.reachline.check.plan.Planner;
import org.reachline.check.plan.RunRequest;
import org.reachline.cluster.JobCost;
import org.reachline.cluster.protocol.JobEnding;
import org.reachline.cluster.protocol.LeaderOrder;
import org.reachline.cluster.protocol.Packed;
import org.reachline.cluster.protocol.TaskEnding;
import org.reachline.cluster.protocol.TaskSpec;
import org.reachline.cluster.worker.Engine;
import org.reachline.decide.Decisions;
import org.reachline.explore.shard.Sighting;
import org.reachline.model.Model;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.language.diagnostic.Excerpts;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Estimate;
import org.reachline.model.task.Witness;
import org.reachline.platform.concurrent.Completions;
import org.reachline.platform.concurrent.CpuMeter;
import org.reachline.platform.failure.NoVerdictException;

/**
 * Has one job's tasks answered: from the store if it can, and otherwise by whichever nodes the leader picks.
 * Thread-safe.
 */
public final class ClusterRunner implements TaskRunner {
    /** The scope in which a job asks again if it wants a task's graph, and the run did not keep it. */
    private static final String KEEPING_GRAPH = "keeping the graph";

    /** The deciders start wide on a large model whose job waits only for them, since their first seconds can use many cores. */
    private static final Estimate DECIDING_A_LINE = new Estimate(10_000, 8);

    private static final Estimate WALKING_BRIEFLY = new Estimate(300, 1);
    private static final Estimate WALKING_FURTHER = new Estimate(10_000, 8);

    private static final int LONGEST_SUBJECT = 80;

    private final String job;
    private final Engine.TaskRequests requests;
    private final OpenRequests open;
    private final Planner planner;
    private final Executor lookups;
    private final GraphRetries graphRetries;
    private final CpuMeter meter = new CpuMeter();
    private final Multiset<Integer> unshared = ConcurrentHashMultiset.create();

    /** The runs that are under way, or that a full heap has ended. */
    private final Set<TaskRun> unanswered = ConcurrentHashMap.newKeySet();

    /** The answered requests whose graphs a fault may have cost. */
    private final Set<Scoped> lostGraphs = ConcurrentHashMap.newKeySet();

    /** The requests that the store has answered, at a time when it had their graphs. */
    private final Set<Scoped> reusedGraphs = ConcurrentHashMap.newKeySet();

    /** The requests whose runs have kept their graphs, unless the store had no room. */
    private final Set<Scoped> computedGraphs = ConcurrentHashMap.newKeySet();

    private final Multiset<Scoped> repeats = ConcurrentHashMultiset.create();

    private record Scoped(RunRequest request, String scope) {}

    public ClusterRunner(String job, Engine.TaskRequests requests, Planner planner, Executor lookups) {
        this(job, requests, planner, lookups, GraphRetries.NONE);
    }

    ClusterRunner(
            String job, Engine.TaskRequests requests, Planner planner, Executor lookups, GraphRetries graphRetries) {
        this.graphRetries = graphRetries;
        this.job = job;
        this.requests = requests;
        open = new OpenRequests(requests);
        this.planner = planner;
        this.lookups = meter.metering(lookups);
    }

    /** Returns an executor whose steps count towards the job's processor time. */
    public Executor metering(Executor steps) {
        return meter.metering(steps);
    }

    /** Returns the job's result with its start and its processor time. */
    public Result withCost(Result result) {
        JobCost cost = costOf(result);
        return result.withCost(cost.cpuMillis(), cost.startedMillis());
    }

    JobEnding endingOf(Result result) {
        JobCost cost = costOf(result);
        return JobEnding.of(result.withCost(cost.cpuMillis(), cost.startedMillis()), cost);
    }

    private JobCost costOf(Result result) {
        double savedSeconds =
                result instanceof Result.Judged judged ? judged.work().savedCpuSeconds() : 0;
        return requests.cost().plus(meter.millis(), Math.round(1_000 * savedSeconds));
    }

    @Override
    public TaskRun start(byte[] task, CheckOptions options) {
        return start(task, options, FURTHER_QUESTION, List.of());
    }

    @Override
    public TaskRun start(byte[] task, CheckOptions options, String subject, List<String> claimNames) {
        Scoped whole = new Scoped(RunRequest.exactly(task, options, claimNames), "");
        if (options.keepGraph()) {
            reusedGraphs.add(whole);
        }
        Function<RunRequest, TaskRun> unlessStored = request -> {
            reusedGraphs.remove(whole);
            return ask(request, Excerpts.of(subject, LONGEST_SUBJECT));
        };
        TaskRun run = AssembledRun.start(task, options, claimNames, planner, unlessStored, lookups);
        unanswered.add(run);
        var _ = run.answer().whenComplete((_, failure) -> {
            if (failure != null) {
                reusedGraphs.remove(whole);
            }
            if (failure == null || !isFullHeap(failure)) {
                unanswered.remove(run);
            }
        });
        return run;
    }

    /** A task that may not be shared gets a run of its own, under a name that the job's next driver would choose too. */
    private TaskRun ask(RunRequest request, String subject) {
        String scope = Planner.mayShareResults(request.options())
                ? ""
                : job + "/" + unshared.add(Arrays.hashCode(request.task()), 1);
        RemoteRun run = new RemoteRun(new Scoped(request, scope), subject);
        run.ask(scope);
        return run;
    }

    @Override
    public boolean hasDeciders() {
        return true;
    }

    @Override
    public TaskRun decide(ParsedModel model, CheckOptions options) {
        byte[] task = ModelBytes.of(model);
        Estimate estimate =
                options.verdictsOnly() && !QuickCounts.isSmall(model.model()) ? DECIDING_A_LINE : Estimate.UNKNOWN;
        return decideUnlessStored(
                task,
                TaskSpec.deciding(task, options.reuse(), options.reuse() ? "" : job, estimate, requests.isLocal()));
    }

    @Override
    public TaskRun tryDeciding(ParsedModel model, CheckOptions options) {
        byte[] task = ModelBytes.of(model);
        return decideUnlessStored(
                task, TaskSpec.tryingToDecide(task, options.reuse(), options.reuse() ? "" : job, requests.isLocal()));
    }

    private TaskRun decideUnlessStored(byte[] task, TaskSpec spec) {
        RequestedRun request = new RequestedRun(requests, open);
        lookups.execute(() -> (spec.options().reuse() ? planner.deciders().stored(task) : Optional.<Answer>empty())
                .ifPresentOrElse(
                        request.answer()::complete,
                        () -> request.ask(spec, reply -> request.answer().complete(answerOf(reply)), lookups)));
        return request;
    }

    @Override
    public Optional<TaskRun> walkBriefly(ParsedModel model, CheckOptions options) {
        return walk(ModelBytes.of(model), options.reuse() ? "" : job, WALKING_BRIEFLY, true);
    }

    @Override
    public Optional<TaskRun> walkFurther(ParsedModel model, int number, Decisions known) {
        return walk(new WalkOrder(ModelBytes.of(model), number, known).toBytes(), job, WALKING_FURTHER, false);
    }

    private Optional<TaskRun> walk(byte[] task, String scope, Estimate estimate, boolean needed) {
        RequestedRun request = new RequestedRun(requests, open);
        if (needed) {
            request.confirm();
        }
        request.ask(
                TaskSpec.walking(task, scope, estimate, requests.isLocal()),
                reply -> request.answer().complete(answerOf(reply)),
                lookups);
        return Optional.of(request);
    }

    @Override
    public CompletableFuture<Void> rememberCutOff(ParsedModel model, Decisions known) {
        return CompletableFuture.runAsync(() -> planner.deciders().rememberCutOff(model, known), lookups);
    }

    @Override
    public CompletableFuture<Optional<Decisions>> earlierCutOff(ParsedModel model) {
        return CompletableFuture.supplyAsync(() -> planner.deciders().earlierCutOff(model), lookups);
    }

    @Override
    public CompletableFuture<Optional<Answer>> storedDecisions(ParsedModel model, CheckOptions options) {
        return CompletableFuture.supplyAsync(() -> planner.deciders().stored(model, options), lookups);
    }

    @Override
    public CompletableFuture<Boolean> knowsOfContradictions() {
        return CompletableFuture.supplyAsync(planner.deciders()::knowOfContradictions, lookups);
    }

    @Override
    public CompletableFuture<Void> noteContradiction(ParsedModel model, Decisions runs) {
        return CompletableFuture.runAsync(() -> planner.deciders().noteContradiction(model, runs), lookups);
    }

    VerdictLog verdictLog() {
        return requests.verdictLog();
    }

    @Override
    public CompletableFuture<List<Witness>> trace(byte[] task, List<Sighting> sightings, Duration allowance) {
        return planner.trace(task, sightings, allowance);
    }

    @Override
    public CompletableFuture<Result> withoutRewiredModules(ParsedModel model, Result result) {
        return planner.withoutRewiredModules(model, result);
    }

    @Override
    public CompletableFuture<Boolean> keepGraph(Model model, List<CoveringTask> cover) {
        CompletableFuture<Boolean> kept = new CompletableFuture<>();
        var _ = keepGraph(model, cover, 0, kept).exceptionally(_ -> false).thenAccept(kept::complete);
        return kept;
    }

    private CompletableFuture<Boolean> keepGraph(
            Model model, List<CoveringTask> cover, int retries, CompletableFuture<?> wanted) {
        return planner.keepGraph(model, cover)
                .thenApplyAsync(this::noteLossesUnless, lookups)
                .thenCompose(kept -> kept || retries == GraphRetries.MOST || wanted.isDone() || !suspectsFault()
                        ? CompletableFuture.completedFuture(kept)
                        : CompletableFuture.completedFuture(null)
                                .thenComposeAsync(_ -> repeatLostGraphs(wanted), graphRetries.after(retries, lookups))
                                .thenCompose(_ -> keepGraph(model, cover, retries + 1, wanted)));
    }

    /** Finds the graphs that have left the store since their answers came. One that the job has computed is worth repeating only after a fault. */
    private boolean noteLossesUnless(boolean kept) {
        if (!kept) {
            noteLossesAmong(reusedGraphs);
            if (graphRetries.storeIsDisturbed().getAsBoolean()) {
                noteLossesAmong(computedGraphs);
            }
        }
        return kept;
    }

    private void noteLossesAmong(Set<Scoped> answered) {
        for (Scoped one : List.copyOf(answered)) {
            if (!planner.hasKeptGraph(one.request().task())) {
                answered.remove(one);
                lostGraphs.add(one);
            }
        }
    }

    private boolean suspectsFault() {
        return !lostGraphs.isEmpty() || graphRetries.storeIsDisturbed().getAsBoolean();
    }

    /** The runs end as soon as {@code wanted} is done. */
    private CompletableFuture<Void> repeatLostGraphs(CompletableFuture<?> wanted) {
        List<CompletableFuture<?>> ends = new ArrayList<>();
        for (Scoped lost : wanted.isDone() ? List.<Scoped>of() : List.copyOf(lostGraphs)) {
            RemoteRun run = new RemoteRun(lost, "a graph that was lost");
            var _ = wanted.whenComplete((_, _) -> run.cancel());
            run.confirm();
            run.ask(lost.scope() + "/" + KEEPING_GRAPH + "/" + repeats.add(lost, 1));
            ends.add(run.answer().handle((_, failure) -> failure != null && lostGraphs.remove(lost)));
        }
        return CompletableFuture.allOf(ends.toArray(CompletableFuture<?>[]::new));
    }

    @Override
    public boolean hasWorkedFor(Duration time) {
        return requests.cost().workingMillis() >= time.toMillis();
    }

    @Override
    public long leaderlessMillis() {
        return requests.leaderlessMillis();
    }

    /** Tells whether a task has failed because this node's heap was full, and not that of a node that worked on it. */
    boolean ranOutOfHeap() {
        return unanswered.stream()
                .map(TaskRun::answer)
                .anyMatch(answer -> answer.state() == Future.State.FAILED && isFullHeap(answer.exceptionNow()));
    }

    private static boolean isFullHeap(Throwable failure) {
        return Completions.unwrap(failure) instanceof OutOfMemoryError;
    }

    private static Answer answerOf(LeaderOrder.Reply reply) {
        return switch (reply.ending()) {
            case TaskEnding.Answered answered -> {
                Answer answer = answered.answer().unpack(Answer.class);
                yield reply.shared() ? answer.shared() : answer;
            }
            case TaskEnding.NoVerdict none -> throw none.toException();
            case TaskEnding.Overlapped(Packed task) -> throw new RunRequest.Overlap(task.unpack());
            case TaskEnding.Interrupted(String message, var _) -> throw gaveUp(message);
            case TaskEnding.Crashed(String message) -> throw gaveUp(message);
        };
    }

    /** A run has the options of the job that asked first, even if that one has left it. */
    private static boolean wasAskedForGraph(LeaderOrder.Reply reply) {
        return reply.ending() instanceof TaskEnding.Answered answered && answered.askedForGraph();
    }

    private static NoVerdictException gaveUp(String lastCause) {
        return new NoVerdictException(
                NoVerdictException.Reason.OVER_BUDGET, "gave up after repeated failures; the last: " + lastCause);
    }

    private final class RemoteRun extends RequestedRun {
        private final Scoped origin;
        private final String subject;

        /** The answer of a run that kept no graph. It stands, whatever becomes of the run that is to keep one. */
        private volatile Optional<Answer> withoutGraph = Optional.empty();

        RemoteRun(Scoped origin, String subject) {
            super(requests, open);
            this.subject = subject;
            this.origin = origin;
        }

        void ask(String scope) {
            RunRequest request = origin.request();
            byte[] task = request.task();
            CheckOptions options = request.options();
            TaskSpec plain = TaskSpec.of(task, options, scope, Estimate.UNKNOWN, requests.isLocal());
            Optional<PlannedRace> race = planner.race(task, options);
            TaskSpec spec = race.map(PlannedRace::terms).map(plain::raced).orElse(plain);
            ask(
                    spec.asked(subject, request.claimNames(), request.questions(), request.patient()),
                    reply -> {
                        Answer given = answerOf(reply);
                        if (race.isPresent()
                                && !reply.shared()
                                && reply.ending() instanceof TaskEnding.Answered answered
                                && answered.took() != null) {
                            race.orElseThrow().history().accept(answered.took());
                        }
                        if (!options.keepGraph() || !mayYetKeepGraph(reply, given, task)) {
                            lostGraphs.remove(origin);
                            if (options.keepGraph() && given.outcome().complete()) {
                                computedGraphs.add(origin);
                            }
                            answer().complete(given);
                        } else if (scope.isEmpty()
                                && !graphRetries.storeIsDisturbed().getAsBoolean()) {
                            withoutGraph = Optional.of(given);
                            ask(KEEPING_GRAPH);
                        } else {
                            lostGraphs.add(origin);
                            answer().complete(given);
                        }
                    },
                    lookups);
        }

        private boolean mayYetKeepGraph(LeaderOrder.Reply reply, Answer given, byte[] task) {
            return (!wasAskedForGraph(reply) || graphRetries.storeIsDisturbed().getAsBoolean())
                    && given.outcome().complete()
                    && !planner.hasKeptGraph(task);
        }

        @Override
        void fail(Throwable failure) {
            withoutGraph.ifPresentOrElse(answer()::complete, () -> super.fail(failure));
        }

        @Override
        public synchronized Optional<Answer> interim() {
            return withoutGraph.filter(given -> given.outcome().complete()).or(super::interim);
        }
    }
}
