package org.reachline.property;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.reachline.model.Claim;
import org.reachline.model.ClaimScope;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.model.StateFormula;
import org.reachline.model.task.Task;
import org.reachline.model.task.Verdict;
import org.reachline.model.task.Witness;
import org.reachline.property.ListedGraph.Arc;

/**
 * The yardstick for verdicts. It follows the language's definitions state by state, and shares neither the reductions
 * nor the operations on sets with the product.
 */
public final class PlainVerdicts {
    private final ListedGraph graph;
    private final Claim claim;
    private final ClaimScope scope;

    private PlainVerdicts(ListedGraph graph, Claim claim) {
        this.graph = graph;
        this.claim = claim;
        scope = claim.scope();
    }

    /** Returns the right verdicts of a small task that covers a whole model, without traces. */
    public static List<Verdict> of(Task task) {
        ListedGraph graph = new ListedGraph(task.model(), task.entries().getFirst());
        return task.claims().stream()
                .map(claim -> new PlainVerdicts(graph, claim).verdict())
                .toList();
    }

    /** Asserts that such a task's verdicts are right, and that each trace is there and shows what it should. */
    public static void assertRight(Task task, List<Verdict> verdicts) {
        ListedGraph graph = new ListedGraph(task.model(), task.entries().getFirst());
        assertThat(verdicts).hasSameSizeAs(task.claims());
        for (int index = 0; index < verdicts.size(); index++) {
            Claim claim = task.claims().get(index);
            Verdict verdict = verdicts.get(index);
            PlainVerdicts plain = new PlainVerdicts(graph, claim);
            assertThat(verdict.withTrace(null)).as("%s", claim).isEqualTo(plain.verdict());
            boolean traced = !verdict.holds()
                    || (claim instanceof Claim.Count && verdict.value().signum() > 0);
            assertThat(verdict.trace() != null)
                    .as("whether there is a trace for %s", claim)
                    .isEqualTo(traced);
            if (traced) {
                assertThat(verdict.trace().path()).as("%s", claim).isEqualTo(Witness.Path.WHOLE);
                assertThat(new TraceCheck(graph.interpreter, claim, verdict.trace()).fault(0))
                        .as("%s", claim)
                        .isNull();
                plain.checkTrace(verdict);
            }
        }
    }

    private Verdict verdict() {
        Verdict verdict = decide();
        StateFormula premise = switch (claim) {
            case Claim.Holds holds -> holds.premise();
            case Claim.LeadsTo leads -> leads.trigger();
            default -> StateFormula.truth();
        };
        boolean vacuous = !premise.equals(StateFormula.truth())
                && satisfying(premise).stream().noneMatch(state -> scope.judges(state.configuration()));
        return vacuous ? verdict.asVacuous() : verdict;
    }

    private Verdict decide() {
        return switch (claim) {
            case Claim.Holds holds -> new Verdict(satisfying(holds.formula()).containsAll(entered()), null, null);
            case Claim.Count count ->
                new Verdict(true, BigInteger.valueOf(satisfying(count.formula()).size()), null);
            case Claim.Free _ -> throw new IllegalArgumentException("WholeGraph is the yardstick for built-in faults");
            case Claim.Bound bound ->
                new Verdict(
                        true,
                        BigInteger.valueOf(graph.states().stream()
                                .mapToLong(state ->
                                        bound.sums().get(state.configuration()).value(state.marking()))
                                .max()
                                .orElseThrow()),
                        null);
            case Claim.LeadsTo leads -> new PlainResponses(graph, leads, this::satisfying).verdict();
        };
    }

    private List<State> entered() {
        Stream<State> bySwitches = graph.states().stream()
                .flatMap(state -> graph.edges(state).stream())
                .filter(arc -> scope.isLocal() && !arc.isStep())
                .map(Arc::target);
        return Stream.concat(Stream.of(graph.initial), bySwitches)
                .filter(state -> scope.judges(state.configuration()))
                .toList();
    }

    private void checkTrace(Verdict verdict) {
        Verdict.Trace trace = verdict.trace();
        List<State> states = new ArrayList<>(List.of(graph.initial));
        List<Arc> path = new ArrayList<>();
        for (Move move : trace.moves()) {
            List<Arc> allowed =
                    claim instanceof Claim.LeadsTo ? graph.ways(states.getLast()) : graph.edges(states.getLast());
            path.add(allowed.stream()
                    .filter(arc -> arc.move().equals(move))
                    .findAny()
                    .orElseThrow());
            states.add(path.getLast().target());
        }
        if (trace.loop() != Verdict.Trace.NO_LOOP) {
            assertThat(trace.loop()).isLessThan(trace.moves().size());
            assertThat(states.getLast()).isEqualTo(states.get(trace.loop()));
        }
        if (claim instanceof Claim.Count count) {
            assertThat(satisfying(count.formula())).contains(states.getLast());
        } else if (claim instanceof Claim.LeadsTo leads) {
            new PlainResponses(graph, leads, this::satisfying).checkTrace(verdict, path);
        } else if (claim
                instanceof Claim.Holds(StateFormula.Not(StateFormula.ExistsUntil until), StateFormula _, var _)) {
            assertThat(states).containsAnyElementsOf(satisfying(until.goal()));
        }
    }

    private Set<State> satisfying(StateFormula formula) {
        return switch (formula) {
            case StateFormula.Marking marking ->
                graph.where(
                        state -> marking.formulas().get(state.configuration()).holds(state.marking()));
            case StateFormula.Fires fires -> graph.where(state -> graph.canFire(state, fires));
            case StateFormula.FiresUnless _ -> throw new IllegalArgumentException("an excuse is no part of a formula");
            case StateFormula.Deadlock _ ->
                graph.where(state -> seen(state).findAny().isEmpty());
            case StateFormula.Not not -> graph.where(Predicate.not(satisfying(not.operand())::contains));
            case StateFormula.And and -> {
                Set<State> common = graph.where(_ -> true);
                and.operands().forEach(operand -> common.retainAll(satisfying(operand)));
                yield common;
            }
            case StateFormula.ExistsNext next -> {
                Set<State> targets = satisfying(next.operand());
                yield graph.where(state -> seen(state).anyMatch(arc -> targets.contains(arc.target())));
            }
            case StateFormula.ExistsUntil until ->
                ListedGraph.leadingTo(
                        satisfying(until.goal()),
                        satisfying(until.through()).stream().flatMap(this::seen).toList());
            case StateFormula.AllUntil until -> graph.where(Predicate.not(failing(until)::contains));
        };
    }

    private Set<State> failing(StateFormula.AllUntil until) {
        Set<State> through = satisfying(until.through());
        Set<State> waiting = graph.where(Predicate.not(satisfying(until.goal())::contains));
        List<Arc> arcs = waiting.stream()
                .flatMap(this::seen)
                .filter(arc -> waiting.contains(arc.target()))
                .toList();
        Set<State> failed = new HashSet<>(waiting);
        failed.removeIf(state -> through.contains(state)
                && !((graph.atRest(state) || seen(state).findAny().isEmpty()) && graph.isFairToEndIn(state, scope)));
        graph.fairCycles(arcs, scope).stream()
                .filter(cycle -> !scope.progressing() || cycle.stream().anyMatch(this::mayProgress))
                .forEach(cycle -> failed.add(cycle.getFirst().source()));
        return ListedGraph.leadingTo(failed, arcs);
    }

    private boolean mayProgress(Arc arc) {
        return arc.isStep()
                || graph.ways(arc.source()).stream()
                        .anyMatch(way -> !way.isStep()
                                && way.move().delay() > 0
                                && way.target().equals(arc.target()));
    }

    /** Returns the edges of a state that a formula sees. */
    private Stream<Arc> seen(State state) {
        return graph.edges(state).stream().filter(arc -> arc.isStep() || !scope.isLocal());
    }
}
