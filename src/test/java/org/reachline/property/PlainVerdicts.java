package org.reachline.property;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.reachline.model.Claim;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.model.StateFormula;
import org.reachline.model.task.Task;
import org.reachline.model.task.Verdict;
import org.reachline.model.task.Witness;
import org.reachline.semantics.interpreter.Edge;
import org.reachline.semantics.interpreter.Interpreter;

/**
 * The yardstick for verdicts. It follows the language's definitions state by state, and shares neither the reductions
 * nor the operations on sets with the product.
 */
public final class PlainVerdicts {
    private static final long NEVER = Long.MAX_VALUE;

    private final Interpreter interpreter;
    private final State initial;
    private final Map<State, List<Edge>> edges = new LinkedHashMap<>();

    private PlainVerdicts(Task task) {
        interpreter = new Interpreter(task.model());
        initial = State.declared(task.model(), task.entries().getFirst());
        Queue<State> queue = new ArrayDeque<>(List.of(initial));
        while (!queue.isEmpty()) {
            edges.computeIfAbsent(queue.remove(), state -> {
                List<Edge> leaving = interpreter.edges(state);
                leaving.forEach(edge -> queue.add(edge.target()));
                return leaving;
            });
        }
    }

    /** Asserts that a small task's verdicts are right, and that each trace is there and shows what it should. */
    public static void assertRight(Task task, List<Verdict> verdicts) {
        PlainVerdicts plain = new PlainVerdicts(task);
        assertThat(verdicts).hasSameSizeAs(task.claims());
        for (int index = 0; index < verdicts.size(); index++) {
            Claim claim = task.claims().get(index);
            Verdict verdict = verdicts.get(index);
            assertThat(new Verdict(verdict.holds(), verdict.value(), null))
                    .as("%s", claim)
                    .isEqualTo(plain.verdict(claim));
            boolean traced = !verdict.holds()
                    || (claim instanceof Claim.Count && verdict.value().signum() > 0);
            assertThat(verdict.trace() != null)
                    .as("whether there is a trace for %s", claim)
                    .isEqualTo(traced);
            if (traced) {
                Verdict.Trace trace = verdict.trace();
                assertThat(new TraceCheck(plain.interpreter, claim, trace.moves(), trace.loop()).fault(0))
                        .isNull();
                plain.checkTrace(claim, verdict);
            }
        }
    }

    private Verdict verdict(Claim claim) {
        return switch (claim) {
            case Claim.Holds holds -> new Verdict(satisfying(holds.formula()).contains(initial), null, null);
            case Claim.Count count ->
                new Verdict(true, BigInteger.valueOf(satisfying(count.formula()).size()), null);
            case Claim.Free _ -> throw new IllegalArgumentException("WholeGraph is the yardstick for built-in faults");
            case Claim.Bound bound ->
                new Verdict(
                        true,
                        BigInteger.valueOf(edges.keySet().stream()
                                .mapToLong(state ->
                                        bound.sums().get(state.configuration()).value(state.marking()))
                                .max()
                                .orElseThrow()),
                        null);
            case Claim.LeadsTo leads -> {
                long time = longestTime(satisfying(leads.trigger()), satisfying(leads.response()));
                yield time == NEVER
                        ? new Verdict(false, null, null)
                        : new Verdict(time <= leads.limit(), BigInteger.valueOf(time), null);
            }
        };
    }

    private void checkTrace(Claim claim, Verdict verdict) {
        Verdict.Trace trace = verdict.trace();
        assertThat(trace.path()).isEqualTo(Witness.Path.WHOLE);
        List<State> states = new ArrayList<>(List.of(initial));
        for (Move move : trace.moves()) {
            List<Edge> allowed = claim instanceof Claim.LeadsTo ? ways(states.getLast()) : edges.get(states.getLast());
            states.add(allowed.stream()
                    .filter(edge -> edge.move().equals(move))
                    .findAny()
                    .orElseThrow()
                    .target());
        }
        if (trace.loop() != Verdict.Trace.NO_LOOP) {
            assertThat(trace.loop()).isLessThan(trace.moves().size());
            assertThat(states.getLast()).isEqualTo(states.get(trace.loop()));
        }
        if (claim instanceof Claim.Count count) {
            assertThat(satisfying(count.formula())).contains(states.getLast());
        } else if (claim instanceof Claim.LeadsTo leads) {
            checkUnanswered(leads, verdict, states);
        } else if (claim instanceof Claim.Holds(StateFormula.Not(StateFormula.ExistsUntil(var _, StateFormula goal)))) {
            assertThat(states).containsAnyElementsOf(satisfying(goal));
        }
    }

    private void checkUnanswered(Claim.LeadsTo leads, Verdict verdict, List<State> states) {
        Set<State> trigger = satisfying(leads.trigger());
        Set<State> response = satisfying(leads.response());
        Verdict.Trace trace = verdict.trace();
        int asked = -1;
        long waited = 0;
        for (int index = 0; index < states.size(); index++) {
            waited += asked < 0 ? 0 : trace.moves().get(index - 1).delay();
            if (response.contains(states.get(index)) && (verdict.value() == null || index < states.size() - 1)) {
                asked = -1;
                waited = 0;
            } else if (asked < 0 && trigger.contains(states.get(index))) {
                asked = index;
            }
        }
        assertThat(asked).isNotNegative();
        if (verdict.value() != null) {
            assertThat(waited).isEqualTo(verdict.value().longValueExact());
        } else if (trace.loop() == Verdict.Trace.NO_LOOP) {
            assertThat(atRest(states.getLast())).isTrue();
        } else {
            assertThat(asked).isLessThanOrEqualTo(trace.loop());
        }
    }

    private Set<State> satisfying(StateFormula formula) {
        return switch (formula) {
            case StateFormula.Marking marking ->
                where(state -> marking.formulas().get(state.configuration()).holds(state.marking()));
            case StateFormula.Fires fires ->
                where(state -> edges.get(state).stream()
                        .anyMatch(edge -> edge.move() instanceof Move.Fire fire
                                && fire.transitions().stream()
                                        .anyMatch(fires.transitions().get(state.configuration())::contains)));
            case StateFormula.Deadlock _ -> where(interpreter::isDeadlock);
            case StateFormula.Not not -> where(Predicate.not(satisfying(not.operand())::contains));
            case StateFormula.And and -> {
                Set<State> common = where(_ -> true);
                and.operands().forEach(operand -> common.retainAll(satisfying(operand)));
                yield common;
            }
            case StateFormula.ExistsNext next -> {
                Set<State> targets = satisfying(next.operand());
                yield where(state -> successors(state).anyMatch(targets::contains));
            }
            case StateFormula.ExistsUntil until ->
                somePath(satisfying(until.through())::contains, satisfying(until.goal()));
            case StateFormula.AllUntil until -> {
                Set<State> through = satisfying(until.through());
                Set<State> found = satisfying(until.goal());
                yield grow(
                        found,
                        state -> through.contains(state)
                                && !atRest(state)
                                && successors(state).allMatch(found::contains));
            }
        };
    }

    private long longestTime(Set<State> starts, Set<State> goal) {
        Set<State> canEnd = somePath(_ -> true, goal);
        Set<State> trapped = somePath(state -> !goal.contains(state), where(state -> !canEnd.contains(state)));
        Map<State, List<Edge>> merged = new HashMap<>();
        for (State state : where(state -> !goal.contains(state) && !trapped.contains(state))) {
            List<State> group = new ArrayList<>(List.of(state));
            List<Edge> ways = new ArrayList<>();
            for (int next = 0; next < group.size(); next++) {
                for (Edge way : ways(group.get(next))) {
                    if (way.move() instanceof Move.Fire || way.move().delay() > 0 || goal.contains(way.target())) {
                        ways.add(way);
                    } else if (!group.contains(way.target())) {
                        group.add(way.target());
                    }
                }
            }
            if (group.stream().noneMatch(this::atRest)) {
                merged.put(state, ways);
            }
        }
        Map<State, Long> times = new HashMap<>();
        goal.forEach(state -> times.put(state, 0L));
        grow(new HashSet<>(goal), state -> {
            List<Edge> ways = merged.get(state);
            if (ways != null && ways.stream().allMatch(way -> times.containsKey(way.target()))) {
                times.put(
                        state,
                        ways.stream()
                                .mapToLong(way -> way.move().delay() + times.get(way.target()))
                                .max()
                                .orElseThrow());
            }
            return times.containsKey(state);
        });
        return starts.stream()
                .mapToLong(state -> times.getOrDefault(state, NEVER))
                .max()
                .orElse(0);
    }

    /** The edges, and each switch at each later moment. */
    private List<Edge> ways(State state) {
        List<Edge> ways = new ArrayList<>(edges.get(state));
        Map<Integer, Edge> latest = new HashMap<>();
        for (Edge edge : ways) {
            if (edge.move() instanceof Move.Reconfigure change) {
                latest.put(change.switchIndex(), edge);
            }
        }
        for (Edge edge : atRest(state) ? List.<Edge>of() : latest.values()) {
            for (long wait = edge.move().delay() + 1; wait <= interpreter.longestWait(state); wait++) {
                ways.add(new Edge(edge.move().withDelay(wait), edge.target()));
            }
        }
        return ways;
    }

    private Set<State> somePath(Predicate<State> through, Set<State> goal) {
        Set<State> found = new HashSet<>(goal);
        return grow(found, state -> through.test(state) && successors(state).anyMatch(found::contains));
    }

    private Set<State> grow(Set<State> found, Predicate<State> joins) {
        List<State> latestFirst = List.copyOf(edges.keySet()).reversed();
        for (int before = -1; before != found.size(); ) {
            before = found.size();
            for (State state : latestFirst) {
                if (!found.contains(state) && joins.test(state)) {
                    found.add(state);
                }
            }
        }
        return found;
    }

    private boolean atRest(State state) {
        return interpreter.longestWait(state) == NEVER;
    }

    private Stream<State> successors(State state) {
        return edges.get(state).stream().map(Edge::target);
    }

    private Set<State> where(Predicate<State> wanted) {
        return edges.keySet().stream().filter(wanted).collect(Collectors.toCollection(HashSet::new));
    }
}
