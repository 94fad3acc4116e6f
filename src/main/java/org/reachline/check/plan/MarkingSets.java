package org.reachline.check.plan;

import static java.util.Objects.requireNonNull;

import java.math.BigInteger;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import org.reachline.explore.shard.Sighting;
import org.reachline.model.Configuration;
import org.reachline.model.Formula;
import org.reachline.model.Invariant;
import org.reachline.model.Location;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Task;
import org.reachline.model.task.Witness;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.property.MoveFilter;
import org.reachline.property.ReachableSets;
import org.reachline.property.SetOperation;
import org.reachline.states.markings.MarkingDiagram.Kind;

/**
 * The sets of states that a kept graph can tell: those that depend on the marking alone. Each is a formula for each
 * configuration. An operation that needs edges or clocks throws {@link NoVerdictException}. One thread uses it.
 */
final class MarkingSets implements ReachableSets {
    private final Task task;
    private final List<KeptMarkings> markings;
    private final BiFunction<Task, List<Sighting>, List<Witness>> tracer;
    private final Map<Integer, List<Formula>> sets = new HashMap<>();

    MarkingSets(Task task, List<KeptMarkings> markings, BiFunction<Task, List<Sighting>, List<Witness>> tracer) {
        this.task = task;
        this.markings = markings;
        this.tracer = tracer;
        sets.put(ALL, Collections.nCopies(markings.size(), Formula.always()));
    }

    @Override
    public void compute(int set, SetOperation operation) {
        sets.put(
                set,
                switch (operation) {
                    case SetOperation.Marking(List<Formula> formulas) -> formulas;
                    case SetOperation.Intersection(int left, int right) ->
                        combine(left, right, (one, other) -> new Formula.And(List.of(one, other)));
                    case SetOperation.Union(int left, int right) ->
                        combine(left, right, (one, other) -> new Formula.Or(List.of(one, other)));
                    case SetOperation.Difference(int left, int right) ->
                        combine(left, right, (one, other) -> new Formula.And(List.of(one, new Formula.Not(other))));
                    default -> throw GraphQuery.unsettled();
                });
    }

    @Override
    public void release(int set) {
        sets.remove(set);
    }

    @Override
    public BigInteger count(int set) {
        return configurations()
                .mapToObj(index -> markings.get(index).count(formula(set, index)))
                .reduce(BigInteger.ZERO, BigInteger::add);
    }

    @Override
    public boolean isEmpty(int set) {
        return sight(set).isEmpty();
    }

    @Override
    public BitSet members(int set, List<State> states) {
        BitSet members = new BitSet();
        for (int index = 0; index < states.size(); index++) {
            State state = states.get(index);
            members.set(index, formula(set, state.configuration()).holds(state.marking()));
        }
        return members;
    }

    /** Seeks it as the path to the violation of an invariant. */
    @Override
    public Optional<List<Move>> path(State start, int through, int goal, MoveFilter moves) {
        Model model = task.model();
        if (through != ALL
                || !moves.equals(MoveFilter.ALL)
                || task.entries().size() > 1
                || !start.equals(State.declared(model, task.entries().getFirst()))) {
            throw GraphQuery.unsettled();
        }
        List<Configuration> nets = configurations()
                .mapToObj(index -> {
                    Invariant outside = new Invariant("goal", new Formula.Not(formula(goal, index)), Location.NONE);
                    return model.configurations().get(index).withInvariants(List.of(outside));
                })
                .toList();
        Task seeking = new Task(new Model(nets, model.switches(), model.rules(), model.initial()), task.entries());
        Witness found =
                tracer.apply(seeking, List.of(sight(goal).orElseThrow())).getFirst();
        return found.traceLeftOut() ? Optional.empty() : Optional.of(found.moves());
    }

    @Override
    public LongestStays longestStays(int set, MoveFilter moves) {
        throw GraphQuery.unsettled();
    }

    @Override
    public Stays shortestStays(int set, MoveFilter moves) {
        throw GraphQuery.unsettled();
    }

    private Optional<Sighting> sight(int set) {
        return configurations()
                .boxed()
                .flatMap(index -> markings.get(index).find(Kind.ALL, formula(set, index)).stream()
                        .map(marking -> new Sighting(new Goal(Goal.Kind.INVARIANT, index, 0), marking)))
                .findFirst();
    }

    private List<Formula> combine(int left, int right, BinaryOperator<Formula> operator) {
        return configurations()
                .mapToObj(index -> operator.apply(formula(left, index), formula(right, index)))
                .toList();
    }

    private Formula formula(int set, int configuration) {
        return requireNonNull(sets.get(set)).get(configuration);
    }

    private IntStream configurations() {
        return IntStream.range(0, markings.size());
    }
}
