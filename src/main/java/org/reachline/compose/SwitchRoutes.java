package org.reachline.compose;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.graph.Traverser;
import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.reachline.property.MoveFilter;

/**
 * The switches that a search for a goal takes. At first they are the urgent ones, and those that lead nearer to a configuration with
 * the goal. So a line that has got there stays, and its other modes cannot blur what happens in this one.
 */
final class SwitchRoutes {
    /** Each widening costs a search, so after so many it takes all switches. */
    private static final int MOST_WIDENINGS = 3;

    private final SymbolicTask task;
    private final MoveFilter allowed;
    private final BitSet taken = new BitSet();
    private int widenings;

    /** Both tests get the index of a configuration. */
    SwitchRoutes(SymbolicTask task, MoveFilter allowed, IntPredicate hasGoal, IntPredicate passable) {
        this.allowed = allowed;
        this.task = task;
        ListMultimap<Integer, SymbolicSwitch> entering = Multimaps.index(task.passages, SymbolicSwitch::target);
        BitSet nearer = new BitSet();
        for (BitSet ring = where(hasGoal); !ring.isEmpty(); ) {
            nearer.or(ring);
            BitSet next = new BitSet();
            ring.stream()
                    .boxed()
                    .flatMap(target -> entering.get(target).stream())
                    .filter(passage -> !nearer.get(passage.source()) && passable.test(passage.source()))
                    .forEach(passage -> {
                        taken.set(passage.index());
                        next.set(passage.source());
                    });
            ring = next;
        }
        IntStream.range(0, task.passages.size())
                .filter(index -> task.model.switches().get(index).urgent())
                .forEach(taken::set);
    }

    /** Returns all steps, and these switches. */
    MoveFilter moves() {
        return MoveFilter.stepsAnd(task.model, index -> taken.get(index) && allowed.takesSwitch(index));
    }

    /** Returns some configurations, and all that these switches lead to from them. */
    BitSet configurationsAfter(IntPredicate starts) {
        MoveFilter moves = moves();
        BitSet passed = new BitSet();
        Traverser.<Integer>forGraph(
                        index -> Lists.transform(task.leaving(task.modes.get(index), moves), SymbolicSwitch::target))
                .breadthFirst(where(starts).stream().boxed().toList())
                .forEach(passed::set);
        return passed;
    }

    /** Returns false if it had them all. */
    boolean add(BitSet switches) {
        if (switches.stream().allMatch(taken::get)) {
            return false;
        }
        taken.or(switches);
        taken.set(0, ++widenings < MOST_WIDENINGS ? 0 : task.passages.size());
        return true;
    }

    private BitSet where(IntPredicate test) {
        BitSet configurations = new BitSet();
        IntStream.range(0, task.modes.size()).filter(test).forEach(configurations::set);
        return configurations;
    }
}
