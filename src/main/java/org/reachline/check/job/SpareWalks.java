package org.reachline.check.job;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.reachline.check.Answer;
import org.reachline.check.TaskRun;
import org.reachline.check.TaskRunner;
import org.reachline.decide.Board;
import org.reachline.decide.Decisions;
import org.reachline.model.language.ParsedModel;
import org.reachline.platform.failure.OptionalWork;

/**
 * Has idle cores walk with other seeds while a job's verdicts stay open. It asks for one slice, and for one more at a time with each
 * that is answered, so a busy cluster holds only one that waits. Only the job's steps use it.
 */
final class SpareWalks {
    private static final int MOST_AT_ONCE = 16;

    /** It gives up after so many slices without a new verdict, which take a large line about three minutes of processor time. */
    static final int MOST_IN_VAIN = 24;

    private final ParsedModel parsed;
    private final TaskRunner runner;
    private final Supplier<Board> board;
    private final Executor steps;
    private final Consumer<Decisions> poster;
    private final CompletableFuture<?> withdrawn;

    private final List<TaskRun> running = new ArrayList<>();
    private int asked;
    private int askedInVain;
    private long openAtLastLook = Long.MAX_VALUE;

    /**
     * @param poster posts what a slice has found to the board
     * @param withdrawn cancels all slices when it completes
     */
    SpareWalks(
            ParsedModel parsed,
            TaskRunner runner,
            Supplier<Board> board,
            Executor steps,
            Consumer<Decisions> poster,
            CompletableFuture<?> withdrawn) {
        this.withdrawn = withdrawn;
        this.parsed = parsed;
        this.runner = runner;
        this.board = board;
        this.steps = steps;
        this.poster = poster;
    }

    /** Begins, if no verdict has come since the last call. Later, it takes what the slices under way have found. */
    void look() {
        List.copyOf(running).forEach(run -> run.interim().ifPresent(this::take));
        long open = openCount();
        if (open == openAtLastLook && asked == 0) {
            askForSlice();
        }
        openAtLastLook = open;
    }

    private void askForSlice() {
        if (withdrawn.isDone()
                || running.size() == MOST_AT_ONCE
                || askedInVain == MOST_IN_VAIN
                || board.get().isDecided()) {
            return;
        }
        askedInVain++;
        OptionalWork.attempt("further walks", () -> runner.walkFurther(parsed, asked++, Decisions.of(board.get())))
                .ifPresent(run -> {
                    running.add(run);
                    var _ = withdrawn.thenRun(run::cancel);
                    var _ = run.answer()
                            .whenComplete((answer, failure) -> steps.execute(() -> {
                                running.remove(run);
                                if (failure == null) {
                                    take(answer);
                                    askForSlice();
                                    askForSlice();
                                }
                            }));
                });
    }

    private void take(Answer answer) {
        long open = openCount();
        poster.accept(requireNonNull(answer.decisions()));
        askedInVain = openCount() < open ? running.size() : askedInVain;
    }

    private long openCount() {
        return board.get().open().stream()
                .filter(board.get().questions()::isRequired)
                .count();
    }
}
