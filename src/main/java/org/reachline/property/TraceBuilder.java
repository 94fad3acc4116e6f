package org.reachline.property;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;
import org.reachline.interpreter.Edge;
import org.reachline.interpreter.Interpreter;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.task.Verdict;
import org.reachline.task.Witness;

/** Builds one trace from the initial state, piece by piece, with the interpreter and the sets as its guide. Use once. */
final class TraceBuilder {
    /** Successors are looked up this many at a time, since the first few nearly always have a useful one. */
    private static final int LOOKUP_STATES = 256;

    private final Interpreter interpreter;
    private final ReachableSets sets;
    private final int maxMoves;
    private final List<Move> moves = new ArrayList<>();
    /** The states from which a round of a loop has begun, with the index of its first move. */
    private final Map<State, Integer> rounds = new HashMap<>();

    private State end;
    private int loop = Verdict.Trace.NO_LOOP;

    /** Unwinds the building of a trace that cannot be given. */
    private static final class LeftOut extends RuntimeException {
        private final Witness.Path why;

        LeftOut(Witness.Path why) {
            super(null, null, false, false);
            this.why = why;
        }
    }

    TraceBuilder(Interpreter interpreter, ReachableSets sets, State initial, int maxMoves) {
        this.interpreter = interpreter;
        this.sets = sets;
        this.maxMoves = maxMoves;
        end = initial;
    }

    /** Returns the trace that some calls of this builder make. */
    Verdict.Trace build(Runnable pieces) {
        try {
            pieces.run();
            return new Verdict.Trace(List.copyOf(moves), loop, Witness.Path.WHOLE);
        } catch (LeftOut leftOut) {
            return Verdict.Trace.leftOut(leftOut.why);
        }
    }

    State end() {
        return end;
    }

    boolean isEmpty() {
        return moves.isEmpty();
    }

    boolean endsIn(int set) {
        return sets.members(set, List.of(end)).get(0);
    }

    void goTo(int through, int goal) {
        if (!endsIn(goal)) {
            for (Move move : sets.path(end, through, goal).orElseThrow(() -> new LeftOut(Witness.Path.NOT_FOUND))) {
                take(new Edge(move, interpreter.follow(end, move).orElseThrow()));
            }
        }
    }

    void stepInto(int set) {
        takeOne(interpreter.edges(end), set);
    }

    /** Takes a step into a set, or a switch after a wait. */
    void progressInto(int set) {
        List<Edge> edges = new ArrayList<>(interpreter.edges(end));
        edges.addAll(interpreter.lateSwitches(end));
        edges.removeIf(
                edge -> edge.move() instanceof Move.Reconfigure && edge.move().delay() == 0);
        takeOne(edges, set);
    }

    /** Repeats a round of at least one move until it ends where one has begun. */
    void loop(Runnable round) {
        while (rounds.putIfAbsent(end, moves.size()) == null) {
            round.run();
        }
        loop = requireNonNull(rounds.get(end));
    }

    /** Goes on until the waits add up to the longest stay from here, which is {@code time}. */
    void stay(ReachableSets.Stays stays, long time) {
        for (long left = time; left > 0; ) {
            for (Edge edge : untilWait(stays, left)) {
                take(edge);
                left -= edge.move().delay();
            }
        }
    }

    /**
     * Returns edges that keep the stay as long as it is, up to the first that is a step or has a wait. Switches with no
     * wait may form cycles, so they are searched breadth first.
     */
    private List<Edge> untilWait(ReachableSets.Stays stays, long time) {
        Set<State> seen = new HashSet<>(Set.of(end));
        Queue<List<Edge>> paths = new ArrayDeque<>(List.of(List.of()));
        while (true) {
            List<Edge> path = paths.remove();
            State source = path.isEmpty() ? end : path.getLast().target();
            List<Edge> edges = new ArrayList<>(interpreter.edges(source));
            edges.addAll(interpreter.lateSwitches(source));
            long[] rest = stays.from(Lists.transform(edges, Edge::target));
            for (int index = 0; index < rest.length; index++) {
                Edge edge = edges.get(index);
                if (edge.move().delay() + rest[index] == time) {
                    List<Edge> longer =
                            Stream.concat(path.stream(), Stream.of(edge)).toList();
                    if (edge.move() instanceof Move.Fire || edge.move().delay() > 0) {
                        return longer;
                    } else if (seen.add(edge.target())) {
                        paths.add(longer);
                    }
                }
            }
        }
    }

    /** Prefers an edge that closes a loop. */
    private void takeOne(List<Edge> edges, int set) {
        edges.sort(Comparator.comparing(edge -> !rounds.containsKey(edge.target())));
        for (List<Edge> some : Lists.partition(edges, LOOKUP_STATES)) {
            int found = sets.members(set, Lists.transform(some, Edge::target)).nextSetBit(0);
            if (found >= 0) {
                take(some.get(found));
                return;
            }
        }
        throw new IllegalStateException("no edge leads where the sets of a property say");
    }

    private void take(Edge edge) {
        if (moves.size() >= maxMoves) {
            throw new LeftOut(Witness.Path.TOO_LONG);
        }
        moves.add(edge.move());
        end = edge.target();
    }
}
