package org.reachline.property;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.reachline.model.Configuration;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.model.Switch;
import org.reachline.model.Transition;
import org.reachline.semantics.interpreter.Edge;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.semantics.interpreter.SearchBudget;

/** Seeks a path of the whole model on which a wait takes as long as its {@link SliceWaits} allow. Use once. */
final class WaitWitness {
    /** The search from one start visits at most this many states for each unit of the wait, and as many besides. */
    private static final int VISITS_PER_UNIT = 16;

    private static final List<Integer> WALK_LENGTHS = List.of(0, 16, 64, 256);

    private final Interpreter interpreter;
    private final SliceWaits waits;
    private final Predicate<State> beginsWorst;
    private final SearchBudget budget;
    /** A bound that is too high must leave work for a wider slice. */
    private final long sparedWork;

    private final SplittableRandom random = new SplittableRandom(0);

    /** {@code beginsWorst} accepts the states in which a wait begins that has the wanted bound. */
    WaitWitness(Interpreter plain, SliceWaits waits, Predicate<State> beginsWorst, SearchBudget budget) {
        this.waits = waits;
        this.beginsWorst = beginsWorst;
        this.budget = budget;
        interpreter = plain.within(budget);
        sparedWork = budget.workLeft() / 2;
    }

    /** Returns moves from one of some states that end with such a wait. Few states may begin one, so it walks on at random. */
    Optional<List<Move>> from(List<State> origins) {
        for (int length : WALK_LENGTHS) {
            for (State origin : origins) {
                Optional<List<Move>> path = budget.workLeft() > sparedWork ? walk(origin, length) : Optional.empty();
                if (path.isPresent()) {
                    return path;
                }
            }
        }
        return Optional.empty();
    }

    private Optional<List<Move>> walk(State origin, int length) {
        List<Move> moves = new ArrayList<>();
        State state = origin;
        while (!beginsWorst.test(state) || !addWait(state, moves)) {
            List<Edge> edges = moves.size() < length ? edgesFrom(state).toList() : List.of();
            if (edges.isEmpty()) {
                return Optional.empty();
            }
            Edge edge = edges.get(random.nextInt(edges.size()));
            moves.add(edge.move());
            state = edge.target();
        }
        return Optional.of(moves);
    }

    /**
     * Adds the moves of a wait that takes a state's whole bound, if it finds one. It takes only edges that lose none of that: the longest
     * first, and of those the steps that disturb least, as they are due anyway.
     */
    private boolean addWait(State start, List<Move> moves) {
        // For each state, the edge by which it was reached, turned round.
        Map<State, Edge> arrivals = new HashMap<>();
        Deque<State> pending = new ArrayDeque<>(List.of(start));
        for (long visits = VISITS_PER_UNIT * (waits.from(start) + 1); visits > 0 && !pending.isEmpty(); visits--) {
            State state = pending.pop();
            long left = waits.from(state);
            if (left == 0) {
                List<Move> back = new ArrayList<>();
                for (State end = state;
                        !end.equals(start);
                        end = requireNonNull(arrivals.get(end)).target()) {
                    back.add(requireNonNull(arrivals.get(end)).move());
                }
                moves.addAll(back.reversed());
                return true;
            }
            edgesFrom(state)
                    .filter(edge -> waits.goOnAfter(state, edge.move()))
                    .filter(edge -> edge.move().delay() + waits.from(edge.target()) == left)
                    .sorted(Comparator.<Edge>comparingLong(edge -> edge.move().delay())
                            .thenComparing(edge -> isDue(state, edge.move())))
                    .filter(edge -> arrivals.putIfAbsent(edge.target(), new Edge(edge.move(), state)) == null)
                    .forEachOrdered(edge -> pending.push(edge.target()));
        }
        return false;
    }

    private Stream<Edge> edgesFrom(State state) {
        return interpreter.edges(state).stream().filter(edge -> edge.target().configuration() != Switch.OUTSIDE);
    }

    private boolean isDue(State source, Move move) {
        Configuration net = interpreter.model().configurations().get(source.configuration());
        Predicate<Transition.Take> early =
                take -> take.hasDeadline() && source.clocks()[take.place()] + move.delay() < take.latest();
        return move instanceof Move.Fire step
                && step.transitions().stream()
                        .map(net.transitions()::get)
                        .noneMatch(transition -> transition.anytime()
                                || transition.takes().stream().anyMatch(early));
    }
}
