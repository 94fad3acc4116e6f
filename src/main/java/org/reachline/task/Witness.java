package org.reachline.task;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.reachline.model.Move;

/**
 * The claim that a state that meets the goal is reachable from the declared marking of the configuration {@code entry},
 * with a path to it unless that is too long to keep.
 *
 * @param traceLeftOut whether the path was too long; there are no moves then, and the claim stands
 */
public record Witness(Goal goal, int entry, List<Move> moves, boolean traceLeftOut) {
    /** The most moves that the traces of one task, or of one result, have between them. */
    public static final int MAX_MOVES = 250_000;

    public Witness {
        checkArgument(!traceLeftOut || moves.isEmpty(), "a trace that is left out has no moves");
    }

    public Witness(Goal goal, int entry, List<Move> moves) {
        this(goal, entry, moves, false);
    }

    /** Returns the witness of a goal whose path would exceed {@link #MAX_MOVES}. */
    public static Witness withoutTrace(Goal goal, int entry) {
        return new Witness(goal, entry, List.of(), true);
    }

    /** Returns the same witnesses in the same order, of which the shortest keep their traces, up to the limit. */
    public static List<Witness> withinLimit(List<Witness> witnesses) {
        List<Witness> limited = new ArrayList<>(witnesses);
        List<Integer> shortestFirst = IntStream.range(0, limited.size())
                .boxed()
                .sorted(Comparator.comparingInt(
                        index -> limited.get(index).moves.size()))
                .toList();
        long moves = 0;
        for (int index : shortestFirst) {
            Witness witness = limited.get(index);
            moves += witness.moves.size();
            if (moves > MAX_MOVES) {
                limited.set(index, withoutTrace(witness.goal, witness.entry));
            }
        }
        return List.copyOf(limited);
    }
}
