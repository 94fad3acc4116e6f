package org.reachline.property;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.reachline.model.ClaimScope;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.model.StateFormula.Fires;
import org.reachline.model.Switch;
import org.reachline.model.task.Verdict;
import org.reachline.semantics.interpreter.Interpreter;

/**
 * The states of a trace, by their positions: the first has 0, and each move has that of its source. They are made anew for each
 * question, since those of a long trace of a large net would fill the heap.
 *
 * @param loop that of a {@link Verdict.Trace}
 * @param lateSwitches whether a switch may be taken at each moment of a wait
 */
record TraceStates(Interpreter interpreter, State start, List<Move> moves, int loop, boolean lateSwitches) {
    int last() {
        return moves.size();
    }

    boolean hasLoop() {
        return loop != Verdict.Trace.NO_LOOP;
    }

    List<Move> loopMoves() {
        return hasLoop() ? moves.subList(loop, last()) : List.of();
    }

    BitSet where(Predicate<State> wanted) {
        BitSet positions = new BitSet();
        walk(last(), (state, position) -> positions.set(position, wanted.test(state)));
        return positions;
    }

    /** The test gets the configuration of a move's source. */
    BitSet whereMove(BiPredicate<Integer, Move> wanted) {
        BitSet positions = new BitSet();
        int[] sources = configurations();
        for (int position = 0; position < last(); position++) {
            positions.set(position, wanted.test(sources[position], moves.get(position)));
        }
        return positions;
    }

    /** Returns that of each move's source. */
    private int[] configurations() {
        int[] sources = new int[last()];
        int configuration = start.configuration();
        for (int position = 0; position < last(); position++) {
            sources[position] = configuration;
            if (moves.get(position) instanceof Move.Reconfigure change) {
                configuration =
                        interpreter.model().switches().get(change.switchIndex()).target();
            }
        }
        return sources;
    }

    BitSet atRest() {
        return where(state -> interpreter.longestWait(state) == Long.MAX_VALUE);
    }

    /** Whether fairness leaves the path that repeats the loop for ever, or else ends with the trace. */
    boolean isFair(ClaimScope scope) {
        int from = hasLoop() ? loop : last();
        SetMultimap<Integer, Integer> fired = HashMultimap.create();
        int[] sources = configurations();
        for (int position = from; position < last(); position++) {
            if (moves.get(position) instanceof Move.Fire step) {
                fired.putAll(sources[position], step.transitions());
            }
        }
        Predicate<Fires> recurs = steps -> fired.keySet().stream()
                .anyMatch(configuration -> !Collections.disjoint(
                        fired.get(configuration), steps.transitions().get(configuration)));
        List<Fires> ignored = scope.fair().stream().filter(recurs.negate()).toList();
        return scope.rare().stream().noneMatch(recurs)
                && (ignored.isEmpty() || !canFireFrom(from, Fires.anyOf(ignored)));
    }

    private boolean canFireFrom(int position, Fires steps) {
        return where(state -> interpreter.canFire(state, steps.transitions().get(state.configuration())))
                        .nextSetBit(position)
                >= 0;
    }

    /** Returns the state after some moves, or null if one of them is not possible. */
    @Nullable
    State after(int length) {
        return walk(length, (_, _) -> {});
    }

    private @Nullable State walk(int length, ObjIntConsumer<State> visitor) {
        State state = start;
        visitor.accept(state, 0);
        for (int position = 0; position < length; position++) {
            Move move = moves.get(position);
            state = (lateSwitches ? interpreter.followAtAnyMoment(state, move) : interpreter.follow(state, move))
                    .orElse(null);
            if (state == null || state.configuration() == Switch.OUTSIDE) {
                return null;
            }
            visitor.accept(state, position + 1);
        }
        return state;
    }
}
