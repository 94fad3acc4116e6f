package org.reachline.semantics.interpreter;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import org.reachline.model.Configuration;
import org.reachline.model.Formula;
import org.reachline.model.Model;
import org.reachline.model.State;
import org.reachline.model.StateFormula;
import org.reachline.model.Switch;
import org.reachline.model.Transition;

/**
 * A bound on all that can follow a state, from the structure of the nets alone. What it rules out never happens, however
 * many states there are. It takes a place that may gain tokens to hold any number more, and one that may lose some to
 * hold any number less. Not thread-safe.
 */
public final class FutureBound {
    private final Model model;
    /** Those of the configurations that may be entered. */
    private final Map<Integer, Bounds> bounds = new HashMap<>();

    /** For each place its fewest and most tokens and its earliest clock, and the transitions that may fire. They only widen. */
    private record Bounds(int[] fewest, int[] most, long[] earliest, BitSet firing) {
        static Bounds of(State state) {
            return new Bounds(
                    state.marking().clone(),
                    state.marking().clone(),
                    state.clocks().clone(),
                    new BitSet());
        }

        /** Returns whether it has widened. */
        boolean include(Bounds other) {
            boolean widened = false;
            for (int place = 0; place < fewest.length; place++) {
                widened |= other.fewest[place] < fewest[place]
                        || other.most[place] > most[place]
                        || other.earliest[place] < earliest[place];
                fewest[place] = Math.min(fewest[place], other.fewest[place]);
                most[place] = Math.max(most[place], other.most[place]);
                earliest[place] = Math.min(earliest[place], other.earliest[place]);
            }
            return widened;
        }

        boolean allow(Transition transition) {
            for (Transition.Take take : transition.takes()) {
                if (most[take.place()] < take.weight() || earliest[take.place()] > take.latest()) {
                    return false;
                }
            }
            return (transition.spontaneous() || transition.isTriggeredBy(firing::get))
                    && transition.passesIf(test -> test.holds(fewest) || test.holds(most));
        }

        boolean allow(Formula formula, boolean value) {
            return switch (formula) {
                case Formula.Not not -> allow(not.operand(), !value);
                case Formula.And and -> allowJunction(and.operands(), value, value);
                case Formula.Or or -> allowJunction(or.operands(), value, !value);
                case Formula.Comparison comparison ->
                    comparison.holds(fewest) == value
                            || comparison.places().anyMatch(place -> fewest[place] != most[place]);
            };
        }

        private boolean allowJunction(List<Formula> operands, boolean value, boolean needsAll) {
            return needsAll
                    ? operands.stream().allMatch(operand -> allow(operand, value))
                    : operands.stream().anyMatch(operand -> allow(operand, value));
        }
    }

    /** No switch of the model leads outside. Throws {@link org.reachline.platform.failure.NoVerdictException} once the budget is spent. */
    public FutureBound(Model model, State start, SearchBudget budget) {
        this.model = model;
        bounds.put(start.configuration(), Bounds.of(start));
        List<List<Integer>> switchesFrom = model.switchesBySource();
        for (SequencedSet<Integer> pending = new LinkedHashSet<>(bounds.keySet()); !pending.isEmpty(); ) {
            int index = pending.removeFirst();
            Bounds source = requireNonNull(bounds.get(index));
            widenBySteps(model.configurations().get(index), source, budget);
            for (Switch change : Lists.transform(switchesFrom.get(index), model.switches()::get)) {
                budget.spendOnEdge(model.configurations().get(change.target()));
                if (source.allow(change.guard(), true)) {
                    Bounds arriving = after(change, source);
                    Bounds known = bounds.putIfAbsent(change.target(), arriving);
                    if (known == null || known.include(arriving)) {
                        pending.add(change.target());
                    }
                }
            }
        }
    }

    /** False only if the formula holds neither in the state nor in any that can follow it. */
    public boolean mayCome(StateFormula formula) {
        return bounds.entrySet().stream().anyMatch(entry -> switch (formula) {
            case StateFormula.Marking marking ->
                entry.getValue().allow(marking.formulas().get(entry.getKey()), true);
            case StateFormula.Fires fires ->
                fires.transitions().get(entry.getKey()).stream()
                        .anyMatch(entry.getValue().firing()::get);
            default -> true;
        });
    }

    private static void widenBySteps(Configuration net, Bounds bounds, SearchBudget budget) {
        for (int before = -1; before < bounds.firing.cardinality(); ) {
            before = bounds.firing.cardinality();
            budget.spendOnEdge(net);
            for (int index = 0; index < net.transitions().size(); index++) {
                Transition transition = net.transitions().get(index);
                if (!bounds.firing.get(index) && bounds.allow(transition)) {
                    bounds.firing.set(index);
                    for (Transition.Take take : transition.takes()) {
                        bounds.fewest[take.place()] = 0;
                        bounds.earliest[take.place()] = 0;
                    }
                    for (Transition.Put put : transition.puts()) {
                        bounds.most[put.place()] = Integer.MAX_VALUE;
                        bounds.earliest[put.place()] = 0;
                    }
                }
            }
        }
    }

    private Bounds after(Switch change, Bounds source) {
        Bounds target = Bounds.of(State.declared(model, change.target()));
        for (Switch.KeptPlace kept : change.kept()) {
            target.fewest[kept.target()] = source.fewest[kept.source()];
            target.most[kept.target()] = source.most[kept.source()];
            target.earliest[kept.target()] = kept.keepsClock() ? source.earliest[kept.source()] : 0;
        }
        return target;
    }
}
