package org.reachline.compose;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.reachline.compose.diagram.Forest;
import org.reachline.model.State;
import org.reachline.model.StateFormula;
import org.reachline.property.MoveFilter;
import org.reachline.property.ReachableSets;
import org.reachline.semantics.interpreter.Edge;
import org.reachline.semantics.interpreter.Interpreter;

/**
 * The shortest stays in a set. The layer at index k holds the moments from which a stay can end within k units. Layers are
 * made only as far as they are asked for, so a longer stay counts as too long until then.
 */
final class ShortestLayers implements ReachableSets.Stays {
    private final ComposedSets sets;
    private final SymbolicTask task;
    private final Forest forest;
    private final TaskSet states;
    private final MoveFilter moves;
    private final EdgePreimages preimages;
    private final TaskSet inside;
    private final TaskSet outside;
    private final Layers layers;
    private boolean complete;

    /** Only a move into {@code ends} counts as leaving the set. */
    ShortestLayers(ComposedSets sets, TaskSet states, TaskSet ends, MoveFilter moves) {
        this.sets = sets;
        this.states = new TaskSet(sets.task, states::in);
        this.moves = moves;
        task = sets.task;
        forest = task.forest;
        layers = new Layers(task);
        preimages = sets.preimages.taking(moves);
        inside = preimages.waitingFrom(states);
        outside = new TaskSet(task, mode -> forest.difference(ends.in(mode), states.in(mode)));
        add(new TaskSet(task, mode -> preimages.ending(mode, inside.in(mode), outside)));
    }

    private void add(TaskSet layer) {
        preimages.closeUnderActions(layer, inside, states);
        layers.add(layer);
    }

    @Override
    public void computeMeeting(int set, long time, int among) {
        while (!complete && layers.size() <= time) {
            TaskSet sooner = layers.getLast();
            TaskSet layer = new TaskSet(task, sooner::in);
            complete = true;
            for (SymbolicConfiguration mode : task.modes) {
                complete &= !layer.add(mode, preimages.unitBefore(mode, inside.in(mode), sooner.in(mode)));
            }
            add(layer);
        }
        sets.put(set, new TaskSet(task, mode -> endingWithin(mode, time)));
    }

    private int endingWithin(SymbolicConfiguration mode, long time) {
        TaskSet layer = layers.get((int) Math.min(time, layers.size() - 1));
        return forest.union(outside.in(mode), forest.intersection(states.in(mode), layer.in(mode)));
    }

    @Override
    public long[] from(List<State> asked) {
        return asked.stream()
                .mapToLong(state -> states.contains(state) ? from(state) : outside.contains(state) ? 0 : TOO_LONG)
                .toArray();
    }

    private long from(State state) {
        return IntStream.range(0, layers.size())
                .filter(time -> layers.contains(time, set -> set.contains(state)))
                .asLongStream()
                .findFirst()
                .orElse(TOO_LONG);
    }

    @Override
    public boolean anyCandidate(Interpreter interpreter, State source, long time, Predicate<Edge> wanted) {
        forest.tidy();
        return sets.paths.anyCandidate(
                        source,
                        moves,
                        (mode, delay) -> delay > time ? Forest.EMPTY : endingWithin(mode, time - delay),
                        wanted)
                || (!moves.avoided().isEmpty()
                        && sets.paths.anyCandidate(
                                source,
                                MoveFilter.ALL.firing(new StateFormula.Fires(moves.avoided())),
                                (mode, _) -> preimages.states.in(mode),
                                wanted));
    }

    @Override
    public void close() {
        layers.close();
        states.close();
        inside.close();
        outside.close();
        preimages.close();
    }
}
