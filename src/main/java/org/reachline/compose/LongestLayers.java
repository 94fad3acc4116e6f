package org.reachline.compose;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.reachline.compose.diagram.Forest;
import org.reachline.model.State;
import org.reachline.property.Bisection;
import org.reachline.property.ClaimTurn;
import org.reachline.property.MoveFilter;
import org.reachline.property.ReachableSets;
import org.reachline.semantics.interpreter.Edge;
import org.reachline.semantics.interpreter.Interpreter;

/** The longest stays in a set. The layer at index k holds the moments from which more than k units can pass before a stay ends. */
final class LongestLayers implements ReachableSets.LongestStays {
    private final ComposedSets sets;
    private final SymbolicTask task;
    private final Forest forest;
    private final TaskSet states;
    private final MoveFilter moves;
    private final Layers layers;

    LongestLayers(ComposedSets sets, TaskSet states, MoveFilter moves) {
        this.sets = sets;
        this.states = states;
        this.moves = moves;
        task = sets.task;
        forest = task.forest;
        layers = new Layers(task);
        try (EdgePreimages preimages = sets.preimages.taking(moves);
                TaskSet inside = preimages.waitingFrom(states)) {
            for (TaskSet last = inside; !last.isEmpty(); last = layers.getLast()) {
                ClaimTurn.payForUnitOfTime(this::close);
                TaskSet shorter = last;
                TaskSet layer =
                        new TaskSet(task, mode -> preimages.unitBefore(mode, shorter.in(mode), shorter.in(mode)));
                preimages.closeUnderActions(layer, shorter, states);
                layers.add(layer);
            }
        }
    }

    @Override
    public long longest(int subset) {
        return layersWith(index -> layers.get(index).meets(sets.get(subset)));
    }

    @Override
    public void computeMeeting(int set, long time, int among) {
        sets.put(set, new TaskSet(task, mode -> lasting(mode, time)));
    }

    private int lasting(SymbolicConfiguration mode, long time) {
        return time > layers.size()
                ? Forest.EMPTY
                : forest.intersection(
                        states.in(mode), layers.get((int) time - 1).in(mode));
    }

    @Override
    public long[] from(List<State> asked) {
        return asked.stream()
                .mapToLong(state -> states.contains(state)
                        ? layersWith(index -> layers.contains(index, set -> set.contains(state)))
                        : 0)
                .toArray();
    }

    @Override
    public boolean anyCandidate(Interpreter interpreter, State source, long time, Predicate<Edge> wanted) {
        forest.tidy();
        TaskSet all = sets.preimages.states;
        return sets.paths.anyCandidate(
                        source,
                        moves,
                        (mode, delay) -> delay >= time ? all.in(mode) : lasting(mode, time - delay),
                        wanted)
                || sets.paths.anyCandidate(
                        source, MoveFilter.ALL, (mode, delay) -> delay >= time ? all.in(mode) : Forest.EMPTY, wanted);
    }

    @Override
    public void close() {
        layers.close();
    }

    /** Each layer lies within those before it, so those that pass the test come first. */
    private int layersWith(IntPredicate test) {
        return (int) Bisection.largest(0, layers.size(), count -> test.test((int) count - 1));
    }
}
