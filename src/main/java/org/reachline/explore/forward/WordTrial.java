package org.reachline.explore.forward;

import java.util.Arrays;
import java.util.function.Function;
import org.reachline.explore.shard.EncodingTrial;
import org.reachline.platform.memory.MemoryPool;

/**
 * Tells whether a search of sets should start again as words. A state costs words about the same all through a search, so a short one
 * shows what they would have needed for all that the sets have found. They win if that is much less, or if they have the cores to make up
 * for it, since they gain more from each. The figures are in {@code journal/words.md}.
 */
final class WordTrial implements EncodingTrial {
    /** The trial does at most this part of the search's work. */
    private static final int SEARCH_PER_TRIAL = 8;

    // In portions: the most work of the trial, and what the sets must have done to lose on one core or on many.
    private static final int MOST_WORK = 40;
    private static final int LEAST_WORK_IF_THIN = 64;
    private static final int LEAST_WORK_TO_SPREAD = 128;

    /** Until the sets have done so many portions they may still get much cheaper, and words must win by a margin. */
    private static final int WORK_OF_YOUTH = 384;

    private static final double MARGIN_IN_YOUTH = 1.5;

    /** A turn drops all that the sets have found. Dearer words must make up for that with so many portions on each node, or in about a second. */
    private static final int MOST_WORK_TO_CATCH_UP = 256;

    /** No measured line was cheaper as words. */
    private static final double LEAST_WORK_PER_STATE = 0.7;

    // The work of words against that of sets, below which they win on one core, on the threads of a node, and on many
    // nodes.
    private static final double RATIO_IF_THIN = 1.0 / 3;
    private static final double RATIO_ON_THREADS = 2.0 / 3;
    private static final double RATIO_ON_NODES = 3;

    /** Measured lines took 1.5 to 7. */
    private static final int BYTES_PER_WORK = 4;

    /** Words that may not fit win only against sets that are so many times thinner still. */
    private static final int MARGIN_WITHOUT_ROOM = 3;

    /** With fewer, as in lines of vehicles, letters hold a word or two. Words then gain nothing, for three times the processor time. */
    private static final int FEWEST_STATES_PER_MARKING = 32;

    private static final int FEWEST_THREADS = 8;

    /** On fewer, sets still gain from each node, and leave more processor time to other tasks. */
    private static final int FEWEST_NODES = 40;

    /** A search that is worth spreading still has most of its states to find, and its frontier still grows. */
    private static final int GROWTH_OF_STATES = 8;

    private static final int GROWTH_OF_FRONTIER = 2;

    private final SetEncoding present;
    private final TrialSearch<WordShards> search;
    private final long portion;

    /** Whether words have run out of memory before. They then win only against thin sets. */
    private final boolean secondTurn;

    private final long bytesPerNode;

    private long setWork;
    private long setStates;

    private long work;
    private long states;
    private long markings;
    private long mostPendingWork;

    WordTrial(SetEncoding present, Function<MemoryPool, WordShards> newShards, int portion, MemoryPool pool) {
        this.present = present;
        this.portion = portion;
        secondTurn = present.turns() > 0;
        bytesPerNode = pool.surelyGrantedBytes();
        search = new TrialSearch<>(newShards, pool);
    }

    @Override
    public boolean advance(long searchWork, long searchStates, int mostThreads) {
        setWork = searchWork;
        setStates = searchStates;
        boolean mayWin = isThin(LEAST_WORK_PER_STATE)
                || (mostThreads >= FEWEST_THREADS && winsAt(RATIO_ON_NODES, LEAST_WORK_PER_STATE));
        if (search.isOver() || !mayWin || work * SEARCH_PER_TRIAL >= setWork) {
            return false;
        }
        boolean stepped = search.step(this::note);
        states = stepped ? states : 0;
        return stepped;
    }

    private void note(WordShards shards) {
        work += shards.takeWork();
        states = Arrays.stream(shards.states()).sum();
        markings = shards.markings();
        mostPendingWork = Math.max(mostPendingWork, shards.pendingWork());
        if (shards.pendingMarkings() == 0
                || work > MOST_WORK * portion
                || (work > portion && isThin((double) MARGIN_WITHOUT_ROOM * work / states))) {
            close();
        }
    }

    @Override
    public int wantedCores() {
        int useful = WordSpace.ownersFor(pendingWork());
        return wins(useful, useful) ? useful : 0;
    }

    @Override
    public boolean wins(int threads, int nodes) {
        if (states == 0) {
            return false;
        }
        double workPerState = (double) work / states;
        int useful = Math.min(threads, WordSpace.ownersFor(pendingWork()));
        boolean catchesUp = workPerState * setStates < (double) nodes * MOST_WORK_TO_CATCH_UP * portion;
        double ratio = catchesUp && Math.min(useful, nodes) >= FEWEST_NODES ? RATIO_ON_NODES : RATIO_ON_THREADS;
        boolean fits = BYTES_PER_WORK * workPerState * setStates * GROWTH_OF_STATES < (double) nodes * bytesPerNode;
        boolean spreads = useful >= FEWEST_THREADS && fits && states >= FEWEST_STATES_PER_MARKING * markings;
        return isThin(fits ? workPerState : MARGIN_WITHOUT_ROOM * workPerState)
                || (spreads && winsAt(ratio, workPerState));
    }

    @Override
    public byte[] encoding() {
        return present.turned();
    }

    @Override
    public long pendingWork() {
        return GROWTH_OF_FRONTIER * mostPendingWork;
    }

    @Override
    public void close() {
        search.close();
    }

    @Override
    public String toString() {
        return "words, at %d work for %d states, where sets took %d work for %d"
                .formatted(work, states, setWork, setStates);
    }

    private boolean isThin(double workPerState) {
        return setWork >= LEAST_WORK_IF_THIN * portion && workPerState * setStates < RATIO_IF_THIN * setWork;
    }

    private boolean winsAt(double ratio, double workPerState) {
        double margin = setWork < WORK_OF_YOUTH * portion ? MARGIN_IN_YOUTH : 1;
        return !secondTurn
                && setWork >= LEAST_WORK_TO_SPREAD * portion
                && margin * workPerState * setStates < ratio * setWork;
    }
}
