package org.reachline.cluster.policy;

import org.reachline.model.task.Progress.Phase;

/** Reads a run's {@link TaskTurn} from the phases of its attempts. One thread uses it. */
final class TurnMeter {
    /** The time of work that no checkpoint holds. As much as the former attempt had too is taken to be repeated. */
    private long unsavedMillis;

    private long formerUnsavedMillis;

    /** It too counts only as far as the former attempt's, since it may hold one long wait for a checkpoint's holders. */
    private long restoringMillis;

    private long formerRestoringMillis;
    private long searchedMillis;
    private int lostTurns;
    private boolean suspended;

    void beginAttempt() {
        formerUnsavedMillis = unsavedMillis;
        unsavedMillis = 0;
        formerRestoringMillis = restoringMillis;
        restoringMillis = 0;
        searchedMillis = 0;
        suspended = false;
    }

    void spend(Phase phase, long millis) {
        switch (phase) {
            case PREPARING, DECIDING, COMPOSING -> unsavedMillis += millis;
            case RESTORING -> {
                // A search that goes to disk restores once more, and drops what it had found in memory.
                restoringMillis += millis;
                unsavedMillis += searchedMillis;
                searchedMillis = 0;
            }
            case SEARCHING -> searchedMillis += millis;
            case COUNTING, JUDGING, TRACING -> {}
        }
    }

    void suspend() {
        suspended = true;
    }

    void checkpointed() {
        lostTurns = suspended ? 0 : lostTurns;
        suspended = false;
    }

    /** Notes that the present attempt has lost nothing of the former. */
    void carryOn() {
        formerUnsavedMillis = 0;
        lostTurns = 0;
    }

    void endAttempt() {
        lostTurns += suspended ? 1 : 0;
    }

    TaskTurn turn() {
        long resumingMillis =
                Math.min(restoringMillis, formerRestoringMillis) + Math.min(unsavedMillis, formerUnsavedMillis);
        return new TaskTurn(resumingMillis, searchedMillis, lostTurns);
    }
}
