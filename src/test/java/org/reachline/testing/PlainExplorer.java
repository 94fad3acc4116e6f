package org.reachline.testing;

import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Share;
import org.reachline.model.task.Task;
import org.reachline.model.task.Witness;
import org.reachline.model.task.Work;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.semantics.interpreter.Replay;
import org.reachline.semantics.interpreter.StandstillSearch;
import org.reachline.semantics.interpreter.TimeLockSearch;

/**
 * Answers a task by breadth-first search with the interpreter: the yardstick for every engine. Witnesses are shortest.
 */
public final class PlainExplorer {
    private static final long DEFAULT_LIMIT = 2_000_000;

    private final Model model;
    private final long stateLimit;
    private final Interpreter interpreter;
    private final Map<State, Arrival> arrivals = new HashMap<>();
    private final Deque<State> frontier = new ArrayDeque<>();
    private final Map<Goal, Witness> witnesses = new LinkedHashMap<>();
    private final List<Counts> counts;
    private PlainStandstills standstills;

    /** How a state was first reached; an entry state has no source. */
    private record Arrival(State source, Move move) {}

    private static final class Counts {
        final BitSet fired = new BitSet();
        long states;
        long edges;
        long steps;
        boolean switchOnly;
    }

    private PlainExplorer(Model model, long stateLimit) {
        this.model = model;
        this.stateLimit = stateLimit;
        this.interpreter = new Interpreter(model);
        this.counts = model.configurations().stream().map(_ -> new Counts()).toList();
    }

    public static Outcome explore(Model model) {
        return explore(Task.of(model));
    }

    public static Outcome explore(Task task) {
        return explore(task, DEFAULT_LIMIT);
    }

    /** Throws {@link NoVerdictException} if the task has more states than the limit. */
    public static Outcome explore(Task task, long stateLimit) {
        return new PlainExplorer(task.model(), stateLimit).run(task);
    }

    /** Returns nothing if the task has no verdict within the limit. */
    public static Optional<Outcome> tryExplore(Task task, long stateLimit) {
        try {
            return Optional.of(explore(task, stateLimit));
        } catch (NoVerdictException _) {
            return Optional.empty();
        }
    }

    /** Whether a witness's moves are edges that lead to a state that meets its goal. */
    public static boolean confirms(Model model, Witness witness) {
        Interpreter interpreter = new Interpreter(model);
        Replay replay = interpreter.replay(State.declared(model, witness.entry()), witness.moves());
        Goal goal = witness.goal();
        State end = replay.end();
        return replay.complete()
                && end.configuration() == goal.configuration()
                && switch (goal.kind()) {
                    case DEADLOCK -> interpreter.isDeadlock(end);
                    case STANDSTILL -> new StandstillSearch(model).isStandstill(end);
                    case TIME_LOCK -> new TimeLockSearch(model, interpreter).isTimeLock(end);
                    case INVARIANT -> interpreter.violated(end).contains(goal.index());
                    case EXIT ->
                        interpreter
                                .follow(end, new Move.Reconfigure(0, goal.index()))
                                .isPresent();
                };
    }

    private Outcome run(Task task) {
        standstills = task.seeksStandstill() ? new PlainStandstills(model) : null;
        task.entries().forEach(entry -> reach(State.declared(model, entry), new Arrival(null, null)));
        while (!frontier.isEmpty()) {
            expand(frontier.remove());
        }
        if (standstills != null) {
            standstills.all().forEach(state -> found(Goal.Kind.STANDSTILL, 0, state));
        }
        List<Share> shares =
                IntStream.range(0, counts.size()).mapToObj(this::share).toList();
        return new Outcome(true, shares, List.copyOf(witnesses.values()), new Work(arrivals.size(), 0, 0, 0, 0, 0));
    }

    private void expand(State state) {
        Counts count = counts.get(state.configuration());
        long edgesBefore = count.edges;
        long stepsBefore = count.steps;
        count.states++;
        interpreter.forEachEdge(state, edge -> {
            count.edges++;
            if (standstills != null) {
                standstills.add(state, edge);
            }
            if (edge.move() instanceof Move.Fire fire) {
                count.steps++;
                fire.transitions().forEach(count.fired::set);
            }
            if (edge.leadsOutside()) {
                found(Goal.Kind.EXIT, ((Move.Reconfigure) edge.move()).switchIndex(), state);
            } else {
                reach(edge.target(), new Arrival(state, edge.move()));
            }
        });
        if (count.edges == edgesBefore) {
            found(Goal.Kind.DEADLOCK, 0, state);
        } else if (count.steps == stepsBefore && interpreter.longestWait(state) > 0) {
            count.switchOnly = true;
        }
        interpreter.violated(state).forEach(invariant -> found(Goal.Kind.INVARIANT, invariant, state));
    }

    private void reach(State state, Arrival arrival) {
        if (arrivals.putIfAbsent(state, arrival) == null) {
            frontier.add(state);
        }
        if (arrivals.size() > stateLimit) {
            throw new NoVerdictException(NoVerdictException.Reason.STATE_LIMIT, "more than " + stateLimit + " states");
        }
    }

    private void found(Goal.Kind kind, int index, State state) {
        witnesses.computeIfAbsent(new Goal(kind, state.configuration(), index), goal -> {
            List<Move> moves = new ArrayList<>();
            State at = state;
            for (Arrival arrival = arrivals.get(at); arrival.source() != null; arrival = arrivals.get(at)) {
                moves.add(arrival.move());
                at = arrival.source();
            }
            return new Witness(goal, at.configuration(), List.copyOf(moves.reversed()));
        });
    }

    private Share share(int configuration) {
        Counts count = counts.get(configuration);
        List<Integer> neverFired = IntStream.range(
                        0,
                        model.configurations().get(configuration).transitions().size())
                .filter(transition -> !count.fired.get(transition))
                .boxed()
                .toList();
        return new Share(
                BigInteger.valueOf(count.states), BigInteger.valueOf(count.edges), neverFired, count.switchOnly);
    }
}
