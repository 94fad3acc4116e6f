package org.reachline.cluster.schedule;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.reachline.cluster.jobs.CheckpointLedger;
import org.reachline.cluster.protocol.TaskSpec;
import org.reachline.task.CheckOptions;
import org.reachline.task.Progress;

/** A task that jobs wait for, over all its attempts. */
final class Run {
    /** Smaller tasks are over before a second core could help. */
    static final long STATES_FOR_ONE_CORE = 2_000_000;

    final TaskSpec spec;
    final long sequence;
    final Set<Job> waiters = new LinkedHashSet<>();
    final Setbacks setbacks = new Setbacks();

    /** Whether some job cannot end without it. */
    boolean confirmed;

    @Nullable
    Attempt attempt;

    boolean attempted;

    /** The most states that an ended attempt had stored. */
    long seenStates;

    /** What is known of similar tasks, if any has started. */
    Optional<Sizes.Estimate> similar = Optional.empty();

    /** The cores that were set aside for its next attempt, or 0. */
    int promisedCores;

    long queuedMillis;

    /** The nodes of its latest attempt. They have its checkpoints, and its code compiled. */
    List<Host> formerHosts = List.of();

    Run(TaskSpec spec, long sequence) {
        this.spec = spec;
        this.sequence = sequence;
    }

    static Progress total(Collection<Run> runs) {
        long states = 0;
        long frontier = 0;
        for (Run run : runs) {
            Progress progress = run.attempt == null ? Progress.NONE : run.attempt.progress;
            states += progress.states() > 0 ? progress.states() : run.seenStates;
            frontier += progress.frontier();
        }
        return Progress.ofStates(states, frontier);
    }

    /** Takes up a run that has checkpoints from the time of an earlier leader. */
    void inherit(CheckpointLedger.Mark mark) {
        attempted = true;
        seenStates = mark.states();
        promisedCores = mark.cores();
        setbacks.inherit();
    }

    String name() {
        return spec.run();
    }

    /** Guesses the number of its states. */
    long size() {
        long guess = spec.expectedStates() > 0
                ? spec.expectedStates()
                : similar.map(Sizes.Estimate::states).orElse(0L);
        return Math.max(guess, 2 * seenStates);
    }

    /** Returns the states of a similar task that has ended, or 0. */
    long expectedStates() {
        return spec.expectedStates() > 0
                ? spec.expectedStates()
                : similar.filter(Sizes.Estimate::settled)
                        .map(Sizes.Estimate::states)
                        .orElse(0L);
    }

    /** Whether nothing tells of its size, so that it may be the largest of all. */
    boolean novel() {
        return similar.isEmpty() && size() == 0;
    }

    /** Returns the exact number of nodes that the user asked for, or 0. */
    int spread() {
        return composeOnly() ? 0 : spec.options().spread();
    }

    boolean composeOnly() {
        return spec.options().method() == CheckOptions.Method.COMPOSE;
    }

    /** Tells whether it may be over in a moment, for all that is known. */
    boolean promising() {
        return !attempted && spread() == 0 && size() < STATES_FOR_ONE_CORE;
    }
}
