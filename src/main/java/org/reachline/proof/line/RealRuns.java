package org.reachline.proof.line;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.semantics.interpreter.Interpreter;

/** Holds moves that a search of zones has timed against the interpreter. */
public final class RealRuns {
    private RealRuns() {}

    /**
     * Returns the same moves as edges of the model from its initial state, or nothing if one is none. A wait at rest, and one before a switch,
     * is cut to the least that has the same effect.
     */
    public static Optional<List<Move>> edgesOf(List<Move> moves, Interpreter interpreter) {
        List<Move> edges = new ArrayList<>();
        State state = interpreter.initial();
        for (Move move : moves) {
            Interruption.poll();
            State source = state;
            Move cut = move.withDelay(Math.min(move.delay(), interpreter.longestWait(source)));
            Optional<State> target = interpreter.followAtAnyMoment(source, cut);
            Optional<Move> edge =
                    cut instanceof Move.Fire || interpreter.follow(source, cut).isPresent()
                            ? target.map(_ -> cut)
                            : target.flatMap(next -> interpreter.moveBetween(source, next));
            if (edge.isEmpty()) {
                return Optional.empty();
            }
            edges.add(edge.orElseThrow());
            state = target.orElseThrow();
        }
        return Optional.of(edges);
    }
}
