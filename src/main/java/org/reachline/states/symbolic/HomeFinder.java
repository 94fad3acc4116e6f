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

    // For each open marking: the index of the one that it has come from, and its next step.
    private final int[] origins = new int[StateSets.CAPACITY];
    private final int[] chosen = new int[StateSets.CAPACITY];

    public HomeFinder(SetGraph graph) {
        this.graph = graph;
        hasCounters = graph.codec().hasCounters();
        open = graph.newSources(StateSets.CAPACITY);
        moves = graph.newMoves();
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
        int passed = 0;
        for (int next = 0; next < count; ) {
            for (open.size = 0; open.size < open.capacity() && next < count; next++) {
                origins[open.size] = next;
                open.add(markings, next * open.words, EMPTY);
            }
            for (int steps = 0; steps < MOST_STEPS && open.size > 0; steps++) {
                graph.findSingleSteps(open, moves);
                for (int index = 0; index < open.size; index++) {
                    hashes[origins[index]] = whole
                            ? (int) (graph.codec().hash(open.markings, index * open.words) >>> Integer.SIZE)
                            : open.clockHash(index);
                }
                passed += open.size;
                chooseSteps();
                takeChosenSteps();
            }
        }
        return passed;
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
