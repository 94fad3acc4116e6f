package org.reachline.property;

import static java.util.Objects.requireNonNull;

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
 * question, since those of a long trace of a large net would fill the heap, but each move is checked only once. Not thread-safe.
 */
final class TraceStates {
    private final Interpreter interpreter;
    private final State start;
    private final List<Move> moves;
    private final int loop;
    private final boolean lateSwitches;

    /** So many of the first moves are known to be possible, and lead to this state. */
    private int checked;

    private State afterChecked;

    /**
     * @param loop that of a {@link Verdict.Trace}
     * @param lateSwitches whether a switch may be taken at each moment of a wait
     */
    TraceStates(Interpreter interpreter, State start, List<Move> moves, int loop, boolean lateSwitches) {
        this.interpreter = interpreter;
        this.start = start;
        this.moves = moves;
        this.loop = loop;
        this.lateSwitches = lateSwitches;
        afterChecked = start;
    }

    /** Returns the part from a position on, which the loop does not precede. All its moves are possible. */
    TraceStates from(int position) {
        TraceStates part = new TraceStates(
                interpreter,
                requireNonNull(after(position)),
                moves.subList(position, last()),
                hasLoop() ? loop - position : loop,
                lateSwitches);
        part.afterChecked = requireNonNull(after(last()));
        part.checked = part.last();
        return part;
    }

    Interpreter interpreter() {
        return interpreter;
    }

    State start() {
        return start;
    }

    List<Move> moves() {
        return moves;
    }

    int loop() {
        return loop;
    }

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

    /** Whether the state at a position, or a later one, is at rest. */
    boolean restsFrom(int position) {
        return !from(position)
                .where(state -> interpreter.longestWait(state) == Long.MAX_VALUE)
                .isEmpty();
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
        return !from(position)
                .where(state -> interpreter.canFire(state, steps.transitions().get(state.configuration())))
                .isEmpty();
    }

    /** Returns the state after some moves, or null if one of them is not possible. */
    @Nullable
    State after(int length) {
        return length == checked ? afterChecked : walk(length, (_, _) -> {});
    }

    private @Nullable State walk(int length, ObjIntConsumer<State> visitor) {
        State state = start;
        visitor.accept(state, 0);
        for (int position = 0; position < length; position++) {
            Move move = moves.get(position);
            if (position < checked) {
                state = interpreter.followAgain(state, move);
            } else {
                state = (lateSwitches ? interpreter.followAtAnyMoment(state, move) : interpreter.follow(state, move))
                        .orElse(null);
                if (state == null || state.configuration() == Switch.OUTSIDE) {
                    return null;
                }
                checked++;
                afterChecked = state;
            }
            visitor.accept(state, position + 1);
        }
        return state;
    }
}
