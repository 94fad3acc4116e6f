package org.reachline.check.plan;

import com.google.common.util.concurrent.MoreExecutors;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.reachline.check.Answer;
import org.reachline.check.Failures;
import org.reachline.check.Source;
import org.reachline.check.TaskRun;
import org.reachline.explore.shard.Sighting;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Verdict;
import org.reachline.platform.concurrent.Completions;
import org.reachline.platform.concurrent.ThreadPools;

/**
 * Answers a task at the cost of only those questions that nobody has answered or is answering. It takes verdicts from the
 * store, then from runs under way whose tasks differ in their claims alone, and asks for a run of the rest. While it waits for
 * others, that run is speculative: it starts if cores are idle, and otherwise finds the states stored.
 *
 * <p>A borrowed run that fails, or takes too long over claims of its own, costs only time. Thread-safe.
 */
public final class AssembledRun implements TaskRun {
    private static final long REVIEW_MILLIS = 2_000;

    private final Function<RunRequest, TaskRun> runs;
    private final Executor steps;
    private final Executor reviews;
    private final CompletableFuture<Answer> answer = new CompletableFuture<>();
    private final CompletableFuture<Void> missedStore = new CompletableFuture<>();

    /** Only steps change these three. An own run that has failed stays, for what it had found. */
    private final List<Contribution> underWay = new CopyOnWriteArrayList<>();

    private volatile List<Verdict> verdicts = List.of();
    private volatile Optional<Answer> counted = Optional.empty();

    private volatile boolean confirmed;

    /** Whether it leaves to borrowed runs what they will judge. */
    private volatile boolean trusting = true;

    /** The claims that have all the verdict that they will get. */
    private final BitSet settled = new BitSet();

    /** {@code reviews} runs each piece of work after {@link #REVIEW_MILLIS}. */
    AssembledRun(Function<RunRequest, TaskRun> runs, Executor executor, Executor reviews) {
        this.runs = runs;
        this.reviews = reviews;
        steps = MoreExecutors.newSequentialExecutor(executor);
    }

    /** Starts on a task. The store is read, and {@code runs} is asked, on the executor. */
    public static TaskRun start(
            byte[] task,
            CheckOptions options,
            List<String> claimNames,
            Planner planner,
            Function<RunRequest, TaskRun> runs,
            Executor executor) {
        if (!Planner.mayShareResults(options)) {
            return runs.apply(RunRequest.exactly(task, options, claimNames));
        }
        return new AssembledRun(runs, executor, ThreadPools.delaying(Duration.ofMillis(REVIEW_MILLIS)))
                .begin(() -> planner.remainder(task, options), () -> SplitTask.of(task, options, claimNames));
    }

    AssembledRun begin(Supplier<Remainder> lookUp, Supplier<SplitTask> split) {
        step(() -> {
            Remainder left = lookUp.get();
            left.stored().ifPresentOrElse(answer::complete, () -> askBeyond(left.verdicts(), split.get()));
        });
        return this;
    }

    private void askBeyond(List<Verdict> stored, SplitTask task) {
        settle(stored.isEmpty() ? Collections.nCopies(task.bytes().claims().size(), Verdict.UNDECIDED) : stored);
        // A run that stops early has no verdicts, and another's may keep no graph.
        proceed(
                task,
                !task.options().failFast()
                        && !task.options().keepGraph()
                        && new BorrowersPatience(task.options()).canLast(REVIEW_MILLIS));
        missedStore.complete(null);
    }

    private void settle(List<Verdict> known) {
        verdicts = known;
        IntStream.range(0, known.size())
                .filter(index -> !known.get(index).equals(Verdict.UNDECIDED))
                .forEach(settled::set);
    }

    /** Ends if all is known, and otherwise asks for what no run is relied on for. */
    private void proceed(SplitTask task, boolean patient) {
        if (counted.isPresent() && settled.cardinality() == verdicts.size()) {
            answer.complete(with(verdicts, counted.orElseThrow()));
            return;
        }
        List<Contribution> reliedOn =
                underWay.stream().filter(part -> trusting || !part.borrowed()).toList();
        List<Integer> open = IntStream.range(0, verdicts.size())
                .filter(index -> !settled.get(index)
                        && reliedOn.stream().noneMatch(part -> part.claims().containsKey(index)))
                .boxed()
                .toList();
        if (!open.isEmpty() || reliedOn.isEmpty()) {
            await(task, Contribution.own(task, open, patient, runs));
        }
    }

    private void await(SplitTask task, Contribution part) {
        underWay.add(part);
        var _ = part.run()
                .answer()
                .whenComplete((given, failure) -> step(() -> {
                    if (failure == null) {
                        take(task, part, given);
                    } else if (Completions.unwrap(failure) instanceof RunRequest.Overlap overlap) {
                        underWay.remove(part);
                        borrow(task, overlap.task(), part.claims().keySet());
                    } else if (part.borrowed()) {
                        underWay.remove(part);
                        proceed(task, false);
                    } else {
                        answer.completeExceptionally(failure);
                    }
                }));
    }

    private void borrow(SplitTask task, byte[] other, Set<Integer> wanted) {
        Optional<Contribution> part = Contribution.borrowed(task, other, runs);
        part.ifPresent(joined -> await(task, joined));
        review(task, new BorrowersPatience(task.options()), REVIEW_MILLIS);
        proceed(
                task,
                part.filter(joined -> !Collections.disjoint(joined.claims().keySet(), wanted))
                        .isPresent());
    }

    private void review(SplitTask task, BorrowersPatience patience, long waitedMillis) {
        reviews.execute(() -> step(() -> {
            Optional<Answer> soFar = interim();
            if (patience.isOver(soFar, waitedMillis) || !patience.canLast(waitedMillis + REVIEW_MILLIS)) {
                trusting = false;
                soFar.filter(AssembledRun::lacksNothing).ifPresentOrElse(answer::complete, () -> proceed(task, false));
            } else if (waitsForOthers()) {
                review(task, patience, waitedMillis + REVIEW_MILLIS);
            }
        }));
    }

    private static boolean lacksNothing(Answer soFar) {
        return soFar.outcome().definitive() && soFar.outcome().knowsTimeLocks();
    }

    private void take(SplitTask task, Contribution part, Answer given) {
        if (!given.outcome().complete()) {
            answer.complete(given);
            return;
        }
        List<Verdict> known = new ArrayList<>(verdicts);
        part.addVerdicts(given, known);
        settle(known);
        if (!part.borrowed()) {
            part.claims().keySet().forEach(settled::set);
        }
        counted = Optional.of(counted.map(earlier -> joined(earlier, given)).orElse(given));
        underWay.remove(part);
        proceed(task, false);
    }

    /** Returns the counts with the most paths, and the work of both. They count as stored only if both are. */
    private static Answer joined(Answer one, Answer other) {
        Outcome fuller = with(List.of(), one).orFuller(with(List.of(), other)).outcome();
        if (one.source() == Source.STORED || other.source() == Source.STORED) {
            Answer computed = one.source() == Source.STORED ? other : one;
            return computed.withOutcome(fuller.withWork(computed.outcome().work()));
        }
        return one.withOutcome(
                fuller.withWork(one.outcome().work().plus(other.outcome().work())));
    }

    private static Answer with(List<Verdict> verdicts, Answer answer) {
        return answer.withOutcome(answer.outcome().withVerdicts(List.copyOf(verdicts)));
    }

    private void step(Runnable event) {
        steps.execute(() -> {
            try {
                if (!answer.isDone()) {
                    event.run();
                }
            } catch (RuntimeException | Error failure) {
                answer.completeExceptionally(failure);
            }
            tellRuns();
        });
    }

    private void tellRuns() {
        boolean waits = waitsForOthers();
        for (Contribution part : underWay) {
            if (answer.isDone()) {
                part.run().cancel();
            } else if (confirmed && (part.borrowed() || !waits)) {
                part.run().confirm();
            }
        }
    }

    private boolean waitsForOthers() {
        return trusting && underWay.stream().anyMatch(Contribution::borrowed);
    }

    @Override
    public CompletableFuture<Answer> answer() {
        return answer;
    }

    @Override
    public CompletableFuture<Void> missedStore() {
        return missedStore;
    }

    @Override
    public List<Sighting> sightings() {
        return underWay.stream()
                .map(part -> part.run().sightings())
                .max(Comparator.comparingInt(List::size))
                .orElse(List.of());
    }

    @Override
    public Optional<Answer> interim() {
        List<Contribution> parts = List.copyOf(underWay);
        List<Verdict> known = new ArrayList<>(verdicts);
        List<Answer> answers = new ArrayList<>(counted.stream().toList());
        for (Contribution part : parts) {
            part.run().interim().ifPresent(soFar -> {
                part.addVerdicts(soFar, known);
                answers.add(soFar);
            });
        }
        return answers.stream().reduce(AssembledRun::joined).map(counts -> with(known, counts));
    }

    @Override
    public void confirm() {
        confirmed = true;
        tellRuns();
    }

    @Override
    public void cancel() {
        answer.completeExceptionally(Failures.cancelled());
        tellRuns();
    }
}
