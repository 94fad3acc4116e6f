package org.reachline.states.symbolic;

import static org.reachline.states.clocks.Sets.EMPTY;

import java.util.Arrays;

/**
 * Finds a marking's <i>home</i>: the marking in which its urgent steps end, if the first in the model's order is taken each time.
 * Most urgent steps do not change it. So owners that divide the markings by their homes need a message only where time passes.
 * A home depends on the marking alone, and is the same in every process. One thread uses it at a time.
 */
public final class HomeFinder {
    /** Urgent steps may go round in a cycle. */
    private static final int MOST_STEPS = 32;

    private final SetGraph graph;
    private final boolean hasCounters;
    private final StateSets open;
    private final Moves moves;
    private final RecentHomes recentClocks;
    private final RecentHomes recentWholes;

    /** For each walk: how many markings it has passed on its way home, or 0 if it has not got there. */
    private final int[] lengths = new int[StateSets.CAPACITY];

    // For each open marking: the number of its walk, and its next step.
    private final int[] origins = new int[StateSets.CAPACITY];
    private final int[] chosen = new int[StateSets.CAPACITY];

    public HomeFinder(SetGraph graph) {
        this.graph = graph;
        hasCounters = graph.codec().hasCounters();
        open = graph.newSources(StateSets.CAPACITY);
        moves = graph.newMoves(); recentClocks = new RecentHomes(open.words); recentWholes = new RecentHomes(open.words);
    }

    /**
     * Writes the {@link org.reachline.states.symbolic.marking.MarkingCodec#clockHash} of the home of each of the first few markings,
     * which are reachable. Moves that the graph has found stay valid.
     */
    public void find(int[] markings, int count, int[] clockHashes) {
        find(markings, count, clockHashes, false);
    }

    /** Does the same with the high half of each home's whole {@link org.reachline.states.symbolic.marking.MarkingCodec#hash}. Returns how many markings it has passed. */
    public int findWhole(int[] markings, int count, int[] hashes) {
        return find(markings, count, hashes, true);
    }

    private int find(int[] markings, int count, int[] hashes, boolean whole) {
        RecentHomes recent = whole ? recentWholes : recentClocks;
        int passed = 0;
        for (int first = 0; first < count; first += open.capacity()) {
            for (open.size = 0; open.size < Math.min(open.capacity(), count - first); ) {
                origins[open.size] = open.size;
                lengths[open.size] = 0;
                open.add(markings, (first + open.size) * open.words, EMPTY);
            }
            for (int steps = 0; steps < MOST_STEPS && endKnownWalks(recent, steps, hashes, first); steps++) {
                graph.findSingleSteps(open, moves);
                chooseSteps();
                for (int index = 0; index < open.size; index++) {
                    hashes[first + origins[index]] = whole
                            ? (int) (graph.codec().hash(open.markings, index * open.words) >>> Integer.SIZE)
                            : open.clockHash(index);
                    lengths[origins[index]] = chosen[index] == StepLists.NONE ? steps + 1 : 0;
                    recent.pass(open.markings, index * open.words, origins[index], steps);
                }
                passed += open.size;
                takeChosenSteps();
            }
            recent.learn(hashes, first, lengths);
        }
        return passed;
    }

    /** Ends the walks that have met an earlier one, unless they would be cut short before its home. Returns whether any is left. */
    private boolean endKnownWalks(RecentHomes recent, int steps, int[] hashes, int first) {
        int count = open.size;
        open.size = 0;
        for (int index = 0; index < count; index++) {
            int slot = recent.find(open.markings, index * open.words);
            if (slot != RecentHomes.UNKNOWN && steps + recent.lengthFrom(slot) <= MOST_STEPS) {
                hashes[first + origins[index]] = recent.hashIn(slot);
                lengths[origins[index]] = steps + recent.lengthFrom(slot);
            } else {
                origins[open.size] = origins[index];
                open.add(open.markings, index * open.words, EMPTY);
            }
        }
        return open.size > 0;
    }

    private void chooseSteps() {
        Arrays.fill(chosen, 0, open.size, StepLists.NONE);
        for (int move = 0; move < moves.size; move++) {
            int source = moves.sources[move];
            int step = moves.changes[move];
            if (open.shapes[source].instant
                    && needsNoClock(moves.effects[move])
                    && (chosen[source] == StepLists.NONE
                            || Arrays.compare(transitionsOf(step), transitionsOf(chosen[source])) < 0)) {
                chosen[source] = step;
            }
        }
    }

    private boolean needsNoClock(int effect) {
        return effect != StepLearner.DEPENDS_ON_SET && graph.effects.get(effect).guard().length == 0;
    }

    private int[] transitionsOf(int step) {
        return graph.transitionsOf(moves.stepCells[step + StepLists.NUMBER]);
    }

    /** Only the markings that have a step stay open, and only if its target fits. */
    private void takeChosenSteps() {
        moves.size = 0;
        for (int source = 0; source < open.size; source++) {
            if (chosen[source] != StepLists.NONE) {
                moves.set(moves.size++, source, Effects.UNTIMED, chosen[source]);
            }
        }
        moves.writeTargets(open);
        boolean overflows = hasCounters && graph.codec().anyOverflows(moves.targets, moves.size);
        open.size = 0;
        for (int move = 0; move < moves.size; move++) {
            if (!overflows || graph.codec().overflowing(moves.targets, move * open.words) == null) {
                origins[open.size] = origins[moves.sources[move]];
                open.add(moves.targets, move * open.words, EMPTY);
            }
        }
    }
}
