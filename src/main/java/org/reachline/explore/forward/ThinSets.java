package org.reachline.explore.forward;

import org.jspecify.annotations.Nullable;
import org.reachline.explore.tables.MarkingStore;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.semantics.step.SuccessorLister;
import org.reachline.states.clocks.ClockSets;
import org.reachline.states.symbolic.SetGraph;
import org.reachline.states.symbolic.SingleStateSearch;
import org.reachline.states.symbolic.StateSets;

/**
 * Turns to a {@link SingleStateSearch} while the sets that are expanded cost more than their states would singly. One thread
 * uses it at a time.
 *
 * <p>It adds up what the sets have cost beyond that. Once the excess is large, single states get a multiple of it to
 * spend, and then sets are tried again. The multiple grows for as long as they keep losing.
 */
final class ThinSets {
    /** In portions of work. */
    private static final int EXCESS_TO_TURN = 4;

    private static final int MOST_MULTIPLE = 256;
    private static final int GROWTH_OF_MULTIPLE = 4;
    /** Keeps a search's table in the processor's cache, unless adding its states to the store would take longer than it. */
    private static final long USUAL_WORK_OF_A_SEARCH = 1 << 20;

    private static final int WORK_PER_WORD_ADDED = 6;
    private static final long MOST_WORK_OF_A_SEARCH = 1 << 25;
    /** Sets must cost this many times as much as single states, since they may grow where those cannot. */
    private static final int MARGIN = 2;

    private final SetGraph graph;
    private final ClockSets diagrams;
    private final MarkingStore store;
    private final Router router;
    private final MemoryAccount memory;
    private final long excessToTurn;
    private @Nullable SuccessorLister successors;
    private @Nullable SingleStateSearch search;
    private double workPerState;
    private long excess;
    private long multiple = 1;
    private long allowance;
    private long addingWork;

    ThinSets(SetGraph graph, MarkingStore store, Router router, MemoryAccount memory, int portion) {
        this.graph = graph;
        this.store = store;
        this.router = router;
        this.memory = memory;
        diagrams = graph.sets().diagrams();
        excessToTurn = (long) EXCESS_TO_TURN * portion;
        workPerState = SingleStateSearch.workPerEdge(graph.codec().nets().mostPlaces());
    }

    /** So many states were expanded as sets, for this much work. */
    void record(double states, long work) {
        excess += work - (long) Math.min(MARGIN * workPerState * states, Integer.MAX_VALUE);
        if (excess < 0) {
            excess = 0;
            multiple = 1;
        } else if (excess > excessToTurn && search == null) {
            multiple = Math.min(MOST_MULTIPLE, GROWTH_OF_MULTIPLE * multiple);
            allowance = multiple * excess;
            excess = 0;
        }
    }

    boolean isDue() {
        return allowance > 0;
    }

    /** Expands some sources singly and returns true, if a search is running that can afford them. */
    boolean expand(StateSets sources) {
        return search != null && search.startFrom(sources);
    }

    /**
     * Runs a search, and returns its work. It starts from as many of the ready markings as it can, since it has to stop at
     * those that stay in the frontier.
     *
     * @param visitSome takes some markings from the frontier, and offers their new states to {@link #expand}
     */
    long search(Runnable visitSome) {
        if (successors == null) {
            successors = new SuccessorLister(graph.codec().nets());
        }
        long wanted = Math.max(Math.min(allowance, USUAL_WORK_OF_A_SEARCH), WORK_PER_WORD_ADDED * addingWork);
        long limit = Math.min(
                Math.min(wanted, MOST_WORK_OF_A_SEARCH), memory.roomBytes() / (4 * SingleStateSearch.BYTES_PER_WORK));
        long start = diagrams.work();
        try (MemoryAccount borrowed = memory.newAccount()) {
            SingleStateSearch running = new SingleStateSearch(graph, successors, borrowed, limit);
            search = running;
            do {
                visitSome.run();
            } while (!store.frontier.ready.isEmpty() && running.work() + diagrams.work() - start < limit / 2);
            long before = diagrams.work();
            running.finish(store::visited, store::addVisited, router::route);
            addingWork = diagrams.work() - before;
            workPerState = (double) running.work() / Math.max(1, running.expandedStates());
            long work = 1 + running.work() + diagrams.work() - start;
            allowance -= work;
            return work;
        } finally {
            search = null;
        }
    }
}
