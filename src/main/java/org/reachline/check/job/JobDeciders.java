package org.reachline.check.job;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Answer;
import org.reachline.check.Failures;
import org.reachline.check.Source;
import org.reachline.check.TaskRun;
import org.reachline.check.TaskRunner;
import org.reachline.check.VerdictLog;
import org.reachline.decide.Board;
import org.reachline.decide.Decisions;
import org.reachline.decide.Ruling;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.VerdictsSoFar;
import org.reachline.platform.failure.OptionalWork;

/**
 * Asks for the deciders' tasks of one job, and posts what they find to its board. Only the job's steps use it, but for
 * {@link #haveStarted}, {@link #areHeardOf} and {@link #withdraw}, which any thread may call.
 */
final class JobDeciders {
    private static final long LOOK_MILLIS = 200;

    /** Spare walks begin once such a period has brought no verdict. */
    private static final long STALLED_MILLIS = 3_000;

    /** A start fails if another job has filled the heap, which passes. */
    private static final int MOST_FAILED_LAUNCHES = 5;

    private final ParsedModel parsed;
    private final CheckOptions options;
    private final TaskRunner runner;
    private final Supplier<Board> board;
    private final Executor steps;
    private final VerdictLog log;

    /** The rulings that the log has, as in {@link Decisions#rulings}. */
    private final Map<Integer, Ruling> logged = new HashMap<>();

    private final CompletableFuture<Void> firstNews = new CompletableFuture<>();
    private final CompletableFuture<Void> withdrawn = new CompletableFuture<>();

    private final SpareWalks spareWalks;
    private final ShownPaths paths = new ShownPaths();

    private volatile boolean started;

    /** The task under way, which is a trial or a whole run. */
    private @Nullable TaskRun running;

    /** Whether a whole run is to follow a trial that leaves something open. */
    private boolean wanted;

    /** Whether the job cannot end without them, so that they compete for cores. */
    private boolean needed;

    private boolean ended;
    private boolean walked;
    private boolean fromStore;
    private long savedMillis;
    private @Nullable VerdictsSoFar shown;
    private @Nullable Answer taken;
    private int failedLaunches;

    /** Is null unless their last task has failed, or was about other questions. */
    private @Nullable String failure;

    /** @param steps runs a step of the job, after which that looks at what has changed here */
    JobDeciders(
            ParsedModel parsed,
            CheckOptions options,
            TaskRunner runner,
            Supplier<Board> board,
            Executor steps,
            VerdictLog log) {
        this.parsed = parsed;
        this.options = options;
        this.runner = runner;
        this.board = board;
        this.steps = steps;
        this.log = log;
        spareWalks = new SpareWalks(parsed, runner, board, steps, this::takeSpareWalks, withdrawn);
        var _ = firstNews.thenRun(this::lookForStall);
    }

    /** Posts what the job's earlier drivers have shown. */
    void recall(List<Decisions> shownEarlier) {
        for (Decisions earlier : shownEarlier) {
            if (earlier.areAbout(board.get())) {
                earlier.postTo(board.get());
                logged.putAll(earlier.rulings());
            }
        }
        show();
    }

    /** Has them work on idle cores for as long as they find verdicts, unless they have started before. */
    void startTrial() {
        if (!started) {
            launch(true);
        }
    }

    /** Has them work to their ends on idle cores. */
    void start() {
        wanted = true;
        if (running == null && !ended) {
            launch(false);
        }
    }

    /** Has them work to their ends, with their full share of cores. */
    void need() {
        needed = true;
        start();
        Optional.ofNullable(running).ifPresent(TaskRun::confirm);
    }

    private void launch(boolean trial) {
        Optional<TaskRun> launched = OptionalWork.attempt(
                "the start of the deciders",
                () -> Optional.of(trial ? runner.tryDeciding(parsed, options) : runner.decide(parsed, options)));
        ended = launched.isEmpty();
        if (ended && ++failedLaunches < MOST_FAILED_LAUNCHES) {
            CompletableFuture.delayedExecutor(STALLED_MILLIS, TimeUnit.MILLISECONDS, steps)
                    .execute(() -> launch(trial && !wanted));
        }
        launched.ifPresent(run -> {
            started = true;
            running = run;
            var _ = withdrawn.thenRun(run::cancel);
            if (needed) {
                run.confirm();
            }
            var _ = run.answer()
                    .whenComplete((answer, thrown) -> steps.execute(() -> {
                        failure = thrown == null || Failures.isCancellation(thrown)
                                ? null
                                : Failures.cause(thrown).getMessage();
                        (thrown == null ? Optional.of(answer) : run.interim()).ifPresent(this::take);
                        noteEnd(trial);
                    }));
            lookAgainAt(run);
        });
    }

    private void noteEnd(boolean ofTrial) {
        running = null;
        ended = !ofTrial || board.get().isDecided();
        if (wanted) {
            start();
        }
    }

    /** In a night, this tells of each revision's plain bugs before most proofs have begun. */
    void walkIfQueued() {
        if (areHeardOf() || ended) {
            return;
        }
        OptionalWork.attempt("the first walks", () -> runner.walkBriefly(parsed, options))
                .ifPresent(run -> {
                    var _ = CompletableFuture.anyOf(withdrawn, firstNews).thenRun(run::cancel);
                    var _ = run.answer()
                            .thenAccept(answer -> steps.execute(() -> {
                                walked = true;
                                post(requireNonNull(answer.decisions()));
                            }));
                });
    }

    private void lookForStall() {
        if (needed) {
            spareWalks.look();
        }
        if (!withdrawn.isDone() && !board.get().isDecided()) {
            CompletableFuture.delayedExecutor(STALLED_MILLIS, TimeUnit.MILLISECONDS, steps)
                    .execute(this::lookForStall);
        }
    }

    /** The deciders do not hear of these failures, and would go on trying to prove what is false. */
    private void takeSpareWalks(Decisions found) {
        boolean wasDecided = board.get().isDecided();
        post(found);
        if (!wasDecided && board.get().isDecided()) {
            takeInterim();
            Optional.ofNullable(running).ifPresent(TaskRun::cancel);
        }
    }

    private void lookAgainAt(TaskRun run) {
        CompletableFuture.delayedExecutor(LOOK_MILLIS, TimeUnit.MILLISECONDS, steps)
                .execute(() -> {
                    if (run.equals(running)) {
                        takeInterim();
                        lookAgainAt(run);
                    }
                });
    }

    void takeInterim() {
        Optional.ofNullable(running)
                .flatMap(TaskRun::interim)
                .filter(interim -> !interim.equals(taken))
                .ifPresent(this::take);
    }

    void take(Answer answer) {
        taken = answer;
        post(requireNonNull(answer.decisions()));
        fromStore = answer.source() == Source.STORED;
        savedMillis = answer.outcome().work().savedMillis();
        firstNews.complete(null);
    }

    void post(Decisions decisions) {
        if (!decisions.areAbout(board.get())) {
            failure = "another build of Reachline has run them, and has listed other questions";
        }
        if (!board.get().hasFinding() && decisions.postShortestFindingTo(board.get())) {
            show();
        }
        if (!options.failFast() || !board.get().hasFinding() || decisions.distrusted()) {
            decisions.postTo(board.get());
            show();
        }
    }

    /** Has the job's progress show what its board holds. */
    void show() {
        VerdictsSoFar known = new QuestionNames(board.get().questions()).summaryOf(board.get());
        if (!known.equals(shown)) {
            shown = known;
            Decisions news = Decisions.newOn(board.get(), logged);
            logged.putAll(news.rulings());
            log.show(known, new VerdictLog.News(news, paths.of(board.get().questions(), news)));
        }
    }

    /** Runs an action within the step that first {@link #take takes} an answer. */
    void whenFirstHeardOf(Runnable action) {
        var _ = firstNews.thenRun(action);
    }

    /** Returns why they have ended before their budgets were spent, if they have. */
    Optional<String> failure() {
        return Optional.ofNullable(failure);
    }

    boolean haveStarted() {
        return started;
    }

    /** Whether they will post no more. */
    boolean haveEnded() {
        return ended;
    }

    /** Whether their trial has left something open, and no whole run has followed. */
    boolean haveEndedOnlyTheirTrial() {
        return started && running == null && !ended;
    }

    /** Whether an answer of theirs is on the board. That of the brief walks does not count. */
    boolean areHeardOf() {
        return firstNews.isDone();
    }

    /** Whether the answer of the brief walks is on the board. */
    boolean haveWalked() {
        return walked;
    }

    /** Returns the processor time that it had taken to find what they have reused. */
    long savedMillis() {
        return savedMillis;
    }

    boolean answeredFromStore() {
        return fromStore;
    }

    /** Cancels their tasks, and any that starts later. */
    void withdraw() {
        withdrawn.complete(null);
    }
}
