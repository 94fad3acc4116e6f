package org.reachline.check.local;

import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import java.time.Duration;

/**
 * Keeps an exploration that may never end from holding up the others. A speculative one runs only briefly. When needed
 * ones hold every thread and others wait, one is suspended and queued again, each time for a longer turn. Only the
 * runner's thread uses it.
 */
record Turns(int threads, RunningRuns running, WaitingRuns waiting) {
    private static final Duration MAX_SPECULATION = Duration.ofSeconds(1);
    private static final Duration FIRST_TURN = Duration.ofSeconds(5);
    private static final int TURN_GROWTH = 4;
    /** A job asks for its next task within this time, and that task is to find the thread still free. */
    private static final Duration RESUME_AFTER = Duration.ofMillis(200);

    void advance() {
        parkLongSpeculation();
        if (running.all.size() < threads && !waiting.suspended.isEmpty()) {
            if (running.stalledFor().compareTo(RESUME_AFTER) > 0) {
                waiting.add(waiting.suspended.removeFirst());
            }
        } else if (waiting.wantThreads() && running.all.stream().noneMatch(run -> run.yielding || run.solitary)) {
            endLongTurn();
        }
    }

    private void parkLongSpeculation() {
        for (LocalRun run : running.all) {
            if (!run.confirmed && !run.yielding && run.exploredFor().compareTo(MAX_SPECULATION) > 0) {
                run.parked = true;
                run.preempt();
            }
        }
    }

    /** The last to start gives way, since it has the least to save. */
    private void endLongTurn() {
        for (LocalRun run : running.exploring().reversed()) {
            Duration turn = FIRST_TURN.multipliedBy(LongMath.pow(TURN_GROWTH, run.turnsUsed));
            if (running.stalledFor().compareTo(turn) > 0 && run.exploredFor().compareTo(turn) > 0) {
                run.turnsUsed++;
                run.yielding = true;
                requireNonNull(run.exploration).suspend();
                return;
            }
        }
    }
}
