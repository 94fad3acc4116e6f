package org.reachline.symbolic;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.reachline.semantics.Net;
import org.reachline.symbolic.marking.MarkingCodec;

/**
 * The steps of one configuration as {@link DecisionTrees}, which learn from the step rules whenever a marking has no leaf.
 * One thread uses it at a time.
 *
 * <p>Each {@link Shapes.Part} has a tree. Its leaves give the part's bits of the shape and, under single firing, the steps
 * that start with its transitions. Under concurrent firing, each start has a tree for its steps.
 */
final class StepTables {
    // A leaf: these fields, and then its steps.
    static final int FLAGS = 0;
    static final int BITS = 1;
    static final int STEP_CELLS = 2;
    private static final int FIRST_STEP = 3;

    final DecisionTrees trees;
    final int[] treeOfPart;
    private final Net net;
    private final Shapes shapes;
    private final Effects effects;
    private final LabelledSets sets;
    private final StepLearner learner;
    private final IntArrayList leaf = new IntArrayList();
    private int loaded;

    StepTables(
            MarkingCodec codec,
            int configuration,
            Shapes shapes,
            DecisionTrees trees,
            Effects effects,
            LabelledSets sets) {
        this.shapes = shapes;
        this.trees = trees;
        this.effects = effects;
        this.sets = sets;
        net = codec.nets().get(configuration);
        learner = new StepLearner(codec, configuration, effects);
        treeOfPart = shapes.parts.stream().mapToInt(_ -> trees.newTree()).toArray();
    }

    /** Turns to other sources. */
    void forgetSources() {
        loaded = -1;
    }

    /** Returns the index of a part's leaf for a source. */
    int leafOfPart(int part, StateSets from, int source) {
        int known = trees.find(treeOfPart[part], from.markings, source * from.words);
        if (known != DecisionTrees.UNKNOWN) {
            return ~known;
        }
        begin(from, source);
        for (int place : shapes.parts.get(part).places()) {
            leaf.elements()[BITS] |= learner.isMarked(place) ? shapes.bitOfPlace(place) : 0;
        }
        for (int transition : shapes.parts.get(part).transitions()) {
            if (learner.isEnabled(transition)) {
                leaf.elements()[BITS] |= shapes.bitOfTransition(transition);
                leaf.elements()[FLAGS] |= net.isInstant(transition) ? Shapes.INSTANT : 0;
                if (!net.concurrent()) {
                    learner.addSteps(new int[] {transition}, leaf);
                }
            }
        }
        return end(treeOfPart[part], from, source);
    }

    /** Returns the index of the leaf for a start of enabled transitions, which has this tree. */
    int leafOfStart(int tree, int[] start, StateSets from, int source) {
        int known = trees.find(tree, from.markings, source * from.words);
        if (known != DecisionTrees.UNKNOWN) {
            return ~known;
        }
        begin(from, source);
        learner.addSteps(start, leaf);
        return end(tree, from, source);
    }

    /** Adds the steps of a leaf to the moves. The source's shape is known. */
    void addSteps(int leafIndex, StateSets from, int source, Moves moves) {
        int[] cells = trees.cells;
        int at = leafIndex + FIRST_STEP;
        for (int end = at + cells[leafIndex + STEP_CELLS]; at < end; ) {
            boolean dependsOnSet = cells[at] == StepLearner.DEPENDS_ON_SET;
            at = moves.addStep(from, source, cells, at);
            if (dependsOnSet) {
                addStepsOfSet(effects.transitionsOf(moves.steps[--moves.size]), from, source, moves);
            }
        }
    }

    private void addStepsOfSet(int[] start, StateSets from, int source, Moves moves) {
        begin(from, source);
        learner.addSteps(start, guard -> sets.passes(from, source, effects.ofTest(guard)), leaf);
        for (int at = FIRST_STEP; at < leaf.size(); ) {
            at = moves.addStep(from, source, leaf.elements(), at);
        }
    }

    private void begin(StateSets from, int source) {
        if (loaded != source) {
            learner.load(from.markings, source * from.words);
            loaded = source;
        }
        learner.questions().clear();
        leaf.clear();
        leaf.size(FIRST_STEP);
    }

    private int end(int tree, StateSets from, int source) {
        leaf.set(STEP_CELLS, leaf.size() - FIRST_STEP);
        return ~trees.add(tree, from.markings, source * from.words, learner.questions(), leaf);
    }
}
