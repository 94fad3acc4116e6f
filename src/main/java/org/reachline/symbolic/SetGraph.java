package org.reachline.symbolic;

import static org.reachline.clocks.Sets.EMPTY;
import static org.reachline.clocks.Sets.UNIT;
import static org.reachline.symbolic.MoveCompiler.EXITS;
import static org.reachline.symbolic.MoveCompiler.FIRST_MOVE;
import static org.reachline.symbolic.MoveCompiler.OPEN_SWITCHES;
import static org.reachline.symbolic.MoveCompiler.TIMING;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.reachline.clocks.Box;
import org.reachline.clocks.ClockSets;
import org.reachline.model.State;
import org.reachline.semantics.Net;
import org.reachline.task.Goal;
import org.reachline.task.MemoryAccount;

/**
 * A task's edges, from and to sets of states that share a marking. Such a set is a marking's key, a {@link Layout} and a
 * set of {@link #sets()}. One thread uses it at a time.
 *
 * <p>A marking is first {@link #compile compiled} into a list of moves, which the caller may keep for as long as the
 * marking's layout stays the same, if the moves are {@link #reusable}.
 */
public final class SetGraph {
    private final MarkingKeys keys;
    private final ClockSets sets;
    private final Layouts layouts;
    private final Marking marking;
    private final ClockEffects effects;
    private final MoveCompiler compiler;
    private final IntArrayList target = new IntArrayList();

    /** Receives states that share a marking. The key is reused afterwards, and the set is not empty. */
    @FunctionalInterface
    public interface Sink {
        void accept(IntArrayList key, Layout layout, int set);
    }

    public SetGraph(MarkingKeys keys, MemoryAccount memory) {
        this.keys = keys;
        sets = new ClockSets(memory);
        layouts = new Layouts(sets, memory);
        marking = new Marking(keys);
        effects = new ClockEffects(sets, layouts, keys, marking, memory);
        compiler = new MoveCompiler(sets, keys, marking, effects, memory);
    }

    public MarkingKeys keys() {
        return keys;
    }

    public ClockSets sets() {
        return sets;
    }

    public Layouts layouts() {
        return layouts;
    }

    /** Gives a configuration's declared state. */
    public void entry(int configuration, Sink sink) {
        keys.pack(configuration, keys.nets().declared(configuration).marking(), target);
        marking.load(target);
        long[] stops = new long[marking.clockCount];
        for (int clock = 0; clock < stops.length; clock++) {
            stops[clock] = keys.nets().get(configuration).stop(marking.marked[clock]);
        }
        sink.accept(target, layouts.of(stops, new int[stops.length]), UNIT);
    }

    /** Whether a marking's moves are the same for every set. */
    public boolean reusable() {
        return !keys.nets().get(0).concurrent();
    }

    /** Replaces the contents of {@code moves}, and tells of each goal that the marking meets whatever its clocks. */
    public void compile(IntArrayList key, Layout layout, int set, IntArrayList moves, Consumer<Goal> met) {
        marking.load(key);
        compiler.findGoals(met);
        compiler.compile(layout, set, moves);
    }

    /** Gives the successors of a set inside the task. */
    public void expand(IntArrayList key, IntArrayList moves, int set, Sink sink) {
        if (moves.size() == FIRST_MOVE) {
            return;
        }
        int moments = timing(moves).moments(set);
        for (int index = FIRST_MOVE; index < moves.size(); index += 2) {
            Action action = effects.action(moves.getInt(index));
            int successors = sets.project(action.waits ? moments : set, action.projection);
            if (successors != EMPTY) {
                target.clear();
                target.addElements(0, key.elements(), 0, key.size());
                compiler.label(moves.getInt(index + 1)).apply(keys, target);
                sink.accept(target, action.result, successors);
            }
        }
    }

    /** Gives, for each open switch inside the task, where it leads from a set in which no time passes. */
    void switchAtOnce(IntArrayList key, IntArrayList moves, int set, Sink sink) {
        for (int index = FIRST_MOVE; index < moves.size(); index += 2) {
            if (compiler.label(moves.getInt(index + 1)) instanceof Label.Reconfiguration change) {
                Action action = effects.action(moves.getInt(index));
                IntArrayList successor = key.clone();
                change.apply(keys, successor);
                sink.accept(successor, action.result, sets.project(set, action.projection));
            }
        }
    }

    /** Whether a set has a state at rest that is no deadlock. */
    boolean anyRestingWithEdge(IntArrayList moves, int set) {
        Timing timing = timing(moves);
        return moves.getInt(OPEN_SWITCHES) > 0
                ? timing.countAtRest(set) > 0
                : timing.hasAnytime() && timing.countAtRest(set) > timing.countStuck(set);
    }

    private Timing timing(IntArrayList moves) {
        return effects.timing(moves.getInt(TIMING));
    }

    /** Whether a switch inside the task is open. */
    public boolean switchesInside(IntArrayList moves) {
        return moves.getInt(OPEN_SWITCHES) > moves.getInt(EXITS);
    }

    /** Whether a set has a state in which time passes, and from which no wait leads to a step. */
    public boolean anyStuck(IntArrayList moves, int set) {
        return timing(moves).countStuck(set) > 0;
    }

    /** Whether a set has a state in which time passes and nothing ever falls due. */
    public boolean anyAtRest(IntArrayList moves, int set) {
        return timing(moves).countAtRest(set) > 0;
    }

    /** Whether a set has a state that only switches leave, none of which is urgent. */
    public boolean anyOnlySwitching(IntArrayList moves, int set) {
        return moves.getInt(OPEN_SWITCHES) > 0 && anyStuck(moves, set);
    }

    /** Whether a set has a state that no edge leaves. */
    public boolean anyDeadlock(IntArrayList moves, int set) {
        return moves.getInt(OPEN_SWITCHES) == 0 && anyStuck(moves, set);
    }

    /**
     * Counts the edges that leave a set, and tells of each transition that is in one of them.
     *
     * @throws ArithmeticException if they overflow a long
     */
    public long countEdges(IntArrayList moves, int set, IntConsumer fired) {
        long total = Math.multiplyExact(sets.size(set), moves.getInt(EXITS));
        for (int index = FIRST_MOVE; index < moves.size(); index += 2) {
            long edges = effects.action(moves.getInt(index)).edges(sets, set);
            total = Math.addExact(total, edges);
            if (edges > 0 && compiler.label(moves.getInt(index + 1)) instanceof Label.Step step) {
                for (int transition : step.transitions()) {
                    fired.accept(transition);
                }
            }
        }
        return total;
    }

    /** Returns a state of a set that has some property. {@code anyHas} tells whether a subset has such a state. */
    public State pick(IntArrayList key, Layout layout, int set, IntPredicate anyHas) {
        long[] clocks = layout.clocksOf(sets.pick(set, anyHas));
        State state = keys.unpack(key);
        marking.load(key);
        for (int clock = 0; clock < clocks.length; clock++) {
            state.clocks()[marking.marked[clock]] = clocks[clock];
        }
        return state;
    }

    /** Whether a set of states with a state's marking has that state. */
    public boolean contains(Layout layout, int set, State state) {
        return only(layout, set, state) != EMPTY;
    }

    /** Returns the part of a set with a state's marking that is that state. */
    int only(Layout layout, int set, State state) {
        Net net = keys.nets().get(state.configuration());
        long[] clocks = Arrays.stream(keys.order().places(state.configuration()))
                .filter(place -> net.stop(place) > 0 && state.marking()[place] > 0)
                .mapToLong(place -> state.clocks()[place])
                .toArray();
        Box box = layout.boxOf(clocks);
        return box == null ? EMPTY : sets.restrict(set, box);
    }
}
