package org.reachline.cluster.policy;

/**
 * Decides what a run that has run out of memory gets next, locally and on a cluster. The remedies come in the order of their cost:
 *
 * <ol>
 *   <li>its nodes to itself,
 *   <li>more nodes, or larger ones,
 *   <li>the disk,
 *   <li>more tries, as long as other tasks take memory all the same. Its nodes are closed to them for ever longer.
 * </ol>
 *
 * <p>Nothing else lets a search go to disk. After these the run fails, and its job may ask for less. One thread uses it.
 */
public final class MemoryRemedies {
    /** On this many times the cores that it has filled, a run starts at two thirds full, and can grow in place. */
    private static final double GROWTH = 1.5;

    /** If more nodes took it no further, nothing tells what it needs, and few steps should lead to all of them. */
    private static final double BLIND_GROWTH = 4;

    /** Closed nodes make other owners wait, so the first tries beside other tasks are left to chance. */
    private static final int OPEN_TRIES = 2;

    private static final long FIRST_CLOSURE_MILLIS = 30_000;
    private static final int MOST_DOUBLINGS = 7;

    private int crowdedTries;
    private int cores;
    private long statesWhenFull = -1;
    private int nodesTooFew;
    private boolean maySpill;

    /** Which remedies suit a run. */
    public enum RunKind {
        ORDINARY,
        /** A narrow search. Spread over nodes, it would wait for a message at every step, so the disk comes first. */
        CHAIN,
        /** A composition beside a search, or the deciders. It gets no more than its node to itself, and then leaves the task to the search. */
        RIVAL,
        /** A further composition on idle cores, which gets nothing. */
        LONG_SHOT
    }

    /**
     * An attempt that has filled so many nodes, which have so many cores, with its states.
     *
     * @param shared whether other tasks were on them
     * @param crowded whether those held much memory while it could go to disk
     * @param moreToBeHad whether it could have more nodes, or larger ones
     */
    public record Shortage(
            RunKind kind, int nodes, int cores, long states, boolean shared, boolean crowded, boolean moreToBeHad) {}

    /** Moves on to the next remedy, and tells whether there is one. */
    public boolean next(Shortage shortage) {
        if (shortage.kind() == RunKind.LONG_SHOT || (shortage.kind() == RunKind.RIVAL && !shortage.shared())) {
            return false;
        }
        if (cores < shortage.cores() && shortage.shared()) {
            cores = shortage.cores();
            return true;
        }
        if (shortage.kind() == RunKind.CHAIN && !maySpill) {
            cores = shortage.cores();
            maySpill = true;
            return true;
        }
        boolean again = shortage.moreToBeHad() || !maySpill;
        if (!again && !shortage.crowded()) {
            return false;
        }
        double growth = shortage.states() > statesWhenFull ? GROWTH : BLIND_GROWTH;
        statesWhenFull = Math.max(statesWhenFull, shortage.states());
        cores = (int) Math.ceil(growth * shortage.cores());
        nodesTooFew = shortage.moreToBeHad() ? shortage.nodes() : 0;
        if (!again) {
            nodesTooFew = shortage.nodes() - 1;
            crowdedTries++;
            return true;
        }
        maySpill |= !shortage.moreToBeHad();
        return true;
    }

    /** Returns how many cores it needs for the memory that comes with them, or 0 if it has never run out. */
    public int cores() {
        return cores;
    }

    /** Returns for how long no other task gets a core on the nodes of its next attempt. */
    public long closureMillis() {
        return crowdedTries < OPEN_TRIES
                ? 0
                : FIRST_CLOSURE_MILLIS << Math.min(MOST_DOUBLINGS, crowdedTries - OPEN_TRIES);
    }

    public boolean maySpill() {
        return maySpill;
    }

    /** Lets its next attempts go to disk, whatever nodes there may be. */
    public void allowSpilling() {
        maySpill = true;
    }

    /** Whether it is known to run out of memory on so many nodes. */
    public boolean tooFew(int nodes) {
        return nodesTooFew > 0 && nodes <= nodesTooFew;
    }
}
