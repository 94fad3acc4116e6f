package org.reachline.states.symbolic;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.reachline.model.Transition.Take;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.semantics.step.ClockGuard;
import org.reachline.semantics.step.IndexedNet;
import org.reachline.states.symbolic.marking.Fields;

/**
 * Finds the sets of spontaneous transitions that start steps of one configuration under concurrent firing. A marking can
 * have far too many, so a start is extended only while the tokens and some moment of the set allow it. Unless the tokens
 * mattered, the list holds for every marking with that set and shape, and is remembered. One thread uses it at a time.
 */
final class ConcurrentStarts {
    private static final int BYTES_PER_START = 200;

    /** Stands for the tree of a start that takes more tokens than a place can ever hold. */
    private static final int IMPOSSIBLE = -1;

    private final IndexedNet net;
    private final Fields fields;
    private final StepTables tables;
    private final TreeWalk walk;
    private final Effects effects;
    private final MoveImages images;
    private final MemoryAccount memory;
    private final Instances<int[]> lists;
    private final Start empty = new Start(new int[0], 0, 0, new Int2ObjectOpenHashMap<>());
    private final IntArrayList possible = new IntArrayList();
    private final IntArrayList listed = new IntArrayList();
    private boolean tokensMattered;

    /** Some transitions, the effect that tests their windows, their tree's number, and the starts that have one more. */
    private record Start(int[] transitions, int test, int tree, Int2ObjectOpenHashMap<Start> longer) {}

    ConcurrentStarts(MoveFinder.Shared shared, int configuration, StepTables tables) {
        this.tables = tables;
        net = shared.codec().nets().get(configuration);
        fields = shared.codec().fields(configuration);
        walk = shared.walk();
        effects = shared.effects();
        images = shared.images();
        memory = shared.memory();
        lists = new Instances<>(memory);
    }

    /** Puts some sources, whose shapes are known, at the tops of their starts' trees. */
    void enterStarts(StateSets from, int[] members, int count) {
        for (int position = 0; position < count; position++) {
            for (int tree : treesOf(from, members[position])) {
                walk.enter(tables.treeOf(tree), tree, position);
            }
        }
    }

    private int[] treesOf(StateSets from, int source) {
        int known = images.recallStarts(from, source);
        if (known != ShapeMemo.UNKNOWN) {
            return lists.get(known);
        }
        list(from, source);
        if (tokensMattered || !images.remembers(from, source)) {
            return listed.toIntArray();
        }
        int number = lists.intern(new InstanceKey(listed.elements(), listed.size()), _ -> {
            memory.take((long) listed.size() * Integer.BYTES);
            return listed.toIntArray();
        });
        images.rememberStarts(from, source, number);
        return lists.get(number);
    }

    private void list(StateSets from, int source) {
        possible.clear();
        listed.clear();
        tokensMattered = false;
        for (int transition : from.shapes[source].starters) {
            if (net.timedTakes(transition).length == 0
                    || images.passes(from, source, with(empty, transition).test())) {
                possible.add(transition);
            }
        }
        extend(empty, 0, from, source);
    }

    private void extend(Start start, int next, StateSets from, int source) {
        for (int index = next; index < possible.size(); index++) {
            Start longer = with(start, possible.getInt(index));
            if (longer.tree() != IMPOSSIBLE
                    && (next == 0 || longer.test() == start.test() || images.passes(from, source, longer.test()))) {
                if (!DecisionTrees.hasSteps(tables.leafOf(longer.tree(), from, source))) {
                    tokensMattered = true;
                } else {
                    listed.add(longer.tree());
                    extend(longer, index + 1, from, source);
                }
            }
        }
    }

    private Start with(Start start, int transition) {
        Start known = start.longer().get(transition);
        if (known == null) {
            memory.take(BYTES_PER_START);
            int[] transitions = Arrays.copyOf(start.transitions(), start.transitions().length + 1);
            transitions[transitions.length - 1] = transition;
            ClockGuard guard = new ClockGuard();
            guard.restrictTo(net, transitions);
            int tree = takesTooMany(transitions) ? IMPOSSIBLE : tables.addStart(transitions);
            known = new Start(transitions, effects.ofTest(guard), tree, new Int2ObjectOpenHashMap<>(0));
            start.longer().put(transition, known);
        }
        return known;
    }

    private boolean takesTooMany(int[] transitions) {
        Int2LongOpenHashMap taken = new Int2LongOpenHashMap();
        for (int transition : transitions) {
            for (Take take : net.transition(transition).takes()) {
                if (taken.addTo(take.place(), take.weight()) + take.weight() > fields.mostTokens(take.place())) {
                    return true;
                }
            }
        }
        return false;
    }
}
