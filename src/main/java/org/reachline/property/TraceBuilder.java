package org.reachline.property;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.model.task.ShortestTraces;
import org.reachline.model.task.Verdict;
import org.reachline.model.task.Witness;
import org.reachline.semantics.interpreter.Edge;
import org.reachline.semantics.interpreter.Interpreter;

/** Builds one trace from the initial state, piece by piece, with the interpreter and the sets as its guide. Use once. */
final class TraceBuilder {
    private final Interpreter interpreter;
    private final ReachableSets sets;
    private final Predicate<Verdict> mayBegin;
    private final long maxMoves;
    private final long maxFirings;
    private final List<Move> moves = new ArrayList<>();
    /**
     * The digests of the states from which a round of a loop has begun, with the index of its first move. The states of
     * a long loop in a large net would fill the heap.
     */
    private final Map<HashCode, Integer> rounds = new HashMap<>();

    private long firings;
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

    /**
     * It gives up a trace that would have no room beside its rivals.
     *
     * @param mayBegin hears of a verdict that still lacks its trace, and tells whether to build that
     */
    TraceBuilder(
            Interpreter interpreter,
            ReachableSets sets,
            State initial,
            ShortestTraces<?> rivals,
            Predicate<Verdict> mayBegin) {
        this.mayBegin = mayBegin;
        this.interpreter = interpreter;
        this.sets = sets;
        maxMoves = rivals.mostMoves();
        maxFirings = rivals.mostFirings();
        end = initial;
    }

    /** Returns a verdict with the trace that some calls of this builder make, if it may begin. */
    Verdict showing(boolean holds, @Nullable BigInteger value, Runnable pieces) {
        Verdict untraced = new Verdict(holds, value, Verdict.Trace.leftOut(Witness.Path.NOT_FOUND));
        return mayBegin.test(untraced) ? new Verdict(holds, value, build(pieces)) : untraced;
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
        takeOne(set, List.of(), _ -> true);
    }

    /** Takes a step into a set, and no switch. */
    void fireInto(int set) {
        takeOne(set, List.of(), edge -> edge.move() instanceof Move.Fire);
    }

    /** Takes a step into a set, or a switch after a wait. */
    void progressInto(int set) {
        takeOne(set, interpreter.lateSwitches(end), TraceBuilder::progresses);
    }

    private static boolean progresses(Edge edge) {
        return edge.move() instanceof Move.Fire || edge.move().delay() > 0;
    }

    /** Repeats a round of at least one move until it ends where one has begun. */
    void loop(Runnable round) {
        while (rounds.putIfAbsent(digest(end), moves.size()) == null) {
            round.run();
        }
        loop = requireNonNull(rounds.get(digest(end)));
    }

    /** Goes on until the waits add up to {@code time} or more. The longest stay from here is at least that. */
    void stay(ReachableSets.Stays stays, long time) {
        for (long left = time; left > 0; ) {
            for (Edge edge : untilWait(stays, left)) {
                take(edge);
                left -= edge.move().delay();
            }
        }
    }

    /**
     * Returns edges that keep the stay long enough, up to the first that is a step or has a wait. Switches with no
     * wait may form cycles, so they are searched breadth first.
     */
    private List<Edge> untilWait(ReachableSets.Stays stays, long time) {
        Set<State> seen = new HashSet<>(Set.of(end));
        Queue<List<Edge>> paths = new ArrayDeque<>(List.of(List.of()));
        while (true) {
            List<Edge> path = paths.remove();
            State source = path.isEmpty() ? end : path.getLast().target();
            Optional<Edge> last = new EdgeSearch(interpreter, source, edges -> {
                        List<Edge> keeping = keeping(stays, time, edges);
                        keeping.stream()
                                .filter(edge -> !progresses(edge) && seen.add(edge.target()))
                                .forEach(edge -> paths.add(extended(path, edge)));
                        return keeping.stream().filter(TraceBuilder::progresses).findFirst();
                    })
                    .among(
                            wanted -> stays.anyCandidate(interpreter, source, time, wanted),
                            interpreter.lateSwitches(source));
            if (last.isPresent()) {
                return extended(path, last.orElseThrow());
            }
        }
    }

    private static List<Edge> keeping(ReachableSets.Stays stays, long time, List<Edge> edges) {
        long[] rest = stays.from(Lists.transform(edges, Edge::target));
        return IntStream.range(0, rest.length)
                .filter(index -> edges.get(index).move().delay() + rest[index] >= time)
                .mapToObj(edges::get)
                .toList();
    }

    private static List<Edge> extended(List<Edge> path, Edge edge) {
        return Stream.concat(path.stream(), Stream.of(edge)).toList();
    }

    /** Prefers an edge that closes a loop. */
    private void takeOne(int set, List<Edge> further, Predicate<Edge> allowed) {
        take(new EdgeSearch(interpreter, end, edges -> {
                    List<Edge> into = sets.members(set, Lists.transform(edges, Edge::target)).stream()
                            .mapToObj(edges::get)
                            .filter(allowed)
                            .toList();
                    return into.stream()
                            .filter(edge -> rounds.containsKey(digest(edge.target())))
                            .findFirst()
                            .or(() -> into.stream().findFirst());
                })
                .among(wanted -> sets.anyCandidate(interpreter, end, set, wanted), further)
                .orElseThrow(() -> new IllegalStateException("no edge leads where the sets of a property say")));
    }

    private static HashCode digest(State state) {
        Hasher hasher = Hashing.murmur3_128().newHasher().putInt(state.configuration());
        for (int place = 0; place < state.marking().length; place++) {
            hasher.putInt(state.marking()[place]).putLong(state.clocks()[place]);
        }
        return hasher.hash();
    }

    private void take(Edge edge) {
        firings += edge.move().firings();
        if (moves.size() >= maxMoves || firings > maxFirings) {
            throw new LeftOut(Witness.Path.lackingRoom(moves.size() + 1L, firings));
        }
        moves.add(edge.move());
        end = edge.target();
    }
}
