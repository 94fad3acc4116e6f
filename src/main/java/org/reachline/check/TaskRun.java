package org.reachline.check;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.reachline.decide.Decisions;
import org.reachline.explore.Assignment;
import org.reachline.explore.shard.Sighting;
import org.reachline.model.task.FailureWithWitnesses;
import org.reachline.model.task.Progress;
import org.reachline.model.task.Verdict;
import org.reachline.model.task.Witness;
import org.reachline.platform.concurrent.StopSignal;
import org.reachline.platform.failure.NoVerdictException;

/** A task that is being answered. Thread-safe, and no method blocks. */
public interface TaskRun {
    /** Completes with the answer, or fails with {@link NoVerdictException} if there is none. */
    CompletableFuture<Answer> answer();

    /** Only a planner's run shows this, for its scheduler. */
    default Progress progress() {
        return Progress.NONE;
    }

    /** Returns a reachable marking for each goal that it is known to have met so far. */
    default List<Sighting> sightings() {
        return List.of();
    }

    /**
     * Returns, once the counts are known, the answer so far. It is complete, but may leave claims undecided, lack paths and
     * not know the time locks. It serves a job that can wait no longer, and is never stored.
     */
    default Optional<Answer> interim() {
        return Optional.empty();
    }

    /** Returns the {@link #interim} answer if that lacks nothing but paths. */
    default Optional<Answer> allButPaths() {
        return interim()
                .filter(soFar -> soFar.outcome().undecidedClaims() == 0
                        && soFar.outcome().knowsTimeLocks());
    }

    /**
     * Returns the {@link #interim} answer, with the paths that came with the failure, if the run has only met a limit. After a
     * defect it cannot be trusted.
     */
    default Optional<Answer> answerDespite(Throwable failure) {
        if (!(Failures.cause(failure) instanceof NoVerdictException limit) || Failures.isCancellation(limit)) {
            return Optional.empty();
        }
        List<Witness> paths = FailureWithWitnesses.witnessesOf(limit).stream()
                .filter(witness -> !witness.traceLeftOut())
                .toList();
        return interim().map(known -> known.withOutcome(known.outcome().withWitnesses(paths)));
    }

    /** Completes once the answer is known not to be stored, unless it has come by then. */
    default CompletableFuture<Void> missedStore() {
        return CompletableFuture.completedFuture(null);
    }

    /** Hears the verdicts so far of another run of the same task, so that it need not judge those claims. */
    default void takeVerdicts(List<Verdict> verdicts) {}

    /** Hears what an earlier run of the deciders has found of the same model. */
    default void takeDecisions(Decisions earlier) {}

    /** Tells, once it has answered, whether the other method may find paths for which this run had no room. */
    default boolean leavesPathsToRival() {
        return false;
    }

    /** Says that a job cannot end without this answer, so that the run goes before speculative ones. */
    default void confirm() {}

    /** Gives a planner's run another group with the same first member. A run whose cores others choose ignores it. */
    default void resize(List<Assignment.Member> members) {}

    /** Makes a planner's composition save what it has found, and end as interrupted within seconds. */
    default void suspendComposing() {}

    /** Returns the signal that parks all its threads, if it is a composition or the deciders'. */
    default Optional<StopSignal> stopSignal() {
        return Optional.empty();
    }

    /** Says that the answer is no longer wanted. */
    void cancel();
}
