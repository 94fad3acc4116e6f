package org.reachline.model.language.iec.run;

import org.reachline.model.language.iec.st.CellStore;
import org.reachline.platform.memory.JobBudget;

/** Bounds one search for cases by counting its work, so that a file is read alike on every machine. Not thread-safe. */
final class CaseBudget {
    /** Some seconds of visiting nodes. */
    private static final long MOST_STEPS = 60_000_000;

    private static final int MOST_RUNS = 150_000;

    /** A tree is visited by recursion, once for each cell. */
    private static final int MOST_READS = 1_000;

    /** A delivery takes about as long as so many visits. */
    private static final int STEPS_PER_DELIVERY = 5;

    /** So many steps of an algorithm count as one visit. */
    private static final int ALGORITHM_STEPS_PER_VISIT = 16;

    private long steps;
    private int runs;

    /** The search has been given up. */
    static final class Exhausted extends RuntimeException {
        Exhausted() {
            super(null, null, false, false);
        }
    }

    /** Gives up at once if so many cases are sure to come. */
    static void require(int cases) {
        if (cases > MOST_RUNS) {
            throw new Exhausted();
        }
    }

    void spend(long count) {
        steps += count;
        if (steps > MOST_STEPS || runs > MOST_RUNS) {
            throw new Exhausted();
        }
    }

    /** Counts a run of the blocks, or a case that is made from another. */
    void made(int cells) {
        runs++;
        JobBudget.spend(cells);
        spend(cells);
    }

    void ran(CellStore store) {
        if (store.reads.size() > MOST_READS) {
            throw new Exhausted();
        }
        made(store.reads.size() + store.writes.size());
        spend((long) STEPS_PER_DELIVERY * store.work() + store.steps() / ALGORITHM_STEPS_PER_VISIT);
    }
}
