package org.reachline.symbolic;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.reachline.semantics.ClockGuard;
import org.reachline.semantics.Net;

/**
 * Finds the steps of one configuration under concurrent firing. A marking can have far too many, so a start is extended
 * only while some moment of the set allows it. One thread uses it at a time.
 */
final class ConcurrentStarts {
    /** About what a start takes of the heap, in cells of its tree. */
    private static final int CELLS_PER_START = 40;

    private final Net net;
    private final StepTables tables;
    private final Effects effects;
    private final LabelledSets sets;
    private final Start empty = new Start(new int[0], 0, 0, new Int2ObjectOpenHashMap<>());
    private final IntArrayList possible = new IntArrayList();

    /** Some spontaneous transitions, the effect that tests their windows, and the starts that have one more. */
    private record Start(int[] transitions, int test, int tree, Int2ObjectOpenHashMap<Start> longer) {}

    ConcurrentStarts(Net net, StepTables tables, Effects effects, LabelledSets sets) {
        this.net = net;
        this.tables = tables;
        this.effects = effects;
        this.sets = sets;
    }

    /** The source's shape is known. */
    void addSteps(StateSets from, int source, Moves moves) {
        possible.clear();
        for (int transition : from.shapes[source].starters) {
            if (net.timedTakes(transition).length == 0
                    || sets.passes(from, source, with(empty, transition).test())) {
                possible.add(transition);
            }
        }
        extend(empty, 0, from, source, moves);
    }

    private void extend(Start start, int next, StateSets from, int source, Moves moves) {
        for (int index = next; index < possible.size(); index++) {
            Start longer = with(start, possible.getInt(index));
            if (next == 0 || longer.test() == start.test() || sets.passes(from, source, longer.test())) {
                int leaf = tables.leafOfStart(longer.tree(), longer.transitions(), from, source);
                if (tables.trees.cells[leaf + StepTables.STEP_CELLS] > 0) {
                    tables.addSteps(leaf, from, source, moves);
                    extend(longer, index + 1, from, source, moves);
                }
            }
        }
    }

    private Start with(Start start, int transition) {
        Start known = start.longer().get(transition);
        if (known == null) {
            int[] transitions = Arrays.copyOf(start.transitions(), start.transitions().length + 1);
            transitions[transitions.length - 1] = transition;
            ClockGuard guard = new ClockGuard();
            guard.restrictTo(net, transitions);
            tables.trees.allocate(CELLS_PER_START);
            known = new Start(
                    transitions, effects.ofTest(guard), tables.trees.newTree(), new Int2ObjectOpenHashMap<>(0));
            start.longer().put(transition, known);
        }
        return known;
    }
}
