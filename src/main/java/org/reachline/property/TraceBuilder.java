package org.reachline.property;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.model.task.ShortestTraces;
import org.reachline.model.task.Task;
import org.reachline.model.task.Verdict;
import org.reachline.model.task.Witness;
import org.reachline.semantics.interpreter.Edge;
import org.reachline.semantics.interpreter.Interpreter;

/** Builds one trace from an entry of a task, piece by piece, with the interpreter and the sets as its guide. Use once. */
final class TraceBuilder {
    /** A loop that closes by itself within this many moves is not worth a search. */
    private static final int LONGEST_PLAIN_LOOP = 500;

    private final Interpreter interpreter;
    private final ReachableSets sets;
    private final SetAlgebra algebra;
    private final List<State> entries;
    private final Predicate<Verdict> mayBegin;
    private final long maxMoves;
    private final long maxFirings;
    private final List<Move> moves = new ArrayList<>();
    /**
     * The digests of the states from which a round of a loop has begun, with the index of its first move. The states of
     * a long loop in a large net would fill the heap.
     */
    private final Map<HashCode, Integer> rounds = new HashMap<>();

    private boolean begun;
    private long firings;
    private int entry;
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
            SetAlgebra algebra,
            List<State> entries,
            ShortestTraces<?> rivals,
            Predicate<Verdict> mayBegin) {
        this.mayBegin = mayBegin;
        this.interpreter = interpreter;
        this.sets = sets;
        maxMoves = rivals.mostMoves();
        maxFirings = rivals.mostFirings();
        this.algebra = algebra;
        this.entries = entries;
        end = this.entries.getFirst();
        entry = end.configuration();
    }

    /** Returns the states at which the traces of a task may begin. */
    static List<State> entriesOf(Task task) {
        return task.entries().stream()
                .map(index -> State.declared(task.model(), index))
                .toList();
    }

    /** Returns a verdict with the trace that some calls of this builder make, if it may begin. Within such calls, it only goes on. */
    Verdict showing(Verdict verdict, Runnable pieces) {
        if (begun) {
            pieces.run();
            return verdict;
        }
        Verdict untraced = verdict.withTrace(Verdict.Trace.leftOut(Witness.Path.NOT_FOUND));
        return mayBegin.test(untraced) ? verdict.withTrace(build(pieces)) : untraced;
    }

    /** Returns the trace that some calls of this builder make. */
    Verdict.Trace build(Runnable pieces) {
        begun = true;
        try {
            pieces.run();
            return new Verdict.Trace(entry, List.copyOf(moves), loop, Witness.Path.WHOLE);
        } catch (LeftOut leftOut) {
            return Verdict.Trace.leftOut(leftOut.why);
        }
    }

    State end() {
        return end;
    }

    int length() {
        return moves.size();
    }

    boolean isEmpty() {
        return moves.isEmpty();
    }

    boolean endsIn(int set) {
        return sets.members(set, List.of(end)).get(0);
    }

    int entry() {
        return entry;
    }

    /** Begins the trace at an entry that is in a set. Returns false if there is none. */
    boolean beginIn(int set) {
        int index = sets.members(set, entries).nextSetBit(0);
        if (index >= 0) {
            end = entries.get(index);
            entry = end.configuration();
        }
        return index >= 0;
    }

    /** Begins the trace with a path from an entry into a set that is not empty. */
    void reach(int set) {
        if (entries.size() > 1 && !beginIn(set)) {
            try (SetAlgebra scratch = algebra.scratch()) {
                beginIn(scratch.somePath(ReachableSets.ALL, set, MoveFilter.ALL));
            }
        }
        goTo(ReachableSets.ALL, set, MoveFilter.ALL);
    }

    void goTo(int through, int goal, MoveFilter filter) {
        if (!endsIn(goal)) {
            follow(sets.path(end, through, goal, filter).orElseThrow(() -> new LeftOut(Witness.Path.NOT_FOUND)));
        }
    }

    void follow(List<Move> path) {
        path.forEach(move -> take(new Edge(move, interpreter.follow(end, move).orElseThrow())));
    }

    /** Takes some moves within a set, where each state has one, until they form a loop. */
    void loop(int within, MoveFilter filter) {
        loop(within, filter, () -> take(filter, within));
    }

    /** Repeats a round of at least one move within a set, until it ends where one has begun, or some moves of a filter lead there. */
    void loop(int within, MoveFilter filter, Runnable round) {
        State start = end;
        int first = moves.size();
        while (moves.size() - first < LONGEST_PLAIN_LOOP && rounds.putIfAbsent(digest(end), moves.size()) == null) {
            round.run();
        }
        if (!rounds.containsKey(digest(end))) {
            while (moves.size() > first) {
                firings -= moves.removeLast().firings();
            }
            end = start;
            rounds.clear();
            LoopCloser back = new LoopCloser(algebra, within, filter);
            while (rounds.putIfAbsent(digest(end), moves.size()) == null) {
                State from = end;
                round.run();
                back.afterRound(from, this, moves.size() - first);
            }
        }
        loop = requireNonNull(rounds.get(digest(end)));
    }

    /** Takes one of some moves into a set. It prefers one that closes a loop. */
    void take(MoveFilter filter, int set) {
        take(new EdgeSearch(interpreter, end, edges -> {
                    List<Edge> into = sets.members(set, Lists.transform(edges, Edge::target)).stream()
                            .mapToObj(edges::get)
                            .filter(edge -> filter.takes(end.configuration(), edge.move()))
                            .toList();
                    return into.stream()
                            .filter(edge -> rounds.containsKey(digest(edge.target())))
                            .findFirst()
                            .or(() -> into.stream().findFirst());
                })
                .among(
                        wanted -> sets.anyCandidate(interpreter, end, set, filter, wanted),
                        filter.delay() == MoveFilter.Delay.ANY ? List.of() : interpreter.lateSwitches(end))
                .orElseThrow(() -> new IllegalStateException("no edge leads where the sets of a property say")));
    }

    /**
     * Takes the edges that a chooser wants, up to one that it calls final. The edges before that may form cycles, so they are
     * searched depth first.
     *
     * @param candidates shows the edges of a state to a test, as {@link ReachableSets#anyCandidate} does
     * @param wanted keeps the wanted ones of some edges from a state
     * @return the final edge
     */
    Edge takeUntil(
            BiPredicate<State, Predicate<Edge>> candidates,
            BiFunction<State, List<Edge>, List<Edge>> wanted,
            BiPredicate<State, Edge> isFinal) {
        State start = end;
        int first = moves.size();
        Set<HashCode> seen = new HashSet<>();
        while (true) {
            State source = end;
            seen.add(digest(source));
            Optional<Edge> next = new EdgeSearch(
                            interpreter,
                            source,
                            edges -> wanted.apply(source, edges).stream()
                                    .filter(edge -> isFinal.test(source, edge) || !seen.contains(digest(edge.target())))
                                    .min(Comparator.comparing(edge -> !isFinal.test(source, edge))))
                    .among(test -> candidates.test(source, test), interpreter.lateSwitches(source));
            if (next.isPresent()) {
                take(next.orElseThrow());
                if (isFinal.test(source, next.orElseThrow())) {
                    return next.orElseThrow();
                }
            } else if (moves.size() > first) {
                firings -= moves.removeLast().firings();
                end = interpreter
                        .replay(start, moves.subList(first, moves.size()))
                        .end();
            } else {
                throw new LeftOut(Witness.Path.NOT_FOUND);
            }
        }
    }

    Interpreter interpreter() {
        return interpreter;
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
