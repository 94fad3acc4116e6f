package org.reachline.states.symbolic;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.reachline.semantics.step.ClockGuard;
import org.reachline.semantics.step.IndexedNet;

/**
 * The steps of one configuration as {@link DecisionTrees}, which learn from the step rules whenever a marking has no leaf.
 * One thread uses it at a time.
 *
 * <p>Each {@link TimingShapes.Part} has a tree. Its leaves give the part's bits of the shape and, under single firing, the steps
 * that start with its transitions. Under concurrent firing, each start has a tree for its steps. Trees are numbered, those
 * of the parts first, and keep their numbers when they are forgotten.
 */
final class StepTables {
    private static final int NO_TREE = 0;

    private final IndexedNet net;
    private final TimingShapes shapes;
    private final DecisionTrees trees;
    private final StepLists steps;
    private final Effects effects;
    private final MoveImages images;
    private final StepLearner learner;
    private final IntArrayList treeOfNumber = new IntArrayList();
    private final List<int[]> starts = new ArrayList<>();
    private final Int2IntOpenHashMap treeOfStep = new Int2IntOpenHashMap();
    private int loaded;

    /** The tree that the answers so far have led to, while the steps of a set are learnt. */
    private int growing;

    StepTables(MoveFinder.Shared shared, int configuration, TimingShapes shapes) {
        this.shapes = shapes;
        trees = shared.trees();
        steps = shared.steps();
        effects = shared.effects();
        images = shared.images();
        net = shared.codec().nets().get(configuration);
        learner = new StepLearner(shared.codec(), configuration, effects, steps, images.areZones());
        treeOfNumber.size(shapes.parts.size());
    }

    /** Turns to other sources. */
    void forgetSources() {
        loaded = -1;
    }

    void forgetTrees() {
        Arrays.fill(treeOfNumber.elements(), NO_TREE);
        treeOfStep.clear();
    }

    /** Returns the number of a new tree for some spontaneous transitions. It is asked only where they are enabled. */
    int addStart(int[] transitions) {
        starts.add(transitions);
        treeOfNumber.add(NO_TREE);
        return treeOfNumber.size() - 1;
    }

    int treeOf(int number) {
        if (treeOfNumber.getInt(number) == NO_TREE) {
            treeOfNumber.set(number, trees.newTree());
        }
        return treeOfNumber.getInt(number);
    }

    /** Returns a source's leaf in the tree with a number. */
    long leafOf(int number, StateSets from, int source) {
        long leaf = trees.find(treeOf(number), from.markings, source * from.words);
        if (leaf == DecisionTrees.UNKNOWN) {
            load(from, source);
            leaf = number < shapes.parts.size()
                    ? learn(shapes.parts.get(number))
                    : DecisionTrees.leaf(0, learner.addSteps(starts.get(number - shapes.parts.size()), StepLists.NONE));
            trees.add(treeOf(number), from.markings, source * from.words, learner.questions(), leaf);
        }
        return leaf;
    }

    /**
     * Returns the list for a step that {@link StepLearner#DEPENDS_ON_SET depends on the set}. The source's shape is known.
     *
     * <p>Such a step has a tree whose leaves have either the list, or the effect of a test and a {@link DecisionTrees#newPair pair} of
     * further trees, one for each answer of the set.
     */
    int stepsOfSet(int step, StateSets from, int source) {
        int number = steps.cells[step + StepLists.NUMBER];
        int root = treeOfStep.computeIfAbsent(number, (int _) -> trees.newTree());
        long leaf = trees.find(root, from.markings, source * from.words);
        while (DecisionTrees.bitsOf(leaf) != 0) {
            int next = DecisionTrees.ofPair(leaf, images.passes(from, source, DecisionTrees.bitsOf(leaf)));
            leaf = trees.find(next, from.markings, source * from.words);
        }
        if (leaf == DecisionTrees.UNKNOWN) {
            return learnStepsOfSet(effects.transitionsOf(number), root, from, source);
        }
        return DecisionTrees.hasSteps(leaf) ? DecisionTrees.indexOf(leaf) : StepLists.NONE;
    }

    private int learnStepsOfSet(int[] start, int root, StateSets from, int source) {
        load(from, source);
        int at = source * from.words;
        growing = root;
        Predicate<ClockGuard> wanted = guard -> {
            int test = effects.ofTest(guard);
            long leaf = trees.find(growing, from.markings, at);
            if (leaf == DecisionTrees.UNKNOWN) {
                leaf = DecisionTrees.leaf(test, trees.newPair());
                trees.add(growing, from.markings, at, learner.questions(), leaf);
            }
            learner.questions().clear();
            boolean passes = images.passes(from, source, test);
            growing = DecisionTrees.ofPair(leaf, passes);
            return passes;
        };
        int list = learner.addSteps(start, wanted, StepLists.NONE);
        trees.add(growing, from.markings, at, learner.questions(), DecisionTrees.leaf(0, list));
        return list;
    }

    private long learn(TimingShapes.Part part) {
        int bits = 0;
        int list = StepLists.NONE;
        for (int place : part.places()) {
            bits |= learner.isMarked(place) ? shapes.bitOfPlace(place) : 0;
        }
        for (int transition : part.transitions()) {
            if (learner.isEnabled(transition)) {
                bits |= shapes.bitOfTransition(transition) | (net.isInstant(transition) ? TimingShapes.INSTANT : 0);
                list = net.concurrent() ? list : learner.addSteps(new int[] {transition}, list);
            }
        }
        return DecisionTrees.leaf(bits, list);
    }

    private void load(StateSets from, int source) {
        if (loaded != source) {
            learner.load(from.markings, source * from.words);
            loaded = source;
        }
        learner.questions().clear();
    }
}
