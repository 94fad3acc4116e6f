package org.reachline.cluster.local;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Answer;
import org.reachline.check.Failures;
import org.reachline.check.TaskRun;
import org.reachline.cluster.policy.Demand;
import org.reachline.cluster.policy.FailureBudget;
import org.reachline.cluster.policy.MemoryRemedies;
import org.reachline.cluster.policy.RunHistory;
import org.reachline.explore.InterruptedAttemptException;
import org.reachline.explore.shard.Sighting;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Progress;
import org.reachline.model.task.Work;
import org.reachline.platform.failure.NoVerdictException;

/**
 * A task in the hands of a {@link LocalRunner}, whose thread alone reads and writes its fields unless they are volatile.
 */
final class LocalRun implements TaskRun {
    /** A failure for want of memory may take this long to arrive, and its cause may have ended meanwhile. */
    private static final long FAILURE_DELAY_MILLIS = 5_000;

    final byte[] task;
    final CheckOptions options;
    final RunHistory history;
    boolean confirmed;

    /** Whether it would lately have had more memory alone. Any thread may read it. */
    volatile boolean crowded;

    /** An attempt at it was suspended, and may have left a checkpoint. */
    boolean suspended;

    volatile @Nullable LocalAttempt attempt;

    private final LocalRunner runner;
    private final CompletableFuture<Answer> answer = new CompletableFuture<>();
    private volatile List<Sighting> sightedEarlier = List.of();
    private volatile Optional<Answer> earlierInterim = Optional.empty();
    private final FailureBudget budget = new FailureBudget();
    private final MemoryRemedies memory = new MemoryRemedies(budget, true);
    private int interruptions;
    private long crowdedUntilMillis = Long.MIN_VALUE;

    LocalRun(LocalRunner runner, byte[] task, CheckOptions options, RunHistory history) {
        this.runner = runner;
        this.task = task;
        this.options = options;
        this.history = history;
    }

    /** A needed run that is {@code alone} starts on all threads, which saves it a move. */
    Demand demand(boolean alone, int threads, long nowMillis) {
        boolean takesAll = solitary() || (alone && confirmed && attempt == null);
        return history.demand("", confirmed, takesAll ? threads : 1, threads, nowMillis);
    }

    /** Whether it has run out of memory, and starts again only when it has the machine to itself. */
    boolean solitary() {
        return memory.cores() > 0;
    }

    /** Takes a failure of its attempt, and tells whether that is a lack of memory with a remedy. */
    boolean hasRemedyFor(Throwable failure, int threads, boolean shared) {
        return Failures.isOutOfMemory(failure) && memory.next(MemoryRemedies.Shortage.onOnlyNode(threads, shared));
    }

    /** Forgets its attempt, but not what that has met and counted. */
    void endAttempt() {
        sightedEarlier = sightings();
        earlierInterim = interim();
        attempt = null;
    }

    void neighbourEnded(long nowMillis) {
        crowdedUntilMillis = nowMillis + FAILURE_DELAY_MILLIS;
    }

    boolean hadNeighbourJustNow(long nowMillis) {
        return nowMillis < crowdedUntilMillis;
    }

    /** Whether an earlier attempt may have left a checkpoint. */
    boolean leftFiles() {
        return suspended || interruptions > 0;
    }

    /** Takes the failure of an attempt that was not told to stop. Its answer stays open if another may succeed. */
    void fail(Throwable failure) {
        if (!(Failures.cause(failure) instanceof InterruptedAttemptException interruption)) {
            answer.completeExceptionally(failure);
            return;
        }
        interruptions++;
        if (!budget.spend(FailureBudget.Failure.INTERRUPTED_LOCALLY)) {
            answer.completeExceptionally(new NoVerdictException(
                    NoVerdictException.Reason.DISK_FULL,
                    "gave up after " + interruptions + " attempts: " + interruption.getMessage()));
        }
    }

    /** The states that it resumed from its own checkpoint were explored by this run, not saved from a failure. */
    void complete(Answer found) {
        Work work = found.outcome().work();
        long own = leftFiles() ? work.resumedStates() : 0;
        answer.complete(found.withWork(work.plus(new Work(own, 0, 0, 0, -own, 0))));
    }

    @Override
    public CompletableFuture<Answer> answer() {
        return answer;
    }

    @Override
    public Progress progress() {
        LocalAttempt started = attempt;
        return started == null ? Progress.NONE : started.progress();
    }

    @Override
    public List<Sighting> sightings() {
        LocalAttempt started = attempt;
        List<Sighting> latest = started == null ? List.of() : started.sightings();
        return latest.size() > sightedEarlier.size() ? latest : sightedEarlier;
    }

    @Override
    public Optional<Answer> interim() {
        return Stream.concat(
                        earlierInterim.stream(), Optional.ofNullable(attempt).flatMap(LocalAttempt::interim).stream())
                .reduce(Answer::orFuller);
    }

    @Override
    public void confirm() {
        runner.confirm(this);
    }

    @Override
    public void cancel() {
        runner.cancel(this);
    }
}
